package dev.hopmail.core.depot.state;

import dev.hopmail.core.uplink.Action;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An agent's unfinished effects. Only the oldest for each device is ever released. */
public final class Effects {
    /**
     * One effect.
     *
     * @param released committed before it is handed to a host, if it has a deadline or must not be retried
     * @param unknown it may or may not have acted, and holds its device until an operator says which
     */
    public record Pending(long number, Action.Act act, boolean released, boolean unknown) {
        public boolean needsRelease() {
            return !released && (act.atMostOnce() || act.deadlineMicros() != 0);
        }
    }

    /** Effects as they travel, in the order of their numbers. */
    public record Image(List<Pending> pending, long recorded) {}

    private record Device(String connector, String name) {
        static Device of(Pending pending) {
            return new Device(pending.act().connector(), pending.act().device());
        }
    }

    // Most agents have no effect under way, and then share these empty maps.
    private Map<Device, ArrayDeque<Pending>> queues = Map.of();
    /** The same queues, by the number of each one's oldest effect. */
    private Map<Long, ArrayDeque<Pending>> byHead = Map.of();

    private long recorded;
    private int size;

    Effects(Image image) {
        image.pending().forEach(this::enqueue);
        recorded = image.recorded();
    }

    public Image image() {
        List<Pending> all = new ArrayList<>(size);
        queues.values().forEach(all::addAll);
        all.sort(Comparator.comparingLong(Pending::number));
        return new Image(all, recorded);
    }

    void record(Action.Act act) {
        enqueue(new Pending(++recorded, act, false, false));
    }

    private void enqueue(Pending pending) {
        if (size == 0) {
            queues = new LinkedHashMap<>();
            byHead = new HashMap<>();
        }
        ArrayDeque<Pending> queue = queues.computeIfAbsent(Device.of(pending), _ -> new ArrayDeque<>(2));
        queue.add(pending);
        byHead.put(queue.getFirst().number(), queue);
        size++;
    }

    /** The oldest effect for each device. */
    public List<Pending> heads() {
        return size == 0
                ? List.of()
                : queues.values().stream().map(ArrayDeque::getFirst).toList();
    }

    public @Nullable Pending head(long number) {
        ArrayDeque<Pending> queue = byHead.get(number);
        return queue == null ? null : queue.getFirst();
    }

    void replaceHead(Pending changed) {
        ArrayDeque<Pending> queue = Objects.requireNonNull(queues.get(Device.of(changed)));
        queue.removeFirst();
        queue.addFirst(changed);
    }

    void removeHead(Pending head) {
        ArrayDeque<Pending> queue = Objects.requireNonNull(queues.get(Device.of(head)));
        byHead.remove(queue.removeFirst().number());
        size--;
        if (queue.isEmpty()) {
            queues.remove(Device.of(head));
        } else {
            byHead.put(queue.getFirst().number(), queue);
        }
    }

    /** Whether a hop now would turn a command's outcome into "unknown". */
    public boolean awaitsItsHost() {
        return size > 0 && heads().stream().anyMatch(head -> head.act().atMostOnce() && !head.unknown());
    }

    public long recorded() {
        return recorded;
    }

    public int size() {
        return size;
    }
}
