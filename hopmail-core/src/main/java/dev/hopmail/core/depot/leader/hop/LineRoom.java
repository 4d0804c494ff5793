package dev.hopmail.core.depot.leader.hop;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * How much the line to another depot has shown that it takes quickly. A parcel cannot be called back, so agents that could
 * go anywhere are sent there no faster than twice that.
 */
final class LineRoom {
    private static final long FIRST_BYTES = 128 << 10;
    private static final long QUICK_NANOS = 300_000_000;

    /** {@code queuedBytes} is all that was on its way when it left, itself included. */
    private record Sent(BooleanSupplier landed, long bytes, long queuedBytes, long at) {}

    private final ArrayDeque<Sent> onTheWay = new ArrayDeque<>();
    private long bytes;
    private long limit = FIRST_BYTES;

    void sent(BooleanSupplier landed, long footprint, long now) {
        bytes += footprint;
        onTheWay.add(new Sent(landed, footprint, bytes, now));
    }

    void review(long now) {
        while (!onTheWay.isEmpty() && onTheWay.element().landed().getAsBoolean()) {
            Sent sent = onTheWay.remove();
            bytes -= sent.bytes();
            long nanos = now - sent.at();
            limit = nanos <= QUICK_NANOS
                    ? Math.max(limit, 2 * sent.queuedBytes())
                    : Math.max(FIRST_BYTES, (long) ((double) sent.queuedBytes() * QUICK_NANOS / nanos));
        }
    }

    /** Negative once more is on its way than it has shown. */
    long freeBytes() {
        return limit - bytes;
    }

    boolean proved() {
        return limit > FIRST_BYTES;
    }

    /** Whether it has something on its way, and has not yet been slow with it. */
    boolean flowing(long now) {
        return !onTheWay.isEmpty() && now - onTheWay.element().at() <= QUICK_NANOS;
    }

    long limitBytes() {
        return limit;
    }
}
