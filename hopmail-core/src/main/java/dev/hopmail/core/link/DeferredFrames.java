package dev.hopmail.core.link;

import dev.hopmail.core.link.TrunkFrame.Carriage;
import dev.hopmail.core.node.Frame;
import java.util.ArrayDeque;

/**
 * Hands a member the other groups' frames in short steps. Between two steps it commits, hears its hosts and sends its
 * heartbeats, so a leader that is behind stays the leader. What waits here is bounded by the credit that it has granted.
 */
final class DeferredFrames {
    private static final long STEP_NANOS = 10_000_000;

    private record Deferred(String server, Carriage carriage, long since) {}

    private final LinkOwner owner;
    private final TrunkInbox.Taker member;
    private final ArrayDeque<Deferred> waiting = new ArrayDeque<>();
    private long bytes;
    private long stepBegan;

    DeferredFrames(LinkOwner owner, TrunkInbox.Taker member) {
        this.owner = owner;
        this.member = member;
    }

    /** Takes all that has arrived, and defers what does not fit a step. */
    void take(TrunkInbox arrived) {
        stepBegan = owner.workNanos();
        arrived.drain((server, frame, _) -> {
            // Answers and announcements never wait, or the member's own mail would stall and its peers would give it
            // up.
            if (frame instanceof Carriage carriage
                    && carriage.priority() != Frame.Priority.CONTROL
                    && (!waiting.isEmpty() || stepIsOver())) {
                defer(server, carriage);
            } else {
                member.take(server, frame, 0);
            }
        });
    }

    private void defer(String server, Carriage carriage) {
        if (waiting.isEmpty()) {
            owner.execute(this::step);
        }
        waiting.add(new Deferred(server, carriage.with(carriage.bytes().copy()), owner.nanos()));
        bytes += carriage.bytes().length();
    }

    private void step() {
        stepBegan = owner.workNanos();
        do {
            Deferred next = waiting.remove();
            bytes -= next.carriage.bytes().length();
            member.take(next.server, next.carriage, 0);
        } while (!waiting.isEmpty() && !stepIsOver());
        if (!waiting.isEmpty()) {
            owner.execute(this::step);
        }
    }

    private boolean stepIsOver() {
        return owner.workNanos() - stepBegan > STEP_NANOS;
    }

    /** How long the oldest has waited. */
    long waitNanos() {
        return waiting.isEmpty() ? 0 : owner.nanos() - waiting.element().since;
    }

    long bytes() {
        return bytes;
    }
}
