package dev.hopmail.core.node;

import java.util.HashMap;
import java.util.Map;

/** The heap and disk that one server has promised to agents which have yet to take it. Thread-safe. */
public final class RoomLedger {
    /** Long enough for a new leader to claim its predecessor's parcels again. */
    private static final long LAPSE_NANOS = 30_000_000_000L;

    /** Bytes of each. */
    public record Room(long heap, long disk) {
        public static final Room NONE = new Room(0, 0);

        private Room plus(Room other) {
            return new Room(heap + other.heap, disk + other.disk);
        }
    }

    private record Key(int group, String agent) {}

    private record Promise(Room room, long nanos) {}

    private final Map<Key, Promise> promises = new HashMap<>();

    /** Promises it unless that would take what other agents have been promised. Whether it fits alone is for its leader to judge. */
    public synchronized boolean claim(int group, String agent, Room wanted, Room free, long nanos) {
        promises.values().removeIf(promise -> nanos - promise.nanos > LAPSE_NANOS);
        // An agent that looks for a depot asks several, and goes to one.
        Room others = promises.entrySet().stream()
                .filter(each -> !each.getKey().agent.equals(agent))
                .map(each -> each.getValue().room)
                .reduce(Room.NONE, Room::plus);
        boolean fits = fits(wanted.heap, others.heap, free.heap) && fits(wanted.disk, others.disk, free.disk);
        note(group, agent, fits ? wanted : Room.NONE, nanos);
        return fits;
    }

    private static boolean fits(long wanted, long promised, long free) {
        return wanted == 0 || promised == 0 || wanted + promised <= free;
    }

    /** For room that can no longer be refused, or with none, to end a promise. */
    public synchronized void note(int group, String agent, Room room, long nanos) {
        if (room.equals(Room.NONE)) {
            promises.remove(new Key(group, agent));
        } else {
            promises.put(new Key(group, agent), new Promise(room, nanos));
        }
    }
}
