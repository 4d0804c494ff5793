package dev.hopmail.core.link;

import dev.hopmail.core.link.RelayFrame.Contents;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** A stream at its receiver, who takes each step once and in order, by whichever way it comes. */
final class InboundStream {
    final String relay;
    final Seal seal;
    private final Consumer<TrunkFrame.OfCircuit> taker;
    private final Map<Long, Contents> early = new HashMap<>();
    private long taken;
    private long told;
    private long earlyBytes;

    InboundStream(String relay, Seal seal, Consumer<TrunkFrame.OfCircuit> taker) {
        this.relay = relay;
        this.seal = seal;
        this.taker = taker;
    }

    void arrived(Contents step) {
        long ahead = step.number() - (taken + 1);
        if (ahead == 0) {
            take(step);
            while (!early.isEmpty() && early.containsKey(taken + 1)) {
                Contents next = Objects.requireNonNull(early.remove(taken + 1));
                earlyBytes -= bytes(next);
                take(next);
            }
        } else if (ahead > 0
                && ahead < OutboundStream.WINDOW_STEPS
                && earlyBytes < OutboundStream.WINDOW_BYTES
                && early.putIfAbsent(step.number(), step) == null) {
            earlyBytes += bytes(step);
        }
    }

    private static int bytes(Contents step) {
        return step.frame() instanceof TrunkFrame.Carriage carriage
                ? carriage.bytes().length()
                : 0;
    }

    private void take(Contents step) {
        taken++;
        if (step.frame() != null) {
            taker.accept(step.frame());
        }
    }

    boolean owesAcknowledgment() {
        return told < taken;
    }

    /** How many steps it has taken, for an acknowledgment that is about to go. */
    long acknowledge() {
        told = taken;
        return taken;
    }
}
