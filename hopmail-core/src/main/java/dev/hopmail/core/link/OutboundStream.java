package dev.hopmail.core.link;

import dev.hopmail.core.link.RelayFrame.Sealed;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** A stream at its sender, who keeps each step until it is acknowledged. */
final class OutboundStream {
    static final int WINDOW_BYTES = 64 << 10;
    static final int WINDOW_STEPS = 256;

    enum Phase {
        OFFERED,
        ACCEPTED,
        BEGUN
    }

    private record Step(Sealed sealed, long sentAt) {}

    final String relay;
    final Seal seal;
    final long offeredAt;
    Phase phase = Phase.OFFERED;
    /** When it last had a frame that would have waited long on the direct trunk. */
    long wantedAt;

    private final ArrayDeque<Step> unacknowledged = new ArrayDeque<>();
    private long steps;
    private int bytes;

    OutboundStream(String relay, Seal seal, long now) {
        this.relay = relay;
        this.seal = seal;
        offeredAt = now;
        wantedAt = now;
    }

    long nextNumber() {
        return steps + 1;
    }

    boolean hasRoom() {
        return bytes < WINDOW_BYTES && unacknowledged.size() < WINDOW_STEPS;
    }

    void keep(Sealed sealed, long now) {
        steps++;
        bytes += sealed.bytes().length();
        unacknowledged.add(new Step(sealed, now));
    }

    void acknowledged(long taken) {
        while (!unacknowledged.isEmpty() && steps - unacknowledged.size() < taken) {
            bytes -= unacknowledged.remove().sealed.bytes().length();
        }
    }

    /** How long its oldest step has been unacknowledged. */
    long waitNanos(long now) {
        return unacknowledged.isEmpty() ? 0 : now - unacknowledged.element().sentAt;
    }

    void forEachUnacknowledged(Consumer<Sealed> action) {
        unacknowledged.forEach(step -> action.accept(step.sealed));
    }
}
