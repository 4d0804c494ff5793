package dev.hopmail.bridges;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** One agent's unsettled records, in the order of their arrival, and whether they are being taken back from the client. */
final class Underway<T> {
    /** The client's pauses between so many attempts add up to about ten seconds. */
    static final int MOST_REFUSALS = 12;

    static final int REFUSALS_A_TIMEOUT = 4;

    /** About a third of a second. */
    static final int FEWEST_REFUSALS = 5;

    private final Map<Long, T> records = new LinkedHashMap<>(2);
    private int refusals;
    private int returned;
    private boolean withdrawn;

    void add(long serial, T record) {
        records.put(serial, record);
    }

    void settled(long serial) {
        records.remove(serial);
        refusals = 0;
    }

    /** Says whether that is once too often. Each that is stuck already shortens the wait, or their waits would add up. */
    boolean refused(int stuckBefore) {
        return ++refusals >= Math.max(FEWEST_REFUSALS, MOST_REFUSALS - stuckBefore);
    }

    void withdraw() {
        withdrawn = true;
    }

    boolean withdrawn() {
        return withdrawn;
    }

    void returnedOne() {
        returned++;
    }

    /** Whether each record is settled or has come back. */
    boolean ended() {
        return returned == records.size();
    }

    Collection<T> records() {
        return records.values();
    }
}
