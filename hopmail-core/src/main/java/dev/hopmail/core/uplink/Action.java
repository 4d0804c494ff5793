package dev.hopmail.core.uplink;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.mail.Spawn;
import org.jspecify.annotations.Nullable;

/** One thing that a turn did. */
public sealed interface Action {
    /** Roughly what it adds to its turn's cost, in bytes. */
    default int weight() {
        if (this instanceof Send send) {
            return HostFrame.Turned.OVERHEAD + send.payload().bytes().length;
        } else if (this instanceof Patch patch) {
            return patch.bytes().length;
        } else if (this instanceof Put put) {
            return put.value().length;
        } else if (this instanceof SetTimer timer) {
            return timer.payload().bytes().length;
        } else if (this instanceof Reply reply) {
            return reply.payload().bytes().length;
        }
        return this instanceof Act act ? act.command().bytes().length : 0;
    }

    @Tag(1)
    record Put(String key, byte[] value) implements Action {}

    @Tag(2)
    record Patch(String key, int offset, byte[] bytes) implements Action {}

    @Tag(3)
    record Remove(String key) implements Action {}

    @Tag(4)
    record Send(
            String receiver,
            Payload payload,
            @Nullable String traceparent,
            @Nullable Spawn spawn) implements Action {}

    /** Answers an outside sender. */
    @Tag(5)
    record Reply(Payload payload) implements Action {}

    @Tag(6)
    record SetTimer(String name, long dueMicros, Payload payload) implements Action {}

    @Tag(7)
    record CancelTimer(String name) implements Action {}

    @Tag(8)
    record Hop(String host) implements Action {}

    /**
     * Records an effect.
     *
     * @param deadlineMicros or 0 for none
     * @param atMostOnce the device stores no ids, so the effect is never retried
     */
    @Tag(9)
    record Act(String connector, String device, Payload command, long deadlineMicros, boolean atMostOnce)
            implements Action {
        /** The id of an agent's effect with that number. No name is used twice, so neither is an id. */
        public static String id(String agent, long number) {
            return agent + "#" + number;
        }
    }

    @Tag(10)
    record Retire() implements Action {}

    @Tag(11)
    record Note(byte[] note) implements Action {}
}
