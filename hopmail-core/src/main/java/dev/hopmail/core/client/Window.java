package dev.hopmail.core.client;

import dev.hopmail.core.flow.LoadWindow;
import dev.hopmail.core.node.Invariant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the unanswered writes to one group, more tightly while it is slow to save them. The rest wait here, where they
 * cost the cluster nothing. Their senders take turns, so that one that floods holds up no other.
 */
final class Window {
    /** Charged for each call besides its payload, which allows 4,096 small ones. */
    static final int CALL_BYTES = 4 << 10;

    private static final long MOST_BYTES = 16 << 20;
    // A busy client is slow to read its answers, and would take that for a queue at the depot.
    private static final long LEAST_BYTES = 512L * CALL_BYTES;

    final int group;
    // Each sender's oldest first, even if that was sent once and has come back.
    private final SequencedMap<String, Queue<Attempt>> waiting = new LinkedHashMap<>();
    private final LoadWindow limit;
    private long bytes;

    Window(int group, long now) {
        this.group = group;
        limit = new LoadWindow(MOST_BYTES, now);
    }

    /** Gives the call room, or queues it behind those that wait already. It {@code fits} if its link has room. */
    boolean admit(Attempt call, boolean itsTurn, boolean fits) {
        boolean queued = !fits || (!itsTurn && (bytes >= limit.size() || hasWaiting()));
        if (queued) {
            call.enter(new Attempt.Queued(this));
            waiting.computeIfAbsent(call.sender(), _ -> new PriorityQueue<>(Comparator.comparingLong(each -> each.id)))
                    .add(call);
        } else {
            bytes += call.weight();
            limit.begun(call.weight());
            limit.used(bytes);
        }
        return !queued;
    }

    /** A post that holds room here has been saved. */
    void saved(Attempt post, long now) {
        long lateMicros = waiting.isEmpty() ? 0 : (post.sentAt - post.startedAt) / 1_000;
        limit.answeredAfter(now - post.sentAt, bytes, bytes > LEAST_BYTES, lateMicros);
        limit.review(now, LEAST_BYTES, MOST_BYTES);
    }

    void release(int weight) {
        bytes -= weight;
        Invariant.check(bytes >= 0, "a call gives back only the room that it took");
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    /** The next call that there is room for. */
    @Nullable
    @SuppressWarnings("ReferenceEquality")
    Attempt next(Predicate<Attempt> fits) {
        while (!waiting.isEmpty()) {
            Map.Entry<String, Queue<Attempt>> sender = waiting.firstEntry();
            Attempt call = sender.getValue().element();
            boolean waits = call.phase() instanceof Attempt.Queued(Window window) && window == this;
            if (waits && (bytes >= limit.size() || !fits.test(call))) {
                return null;
            }
            sender.getValue().remove();
            if (sender.getValue().isEmpty()) {
                waiting.remove(sender.getKey());
            } else if (waits) {
                waiting.putLast(sender.getKey(), sender.getValue());
            }
            if (waits) {
                call.enter(new Attempt.BackingOff(false));
                return call;
            }
        }
        return null;
    }
}
