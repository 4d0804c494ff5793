package dev.hopmail.core.supervisor;

import dev.hopmail.core.log.LogStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Whether a queue on a server's lines is its load's doing, and so would follow a leader wherever it went. It is if it came
 * with more load than the lines carried before, and most other servers carry clearly less. It always is while a member is
 * being copied, which fills any line.
 */
final class Surge {
    // In beats: how long the logs' growth is summed, and how long its effect on the lines may take to show or to pass.
    private static final int WINDOW = 20;
    private static final int WINDOW_SECONDS = 4;
    private static final int ONSET = 5;
    private static final int SPELL = 8;
    private static final int DRAINING = 50;
    private static final long LARGE_RISE_BYTES = 256 << 10;

    private final Map<Integer, Long> appendedByGroup = new HashMap<>();
    private final Map<Integer, Long> lastIndexes = new HashMap<>();
    // By group. A narrow line is busy with a burst until its last entry has committed, however long ago that was
    // appended.
    private final Map<Integer, Long> burstEnds = new HashMap<>();
    private final List<Long> appendedByBeat = new ArrayList<>(List.of(0L));
    // A leader's line carries each entry once for each member, and a follower's once.
    private final ArrayDeque<Long> trafficByBeat = new ArrayDeque<>(List.of(0L));
    private final Set<Integer> copies = new HashSet<>();
    private long appendedBytes;
    private long trafficBytes;
    private long carriedBytes;
    private long peakBytes;
    private int quickBeats;
    private int excusedBeats;
    private boolean matched;

    void heard(int group, LogStatus status, boolean copying, boolean leads) {
        var _ = copying ? copies.add(group) : copies.remove(group);
        long grown = Math.max(0, status.appendedBytes() - appendedByGroup.getOrDefault(group, 0L));
        appendedBytes += grown;
        trafficBytes += leads ? grown * status.voters().size() : grown;
        appendedByGroup.put(group, status.appendedBytes());
        lastIndexes.put(group, status.lastIndex());
        if (status.appliedIndex() >= burstEnds.getOrDefault(group, 0L)) {
            burstEnds.remove(group);
        }
    }

    void beat(Set<Integer> groups, Collection<RoundTrips> lines) {
        appendedByBeat.addFirst(appendedBytes);
        if (appendedByBeat.size() > WINDOW + ONSET + 1) {
            appendedByBeat.removeLast();
        }
        trafficByBeat.addFirst(trafficBytes);
        if (trafficByBeat.size() > WINDOW + 1) {
            trafficByBeat.removeLast();
        }
        lastIndexes.keySet().retainAll(groups);
        burstEnds.keySet().retainAll(groups);
        copies.retainAll(groups);
        excusedBeats = Math.max(0, excusedBeats - (burstEnds.isEmpty() ? 1 : 0));
        boolean delayed = lines.stream().filter(RoundTrips::delayed).count() > lines.size() / 2;
        quickBeats = delayed ? 0 : Math.min(ONSET, quickBeats + 1);
        if (quickBeats == ONSET) {
            carriedBytes = appendedInWindow(ONSET);
        } else if (appendedInWindow(0) > carriedBytes * 3 / 2 + LARGE_RISE_BYTES || carriesAsMuchThroughAQueue(lines)) {
            excusedBeats = DRAINING;
            burstEnds.putAll(lastIndexes);
        } else if (appendedInWindow(0) > carriedBytes * 9 / 8 + (32 << 10)) {
            // A line that was already well used cannot take much more. A rise this small may be chance, so it soon
            // lapses.
            excusedBeats = Math.max(excusedBeats, ONSET);
        }
        peakBytes = Math.max(excusedBeats == 0 ? 0 : peakBytes, trafficPerSecond() * WINDOW_SECONDS);
        matched = 2
                        * lines.stream()
                                .filter(line ->
                                        line.fellowsBytes() * WINDOW_SECONDS > peakBytes * 3 / 4 + LARGE_RISE_BYTES)
                                .count()
                > lines.size();
    }

    boolean excuses() {
        return (excusedBeats > 0 && !matched) || !copies.isEmpty();
    }

    /** About what its line has lately carried in a second. */
    long trafficPerSecond() {
        return (trafficByBeat.getFirst() - trafficByBeat.getLast()) / WINDOW_SECONDS;
    }

    /** A line that is full at the rate that it always carried has not become worse. */
    private boolean carriesAsMuchThroughAQueue(Collection<RoundTrips> lines) {
        long lately = appendedByBeat.getFirst() - appendedByBeat.get(Math.min(SPELL, appendedByBeat.size() - 1));
        return carriedBytes > LARGE_RISE_BYTES
                && lately * WINDOW / SPELL >= carriedBytes * 7 / 8
                && lines.stream().anyMatch(RoundTrips::queued);
    }

    private long appendedInWindow(int beatsAgo) {
        int oldest = appendedByBeat.size() - 1;
        return appendedByBeat.get(Math.min(beatsAgo, oldest)) - appendedByBeat.get(Math.min(beatsAgo + WINDOW, oldest));
    }
}
