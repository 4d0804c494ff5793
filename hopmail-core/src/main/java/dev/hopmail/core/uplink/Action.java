package dev.hopmail.core.uplink;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.mail.Spawn;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** One thing that a turn did. */
public sealed interface Action {
    /** Roughly what it adds to its turn's cost, in bytes. */
    @SuppressWarnings("IfChainToSwitch") // Every turn passes here, so the commonest actions come first.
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
     * Records an effect, or a read of a device.
     *
     * @param deadlineMicros or 0 for none
     * @param atMostOnce the device stores no ids, so the effect is never retried
     * @param host the only one that may perform it, or empty if its connector is shared
     * @param nonce sets its id apart from those of another cluster, or of another run of restored data. Never 0
     */
    @Tag(9)
    record Act(
            String connector,
            String device,
            Payload command,
            long deadlineMicros,
            boolean atMostOnce,
            @Since(3) String host,
            @Since(3) long nonce,
            @Since(3) boolean read,
            @Since(3) @Nullable String traceparent)
            implements Action {
        /** Whether an older format stored it, with no host and no nonce. */
        public boolean predatesBinding() {
            return nonce == 0;
        }

        /** Its id, as that agent's effect with that number. */
        public String id(String agent, long number) {
            return agent + "#" + number
                    + (predatesBinding() ? "" : "-" + HexFormat.of().toHexDigits(nonce));
        }

        public @Nullable Instant deadline() {
            return deadlineMicros == 0 ? null : Instant.EPOCH.plus(deadlineMicros, ChronoUnit.MICROS);
        }
    }

    @Tag(10)
    record Retire() implements Action {}

    @Tag(11)
    record Note(byte[] note) implements Action {}

    /** Whether a crash or a drain parks the agent instead of moving it. */
    @Tag(12)
    record Stay(boolean staying) implements Action {}
}
