package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.Ballot;
import dev.hopmail.core.log.DiskMark;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.log.Storage;
import dev.hopmail.runtime.disk.SegmentScan.Found;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Works out from a data folder what each member holds. Whatever is damaged is skipped. An entry counts only if it
 * follows from the snapshot through its predecessors' terms, so what is left is always a prefix of some leader's log:
 * an old disk, which the restart rule allows for.
 *
 * <p>A group counts as damaged if its log falls short of the last entry or {@link Statement} that was found for it, as when a
 * file is missing, or if damage comes after its last statement.
 */
final class Recovery {
    /** One group's share. */
    static final class Holding {
        Ballot ballot = Ballot.NONE;
        Snapshot snapshot = Snapshot.NONE;
        long snapshotBytes;
        DiskMark mark = DiskMark.NONE;
        String damage = "";
        /** The last damaged file that none of its statements follows, or empty. */
        String doubt = "";
        /** A line for each damaged file, which changes if more of it is lost. */
        final List<String> scars = new ArrayList<>();

        final List<Found> entries = new ArrayList<>();

        private Statement stated = Statement.NONE;
        private LogPosition written = LogPosition.START;
        // The last of the entries that a leader's snapshot has made void.
        private LogPosition superseded = LogPosition.START;

        private void add(Found found) {
            WalRecord entry = found.record();
            written = entry.position();
            long position = entry.index() - snapshot.index() - 1;
            if (position < 0) {
                entries.clear();
            } else if (position <= entries.size() && found.record().other() == termBefore((int) position)) {
                entries.subList((int) position, entries.size()).clear();
                entries.add(found);
            } else if (position == 0 || superseded.equals(new LogPosition(entry.index() - 1, entry.other()))) {
                superseded = written;
            }
        }

        private void take(WalRecord ballotRecord) {
            ballot = ballotRecord.ballot();
            Statement statement = Statement.in(ballotRecord);
            stated = Objects.requireNonNullElse(statement, Statement.NONE);
            if (statement != null) {
                written = statement.end();
                doubt = "";
            }
        }

        private void judge(boolean torn) {
            boolean shortened =
                    written.index() > snapshot.index() && written.after(end()) && !written.equals(superseded);
            String gap = shortened
                    ? "its entries reached %d and now end at %d, so a file is missing or damaged"
                            .formatted(written.index(), end().index())
                    : "";
            damage = Stream.of(doubt, damage, stated.damage(), gap)
                    .filter(cause -> !cause.isEmpty())
                    .findFirst()
                    .orElse("");
            if (!damage.isEmpty()) {
                mark = DiskMark.DAMAGED;
            } else {
                mark = torn && !stated.mark().flawed() ? DiskMark.TORN : stated.mark();
            }
        }

        private LogPosition end() {
            return new LogPosition(snapshot.index() + entries.size(), termBefore(entries.size()));
        }

        Statement statement() {
            return new Statement(ballot, end(), mark, damage);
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
                    damage,
                    entries.stream().map(Found::checksum).toList());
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
        this(walFolder, disk, snapshots, _ -> {});
    }

    /** {@code reader} is shown every sound record, whether it counts or not. */
    Recovery(Path walFolder, Disk disk, SnapshotFiles snapshots, Consumer<Found> reader) throws IOException {
        withSnapshots = snapshots.groups();
        for (int group : withSnapshots) {
            snapshots.describe(group, holding(group));
        }
        long reached = NewestSegment.read(walFolder);
        boolean torn = false;
        for (SegmentScan scan : WalScanner.scan(walFolder, disk)) {
            if (scan.records().isEmpty()) {
                unused.add(scan.segment());
                torn |= scan.torn();
            } else {
                replay(scan);
                scan.records().forEach(reader);
                // Releases that wrote no stops noted no segment either.
                torn = scan.torn() || (!scan.stopped() && scan.segment().number() == reached);
            }
            if (scan.unreadable()) {
                noteDamage(
                        scan.segment(), "has unreadable sectors", scan.records().size());
            }
        }
        if (reached > (used.isEmpty() ? 0 : used.getLast().number())) {
            noteDamage("file " + reached + " in " + walFolder + " is missing or empty", "lacks file " + reached);
        }
        Repairs repairs = new Repairs(walFolder.resolveSibling(""));
        for (Map.Entry<Integer, Holding> each : holdings.entrySet()) {
            Holding holding = each.getValue();
            holding.scars.addAll(scars);
            if (repairs.cover(each.getKey(), holding.scars)) {
                holding.doubt = "";
            }
            holding.judge(torn);
        }
        damage = repairs.anyCovers(scars) ? "" : damage;
    }

    private void noteDamage(Segment segment, String what, long remains) {
        noteDamage(segment.file() + " " + what, segment.file().getFileName() + " " + what + ": " + remains);
    }

    /** It is to the shared log, so it may have hit any group. */
    private void noteDamage(String cause, String scar) {
        damage = cause;
        scars.add(scar);
        holdings.values().forEach(holding -> holding.doubt = cause);
    }

    private void replay(SegmentScan scan) {
        Segment segment = scan.segment();
        if (scan.holeEnd() > 0) {
            scan.records().stream()
                    .filter(found -> found.place().offset() < scan.holeEnd())
                    .forEach(this::replay);
            noteDamage(segment, "is damaged", scan.records().size());
        } else if (!used.isEmpty() && used.getLast().number() == segment.number() - 1 && scan.previousEnd() != end) {
            noteDamage(used.getLast(), "has lost its end", end);
        } else if (!unused.isEmpty() && unused.getLast().number() == segment.number() - 1) {
            noteDamage(unused.getLast(), "has lost its contents", 0);
        }
        used.add(segment);
        end = scan.end();
        scan.records().stream()
                .filter(found -> found.place().offset() >= scan.holeEnd())
                .forEach(this::replay);
    }

    private void replay(Found found) {
        WalRecord record = found.record();
        switch (record.kind()) {
            case OPENING -> {
                Set<Integer> existing = record.groups();
                List.copyOf(holdings.keySet()).stream()
                        .filter(group -> !existing.contains(group))
                        .forEach(this::forget);
            }
            case BALLOT -> {
                holding(record.group()).take(record);
                // Statements come for all groups at once, so one without any had nothing to lose.
                damage = Statement.in(record) == null ? damage : "";
            }
            case ENTRY, ROLL -> holding(record.group()).add(found);
            case DROP -> forget(record.group());
        }
    }

    private Holding holding(int group) {
        return holdings.computeIfAbsent(group, _ -> {
            Holding holding = new Holding();
            holding.doubt = damage;
            return holding;
        });
    }

    /** For a group that has nothing here. */
    static Holding nothing(String damage) {
        Holding holding = new Holding();
        holding.doubt = damage;
        holding.judge(false);
        return holding;
    }

    /** A snapshot may be from after the group came back, so it stays. */
    private void forget(int group) {
        if (withSnapshots.contains(group)) {
            holding(group).entries.clear();
            holding(group).written = LogPosition.START;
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

    /** A line for each damaged segment, whether or not it has cost any group anything. */
    List<String> scars() {
        return scars;
    }

    /** Damage to the shared log that may have taken all that some group had, or empty. */
    String damage() {
        return damage;
    }
}
