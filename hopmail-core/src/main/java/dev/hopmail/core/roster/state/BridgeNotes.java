package dev.hopmail.core.roster.state;

import dev.hopmail.core.store.Footprint;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Short texts that bridges keep in the cluster, so that they can tell when their own disks are lost or rolled back. */
public final class BridgeNotes {
    /** Follows the name in the key of a note that says that a bridge runs. From level 9 its text is when the roster last heard that. */
    public static final String PULSE = "/runs/";
    /** What a bridge gives as that note's text. */
    public static final String RUNS = "runs";

    private final NavigableMap<String, String> notes = new TreeMap<>();
    private long footprint;

    /** Empty if there is none. */
    public String get(String key) {
        return notes.getOrDefault(key, "");
    }

    /** By key, when each bridge that should be running was last heard from. */
    public Map<String, Long> pulses() {
        Map<String, Long> found = new TreeMap<>();
        notes.forEach((key, text) -> {
            if (key.contains(PULSE) && text.matches("[0-9]{1,18}")) {
                found.put(key, Long.parseLong(text));
            }
        });
        return found;
    }

    public int countUnder(String prefix) {
        return notes.subMap(prefix, prefix + Character.MAX_VALUE).size();
    }

    long footprint() {
        return footprint;
    }

    void apply(RosterRecord.BridgeNoted noted) {
        footprint += footprintOf(noted.key(), noted.text()) - footprintOf(noted.key(), get(noted.key()));
        if (noted.text().isEmpty()) {
            notes.remove(noted.key());
        } else {
            notes.put(noted.key(), noted.text());
        }
    }

    private static long footprintOf(String key, String text) {
        return text.isEmpty() ? 0 : Footprint.ITEM + Footprint.ofTexts(key, text);
    }

    Stream<RosterRecord> asRecords() {
        return notes.entrySet().stream().map(note -> new RosterRecord.BridgeNoted(note.getKey(), note.getValue()));
    }
}
