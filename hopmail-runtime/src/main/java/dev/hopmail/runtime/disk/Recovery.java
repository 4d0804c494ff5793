package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.Ballot;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.log.Storage;
import dev.hopmail.runtime.disk.SegmentScan.Found;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Works out from a data folder what each member holds. Whatever is damaged is skipped. An entry counts only if it
 * follows from the snapshot through its predecessors' terms, so what is left is always a prefix of some leader's log:
 * an old disk, which the restart rule allows for.
 */
final class Recovery {
    /** One group's share. */
    static final class Holding {
        Ballot ballot = Ballot.NONE;
        Snapshot snapshot = Snapshot.NONE;
        long snapshotBytes;
        String damage = "";
        /** A line for each damaged file, which changes if more of it is lost. */
        final List<String> scars = new ArrayList<>();

        final List<Found> entries = new ArrayList<>();

        private void add(Found found) {
            long position = found.record().index() - snapshot.index() - 1;
            if (position < 0) {
                entries.clear();
            } else if (position <= entries.size() && found.record().other() == termBefore((int) position)) {
                entries.subList((int) position, entries.size()).clear();
                entries.add(found);
            }
        }

        private long termBefore(int position) {
            return position == 0
                    ? snapshot.term()
                    : entries.get(position - 1).record().term();
        }

        Storage.Recovered recovered() {
            return new Storage.Recovered(
                    ballot,
                    snapshot,
                    entries.stream().map(found -> found.record().entry()).toList(),
                    damage);
        }
    }

    private final Map<Integer, Holding> holdings = new TreeMap<>();
    private final List<Segment> used = new ArrayList<>();
    private final List<Segment> unused = new ArrayList<>();
    private final Set<Integer> withSnapshots;
    private long end;
    private String damage = "";
    private final List<String> scars = new ArrayList<>();

    Recovery(Path walFolder, Disk disk, SnapshotFiles snapshots) throws IOException {
        withSnapshots = snapshots.groups();
        for (int group : withSnapshots) {
            snapshots.describe(group, holding(group));
        }
        for (SegmentScan scan : WalScanner.scan(walFolder, disk)) {
            if (scan.records().isEmpty()) {
                unused.add(scan.segment());
            } else {
                replay(scan);
            }
            if (scan.unreadable()) {
                noteDamage(
                        scan.segment(), "has unreadable sectors", scan.records().size());
            }
        }
        holdings.values().forEach(this::withDamage);
    }

    private void noteDamage(Segment segment, String what, long remains) {
        damage = segment.file() + " " + what;
        scars.add(segment.file().getFileName() + " " + what + ": " + remains);
    }

    /** Adds any damage to the shared log, which may have hit any group. */
    private void withDamage(Holding holding) {
        holding.damage = damage.isEmpty() ? holding.damage : damage;
        holding.scars.addAll(scars);
    }

    private void replay(SegmentScan scan) {
        Segment segment = scan.segment();
        if (scan.holed()) {
            noteDamage(segment, "is damaged", scan.records().size());
        } else if (!used.isEmpty() && used.getLast().number() == segment.number() - 1 && scan.previousEnd() != end) {
            noteDamage(used.getLast(), "has lost its end", end);
        } else if (!unused.isEmpty() && unused.getLast().number() == segment.number() - 1) {
            noteDamage(unused.getLast(), "has lost its contents", 0);
        }
        used.add(segment);
        end = scan.end();
        for (Found found : scan.records()) {
            WalRecord record = found.record();
            switch (record.kind()) {
                case OPENING -> {
                    Set<Integer> existing = record.groups();
                    List.copyOf(holdings.keySet()).stream()
                            .filter(group -> !existing.contains(group))
                            .forEach(this::forget);
                }
                case BALLOT -> holding(record.group()).ballot = record.ballot();
                case ENTRY, ROLL -> holding(record.group()).add(found);
                case DROP -> forget(record.group());
            }
        }
    }

    private Holding holding(int group) {
        return holdings.computeIfAbsent(group, _ -> new Holding());
    }

    /** A snapshot may be from after the group came back, so it stays. */
    private void forget(int group) {
        if (withSnapshots.contains(group)) {
            holding(group).entries.clear();
        } else {
            holdings.remove(group);
        }
    }

    Map<Integer, Holding> holdings() {
        return holdings;
    }

    /** The segments that hold something, oldest first. */
    List<Segment> used() {
        return used;
    }

    List<Segment> unused() {
        return unused;
    }

    /** Where the newest used segment ends. */
    long end() {
        return end;
    }

    List<String> scars() {
        return scars;
    }

    /** Damage to the shared log, which may have hit any group, or empty. */
    String damage() {
        return damage;
    }
}
