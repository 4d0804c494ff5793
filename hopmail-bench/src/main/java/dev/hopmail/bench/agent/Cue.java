package dev.hopmail.bench.agent;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Tag;
import java.util.List;

/** What the bench tells an agent, apart from the load. */
public sealed interface Cue {
    /** Look at the clock, and do what is due. With {@code passOn}, also wake the next agents of a tree. */
    @Tag(1)
    record Wake(boolean passOn) implements Cue {}

    /** A {@code fault} event: hop to one of these hosts at {@code hopAt}, and stay among them. */
    @Tag(2)
    record Rally(List<Integer> hosts, long hopAt, long until) implements Cue {}

    default Payload payload() {
        return new Payload("Cue", Codec.of(Cue.class).encode(this));
    }
}
