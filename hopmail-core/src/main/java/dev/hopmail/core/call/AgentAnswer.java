package dev.hopmail.core.call;

import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Diagnosis;
import dev.hopmail.client.Failure;
import dev.hopmail.client.Location;
import dev.hopmail.client.OpenLane;
import dev.hopmail.client.SourcePosition;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.mail.RawValues;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.Gap;
import java.util.List;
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

    /** No copy of this call was obeyed, or ever will be, since the agent has judged this many orders. */
    @Tag(27)
    record Count(long orders) implements AgentAnswer {}

    /** To a retry: the agent runs, but other mail cancelled the timer that failed, or set it again, before its turn. */
    @Tag(28)
    record Overtaken() implements AgentAnswer {}

    /** To a post: an earlier release saved a message under its number, which may or may not be the same. */
    @Tag(29)
    record Unmatched(String detail) implements AgentAnswer {}

    @Tag(35)
    record Diagnosed(Diagnosis diagnosis) implements AgentAnswer {}

    @Tag(36)
    record Failed(Failure failure) implements AgentAnswer {}

    /** To an offer: send the message. */
    @Tag(37)
    record Wanted() implements AgentAnswer {}

    /** To a repeat: the call is here, and waits for the agent. */
    @Tag(38)
    record Pending() implements AgentAnswer {}

    /** Refuses a request that its home may have sent on twice, so that the other copy may yet succeed. */
    @Tag(39)
    record CopyRefused(ServerAnswer.Refused refusal) implements AgentAnswer {}

    /** Refuses a creation as {@code OVERLOADED} for lack of room, which unlike a busy moment is not worth waiting out. */
    @Tag(117)
    record NoRoom(String detail) implements AgentAnswer {}

    @Tag(47)
    record OpenLanes(List<OpenLane> lanes) implements AgentAnswer {}

    /** What has become of a source's first letters. Any others are unsettled, for that {@code hindrance}. */
    @Tag(210)
    record Ingested(
            List<Fate> fates,
            ServerAnswer.@Nullable Refused hindrance,
            @Since(8) List<Gap> gaps) implements AgentAnswer {
        public Ingested(List<Fate> fates, ServerAnswer.@Nullable Refused hindrance) {
            this(fates, hindrance, List.of());
        }
    }

    @Tag(211)
    record Sources(List<SourcePosition> sources) implements AgentAnswer {}

    /** In place of a {@link State}: a copy of it waits at that location's depot. */
    @Tag(48)
    record LargeState(Location location, long copy, int pages, long bytes) implements AgentAnswer {}

    @Tag(49)
    record Page(List<Part> parts) implements AgentAnswer {}

    /** Some bytes of a value of that length. */
    record Part(
            String key,
            int length,
            int offset,
            byte[] bytes,
            @Since(RawValues.LEVEL) boolean raw) {}
}
