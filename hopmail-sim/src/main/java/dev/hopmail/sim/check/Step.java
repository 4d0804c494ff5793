package dev.hopmail.sim.check;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.Outcome;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Tag;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * A turn's own account of itself, attached as its note, so that it is seen if and only if the turn commits.
 *
 * @param before a digest of the whole state that the handler found
 * @param after a digest of the state that it left, which differs for each run of a handler
 */
public record Step(String host, long incarnation, long before, long after, List<Deed> deeds) {
    public static final Codec<Step> CODEC = Codec.of(Step.class);

    /** What a turn consumed or did. Every letter, timer and command has an id that no other run of a handler uses. */
    public sealed interface Deed {}

    @Tag(1)
    public record Applied(String sender, long letter) implements Deed {}

    /** Beside {@link Applied}. Each run of a handler gives another reason. */
    @Tag(40)
    public record Rejected(String sender, long letter, String reason) implements Deed {}

    @Tag(2)
    public record Sent(String receiver, long letter) implements Deed {}

    /** An answer to an outside sender. */
    @Tag(3)
    public record Replied(long letter, long reply) implements Deed {}

    @Tag(4)
    public record Returned(String receiver, long letter) implements Deed {}

    @Tag(5)
    public record TimerSet(String name, long timer) implements Deed {}

    @Tag(6)
    public record TimerCancelled(String name) implements Deed {}

    @Tag(7)
    public record TimerFired(String name, long timer) implements Deed {}

    /** {@code host} is the one that it names, or empty. */
    @Tag(8)
    public record Commanded(
            String effect, DeviceKind kind, String host, String device, long command, boolean setDeadline)
            implements Deed {
        boolean mayExpire() {
            return setDeadline || !kind.storesIds;
        }
    }

    @Tag(9)
    public record Heard(String effect, Outcome.Status status) implements Deed {}

    @Tag(10)
    public record Created(String name, boolean knownType) implements Deed {}

    @Tag(11)
    public record Retired() implements Deed {}

    @Tag(30)
    public record Emitted(long id) implements Deed {}

    @Tag(20)
    public record AskedToHop(String host) implements Deed {}

    @Tag(24)
    public record AskedToStay(boolean staying) implements Deed {}

    @Tag(22)
    public record AskedToRead(String id, boolean shared) implements Deed {}

    /** {@code host} is where the value came from, or empty if there is none. */
    @Tag(23)
    public record HeardReading(String id, String host) implements Deed {}

    @Tag(21)
    public record Arrived(String host, long incarnation, Arrival.Cause cause) implements Deed {}

    /** The digest of a state, whatever the order of its keys. */
    public static long digest(Map<String, byte[]> values) {
        long digest = 0;
        for (Map.Entry<String, byte[]> entry : values.entrySet()) {
            CRC32C crc = new CRC32C();
            crc.update(entry.getValue());
            digest += (crc.getValue() + 1) * (2L * entry.getKey().hashCode() + 1);
        }
        return digest;
    }
}
