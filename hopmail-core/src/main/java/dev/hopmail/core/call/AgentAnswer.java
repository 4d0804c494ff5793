package dev.hopmail.core.call;

import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Location;
import dev.hopmail.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/** Answers to an {@link AgentRequest}. */
public sealed interface AgentAnswer extends Answer {
    @Tag(20)
    record Located(Location location) implements AgentAnswer {}

    @Tag(21)
    record Info(AgentInfo info) implements AgentAnswer {}

    @Tag(22)
    record State(AgentState state) implements AgentAnswer {}

    @Tag(23)
    record Opened(long epoch, long last) implements AgentAnswer {}

    @Tag(24)
    record Posted(boolean duplicate) implements AgentAnswer {}

    @Tag(25)
    record Replied(@Nullable Payload reply) implements AgentAnswer {}

    /** The lane was not opened, because it has this epoch and not the one expected. */
    @Tag(26)
    record Held(long epoch) implements AgentAnswer {}
}
