package dev.hopmail.bridges;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** One agent's unsettled records, in the order of their arrival, and whether they are being taken back from the client. */
final class Underway<T> {
    /** The client's pauses between so many attempts add up to about ten seconds. */
    static final int MOST_REFUSALS = 12;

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

    /** Says whether that is once too often. */
    boolean refused() {
        return ++refusals >= MOST_REFUSALS;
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
