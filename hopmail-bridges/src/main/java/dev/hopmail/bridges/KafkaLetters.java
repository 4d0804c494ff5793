package dev.hopmail.bridges;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Lets a Kafka bridge notice that dead letters may have been lost with a disk. Each offset is committed with the
 * <b>stamps</b> of the folders whose bridges have kept dead letters. A stamp names a folder, one run of a bridge, and how
 * many lines that run has written. The folder notes that count first, so an older copy of it has a lower one.
 */
final class KafkaLetters {
    /** Stamps, with a plus between them. */
    static final String FORM = "[\\w.+]+";

    private static final int MOST_STAMPS = 8;
    private static final Pattern STAMP = Pattern.compile("\\w+\\.\\w+\\.\\d{1,18}");

    private final Bridge bridge;
    private final String group;
    private final String run = newId();
    private String folder = "";

    KafkaLetters(Bridge bridge, String group) {
        this.bridge = bridge;
        this.group = group;
    }

    private static String newId() {
        return Owner.digest(List.of(UUID.randomUUID().toString()));
    }

    private static List<String> split(String stamps) {
        return Pattern.compile("\\+")
                .splitAsStream(stamps)
                .filter(STAMP.asMatchPredicate())
                .toList();
    }

    private static String countKey(String run) {
        return "kafka letters " + run;
    }

    /** Takes the stamps of each of the group's partitions, before any is read. Only its first call does anything. */
    void check(Collection<String> ofPartitions) {
        if (!folder.isEmpty()) {
            return;
        }
        String folderKey = "kafka folder " + group;
        String known = bridge.notebook.get(folderKey);
        List<String> stamps =
                ofPartitions.stream().flatMap(each -> split(each).stream()).toList();
        if (known.isEmpty() && !stamps.isEmpty()) {
            gap(" is new, and other bridges of this group have kept dead letters. If this bridge replaces one of them,"
                    + " those are missing here");
        }
        for (String stamp : stamps) {
            String[] parts = stamp.split("\\.", -1);
            if (parts[0].equals(known) && noted(parts[1]) < Long.parseLong(parts[2])) {
                gap(" is an older copy, so the dead letters that were kept since may be missing");
                bridge.notebook.put(countKey(parts[1]), parts[2]);
            }
        }
        if (!known.isEmpty()
                && ofPartitions.stream().map(KafkaLetters::split).anyMatch(kept -> mayHaveDropped(kept, known))) {
            gap(" may be an older copy, since the offsets name only the latest " + MOST_STAMPS
                    + " folders with dead letters");
        }
        folder = known.isEmpty() ? newId() : known;
        bridge.notebook.put(folderKey, folder);
    }

    private static boolean mayHaveDropped(List<String> stamps, String ofFolder) {
        return stamps.size() == MOST_STAMPS && stamps.stream().noneMatch(stamp -> stamp.startsWith(ofFolder + "."));
    }

    private long noted(String ofRun) {
        String count = bridge.notebook.get(countKey(ofRun));
        return count.matches("\\d{1,18}") ? Long.parseLong(count) : 0;
    }

    /** The stamps to commit in place of those. The dead letters must have been synced. */
    String renewed(String stamps) {
        long lines = bridge.deadLetters.written();
        if (lines == 0) {
            return stamps;
        }
        bridge.notebook.put(countKey(run), Long.toString(lines));
        List<String> next = new ArrayList<>(split(stamps));
        next.removeIf(stamp -> stamp.startsWith(folder + "."));
        next.add(folder + "." + run + "." + lines);
        return String.join("+", next.subList(Math.max(0, next.size() - MOST_STAMPS), next.size()));
    }

    private void gap(String detail) {
        bridge.deadLetters.gap("the group " + group, bridge.stateFolder() + detail);
    }
}
