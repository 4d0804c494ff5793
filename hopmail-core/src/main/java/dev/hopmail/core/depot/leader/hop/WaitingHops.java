package dev.hopmail.core.depot.leader.hop;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** Hops that wait, queued by what they wait for. A tick looks at the head of each queue, so waiting costs nothing. */
final class WaitingHops<A> {
    /** For a change that no event tells of, such as a host that fails while hops to it wait. */
    private static final int BACKSTOP_PER_TICK = 8;

    enum Kind {
        /** The agent's own mail, timers or effects, whose ends wake it. */
        OWN_WORK,
        CREDIT,
        /** Apart, or one large agent would hold up the small ones. */
        BULKY_CREDIT,
        MEMORY,
        /** A sign of life from its host's district. */
        SILENCE,
        HOME,
        /** Its host's copy of the active bundle. */
        CODE,
        /** A newer map, which has its host. */
        MAP
    }

    /** What a hop waits for, and from which group. */
    record Reason(Kind kind, int group) {}

    private final SequencedMap<A, Reason> reasons = new LinkedHashMap<>();
    private final Map<Reason, SequencedSet<A>> queues = new LinkedHashMap<>();

    /** It keeps its place while its reason stays the same. Says whether the reason is new. */
    boolean put(A agent, Reason reason) {
        boolean changed = !reason.equals(reasons.get(agent));
        if (changed) {
            remove(agent);
            reasons.put(agent, reason);
            queues.computeIfAbsent(reason, _ -> new LinkedHashSet<>()).add(agent);
        }
        return changed;
    }

    boolean contains(A agent) {
        return reasons.containsKey(agent);
    }

    void remove(A agent) {
        Reason reason = reasons.remove(agent);
        if (reason != null) {
            Objects.requireNonNull(queues.get(reason)).remove(agent);
        }
    }

    /** {@code decide} must put or remove the agent that it is given. */
    void tick(Consumer<A> decide) {
        if (reasons.isEmpty()) {
            return;
        }
        for (Reason reason : List.copyOf(queues.keySet())) {
            SequencedSet<A> queue = Objects.requireNonNull(queues.get(reason));
            while (reason.kind != Kind.OWN_WORK && !queue.isEmpty()) {
                A head = queue.getFirst();
                decide.accept(head);
                if (queue.contains(head)) {
                    // There may be memory for a smaller one behind it.
                    if (reason.kind == Kind.MEMORY) {
                        queue.addLast(head);
                    }
                    break;
                }
            }
        }
        queues.values().removeIf(SequencedSet::isEmpty);
        for (int i = Math.min(BACKSTOP_PER_TICK, reasons.size()); i > 0 && !reasons.isEmpty(); i--) {
            Map.Entry<A, Reason> oldest = reasons.firstEntry();
            reasons.putLast(oldest.getKey(), oldest.getValue());
            decide.accept(oldest.getKey());
        }
    }
}
