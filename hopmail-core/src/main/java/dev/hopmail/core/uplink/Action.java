package dev.hopmail.core.uplink;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.mail.Spawn;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** One thing that a turn did. Each {@code cause} is as {@code mail/Causes} has it. */
public sealed interface Action {
    // The tags that ActionReader knows.
    int PUT = 1;
    int PATCH = 2;
    int SEND = 4;
    int REPLY = 5;
    int SET_TIMER = 6;
    int HOP = 8;
    int NOTE = 11;
    int EDIT = 13;

    /** Roughly what it adds to its turn's cost, in bytes. */
    @SuppressWarnings("IfChainToSwitch") // Every turn passes here, so the commonest actions come first.
    default int weight() {
        return switch (this) {
            case Send send -> HostFrame.Turned.OVERHEAD + send.payload().bytes().length;
            case Patch patch -> patch.bytes().length;
            case Put put -> put.value().length;
            case Edit edit -> Math.max(edit.length(), edit.delta().length);
            case SetTimer timer -> timer.payload().bytes().length;
            case Reply reply -> reply.payload().bytes().length;
            case Act act -> act.command().bytes().length;
            case Reject reject ->
                HostFrame.Turned.OVERHEAD
                        + reject.reason().length()
                        + reject.message().bytes().length;
            case Emit emit -> HostFrame.Turned.OVERHEAD + emit.value().bytes().length;
            default -> 0;
        };
    }

    @Tag(PUT)
    record Put(String key, byte[] value) implements Action {}

    @Tag(PATCH)
    record Patch(String key, int offset, byte[] bytes) implements Action {}

    /** A put of {@code length} bytes, which are given as a {@link Delta}. Limits and windows count it as that put. */
    @Tag(EDIT)
    record Edit(String key, int length, byte[] delta) implements Action {}

    @Tag(3)
    record Remove(String key) implements Action {}

    @Tag(SEND)
    record Send(
            String receiver,
            Payload payload,
            @Nullable String cause,
            @Nullable Spawn spawn) implements Action {}

    /** Answers an outside sender. */
    @Tag(REPLY)
    record Reply(Payload payload) implements Action {}

    @Tag(SET_TIMER)
    record SetTimer(
            String name,
            long dueMicros,
            Payload payload,
            @Since(5) @Nullable String cause) implements Action {
        public SetTimer(String name, long dueMicros, Payload payload) {
            this(name, dueMicros, payload, null);
        }

        /** What it counts toward the limit on state. */
        public long size() {
            return Memory.size(name, payload, cause);
        }
    }

    @Tag(7)
    record CancelTimer(String name) implements Action {}

    @Tag(HOP)
    record Hop(String host, @Since(5) @Nullable String cause) implements Action {}

    @Tag(20)
    record Emit(String topic, Payload value, @Nullable String cause) implements Action {}

    /**
     * Records an effect, or a read of a device.
     *
     * @param deadlineMicros or 0 for none
     * @param atMostOnce the device stores no ids, so the effect is never retried
     * @param host the only one that may perform it, or empty if its connector is shared
     * @param nonce sets its id apart from those of another cluster, or of another run of restored data. Never 0
     * @param hostImplied its agent named no host, and {@code host} is the one that it last asked for
     * @param input what the turn that recorded a command handled, in words
     * @param bundle the code that ran that turn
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
            @Since(3) @Nullable String cause,
            @Since(3) boolean hostImplied,
            @Since(3) long recordedMicros,
            @Since(5) String input,
            @Since(5) long bundle)
            implements Action {
        /** In place of a host, if its handler looked at one that its agent was leaving. No host can have this name. */
        public static final String AMBIGUOUS = "(ambiguous)";

        public Act boundTo(String other) {
            return with(other, recordedMicros);
        }

        public Act recordedAt(long micros) {
            return with(host, micros);
        }

        private Act with(String other, long micros) {
            return new Act(
                    connector,
                    device,
                    command,
                    deadlineMicros,
                    atMostOnce,
                    other,
                    nonce,
                    read,
                    cause,
                    false,
                    micros,
                    input,
                    bundle);
        }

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

    /**
     * Follows an {@link Act} whose deadline is a duration from its turn. Any other deadline is an instant.
     *
     * @param hostSkewMicros how far the turn's time was ahead of its servers', which is a second at most. Before level 9
     *     it was how far its host's own clock was ahead of the turn's time, which has the same sign
     */
    @Tag(32)
    @Since(8)
    record Within(long hostSkewMicros) implements Action {}

    /**
     * Follows the effects of a turn that gave a command a duration, which counts from the start of the turn.
     *
     * @param effects how many the turn recorded
     * @param micros how long its handler ran, by its host's monotonic clock
     */
    @Tag(33)
    @Since(8)
    record Ran(int effects, long micros) implements Action {}

    /**
     * Puts the turn's message on the record as rejected.
     *
     * @param message its first {@link Limits#EMIT_BYTES}, since mail that was delivered early is in no log of this depot
     * @param bytes its whole length
     */
    @Tag(30)
    @Since(Reject.LEVEL)
    record Reject(
            String reason,
            Payload message,
            int bytes,
            @Nullable String cause) implements Action {
        public static final int LEVEL = 6;
    }

    /** Follows a {@link Reject} of a message to or from that canary's share. A depot's members may have other maps than the host. */
    @Tag(31)
    @Since(Canary.HARM_LEVEL)
    record BlameCanary(long id) implements Action {}

    @Tag(10)
    record Retire() implements Action {}

    @Tag(NOTE)
    record Note(byte[] note) implements Action {}

    /** Whether a crash or a drain parks the agent instead of moving it. */
    @Tag(12)
    record Stay(boolean staying) implements Action {}
}
