package dev.hopmail.core.backup;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.log.Pedigree;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One cut of a cluster, and the files that hold it.
 *
 * @param authority the id of the authority that issues the cluster's certificates, which tells it from others of its name
 * @param founding the roster's, which tells the cluster from one that its servers began afresh on empty disks
 * @param cut it has just those entries of that era whose cut number is at most this
 * @param format the record format of the release that wrote it. Entries and chunks name their own, which may be older.
 * @param beganMicros by the backup's clock. It has all that was acknowledged before then.
 * @param prunable whether a later backup may delete it
 * @param parts one for each group, the roster first
 * @param continuesFrom the cuts of its era with lower numbers are not known to be of its history
 */
public record Manifest(
        String cluster,
        String authority,
        long era,
        long founding,
        long cut,
        int format,
        long beganMicros,
        boolean prunable,
        List<Part> parts,
        @Since(7) long continuesFrom) {
    /**
     * One group's share.
     *
     * @param snapshot its chunks, which are none if {@code snapshotIndex} is 0
     * @param log the entries that follow the snapshot, with an empty one in place of each roll
     * @param through the cut ends with this entry, or before the first with a higher cut number
     * @param mark that entry or a committed one soon after, which every log that continues the cut has. Unknown before level 7.
     * @param micros when that entry was written, by its leader's clock, or 0 before level 7
     * @param trail the snapshot's {@code DigestTrail}, if it has one
     */
    public record Part(
            int group,
            ClusterMap.Kind kind,
            long snapshotIndex,
            File snapshot,
            File log,
            long through,
            @Since(7) Pedigree.Mark mark,
            @Since(7) long micros,
            @Since(7) @Nullable File trail) {
        public String label() {
            return new ClusterMap.Group(group, kind, List.of()).label();
        }
    }

    /** The start of a file. A log may go on, for later cuts. */
    public record File(String name, long bytes, String sha256) {}

    /** A drill has the name and the authority of the cluster in use. */
    public static String nameOf(ClusterMap map) {
        return map.cluster() + (map.drill() ? " (drill)" : "");
    }

    public List<File> files() {
        return parts.stream()
                .flatMap(part -> Stream.of(part.snapshot(), part.log(), part.trail()))
                .filter(Objects::nonNull)
                .toList();
    }

    public long bytes() {
        return files().stream().mapToLong(File::bytes).sum();
    }
}
