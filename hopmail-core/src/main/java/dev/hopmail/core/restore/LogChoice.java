package dev.hopmail.core.restore;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.Manifest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.log.History.Relation;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.Pedigree;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Chooses the copy of each group's log that a restore goes on from: one with every commit that any copy knows of. */
final class LogChoice {
    /** Copies that are left out, though they may have commits that nothing else has. */
    record Dropped(int group, String what) {}

    private final Map<Integer, List<LogCopy>> copies = new TreeMap<>();
    private final List<Dropped> dropped = new ArrayList<>();
    private final List<LogCopy> forsaken = new ArrayList<>();
    private final Rivals rivals = new Rivals();

    LogChoice(Collection<? extends LogCopy> all) {
        for (LogCopy copy : all) {
            if (copy.end().index() > 0) {
                of(copy.group()).add(copy);
            }
        }
    }

    private List<LogCopy> of(int group) {
        return copies.computeIfAbsent(group, _ -> new ArrayList<>());
    }

    /**
     * Drops the copies that do not continue that cut.
     *
     * @param era that of the copies
     * @return false if they are of a cluster that emptied servers began in its place, whose map says nothing of the cut's
     */
    boolean keepThoseAfter(Backup backup, long era) {
        Manifest cut = backup.manifest();
        if (cut.era() < era) {
            cut.parts().stream()
                    .filter(part -> !of(part.group()).isEmpty())
                    .forEach(part ->
                            dropped.add(new Dropped(part.group(), "in the backup, which is of an earlier era")));
            return true;
        }
        // Servers that have lost their disks begin again in the era of their cluster files.
        if (cut.era() > era || begunAfresh(cut)) {
            copies.keySet().forEach(group -> drop(group, _ -> true, "which began afresh without the backup's data"));
            return false;
        }
        for (Manifest.Part part : cut.parts()) {
            drop(
                    part.group(),
                    copy -> copy.pedigree().relationTo(part.mark()) == Relation.FORKED
                            || copy.fingerprints().differFrom(part.mark())
                            || endsApart(copy, backup, part),
                    "which went on without some of the backup's data");
            of(part.group()).removeIf(copy -> copy.end().index() < part.through());
        }
        return true;
    }

    /** For a copy that ends before the cut's mark. Its tail may never have committed, unless it is of the mark's own term. */
    private static boolean endsApart(LogCopy copy, Backup backup, Manifest.Part part) {
        LogPosition mark = part.mark().position();
        LogPosition last = copy.end().term() == mark.term()
                ? copy.end()
                : copy.pedigree().committed().position();
        return copy.end().index() < mark.index()
                && backup.differs(
                        part,
                        copy.fingerprints(),
                        new LogPosition(Math.min(last.index(), part.through()), last.term()));
    }

    /** If only the roster's servers were emptied, the others halt it, and their own logs are sound. */
    private boolean begunAfresh(Manifest cut) {
        return of(ClusterMap.ROSTER).stream()
                        .map(LogCopy::pedigree)
                        .anyMatch(roster -> roster.foundedApartFrom(cut.founding()) && !roster.halted())
                && cut.parts().stream()
                        .noneMatch(part -> of(part.group()).stream()
                                .anyMatch(copy -> copy.pedigree().relationTo(part.mark()) == Relation.CONTAINS));
    }

    /**
     * Gives each group's log. Throws if a group's copies have forked.
     *
     * @param preferred servers whose side of a fork is taken
     */
    Map<Integer, LogCopy> choose(Collection<String> preferred) {
        Map<Integer, LogCopy> chosen = new TreeMap<>();
        List<String> forks = new ArrayList<>();
        copies.forEach((group, all) -> {
            if (complete(all).isEmpty()) {
                List<LogCopy> side = all.stream()
                        .filter(copy -> preferred.contains(copy.server()))
                        .toList();
                if (!complete(side).isEmpty()) {
                    drop(
                            group,
                            copy -> side.stream().anyMatch(own -> apart(copy, own)),
                            "which has forked from " + servers(side));
                }
            }
            // As an election would. Entries not known to have committed may have been acknowledged by a lost leader.
            complete(all)
                    .forEach(copy -> chosen.merge(group, copy, (a, b) -> b.end().after(a.end()) ? b : a));
            if (!all.isEmpty() && !chosen.containsKey(group)) {
                forks.add("group " + group + " has one history on " + String.join(" and another on ", sides(all)));
            }
        });
        if (!forks.isEmpty()) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    String.join("; ", forks) + ". Each may have acknowledged what the other lacks. Choose a side with"
                            + " --salvage --prefer SERVER. Nothing has changed");
        }
        return chosen;
    }

    private List<LogCopy> complete(List<LogCopy> all) {
        // A third copy may be comparable with neither of two rivals, but it cannot have the entries of both.
        if (all.stream().anyMatch(copy -> all.stream().anyMatch(other -> rivals.are(copy, other)))) {
            return List.of();
        }
        return all.stream()
                .filter(copy -> all.stream().noneMatch(other -> misses(copy, other)))
                .toList();
    }

    /**
     * Whether that copy lacks a commit of the other. In a sound group, tails that differ never committed. A halt, a trusted disk or a
     * second founding shows that the group may not have been sound, and a member forgets in a restart how much had committed.
     */
    private boolean misses(LogCopy copy, LogCopy other) {
        Pedigree own = copy.pedigree();
        Pedigree theirs = other.pedigree();
        boolean sound = own.halted() == theirs.halted()
                && own.history().trustedTerm() == theirs.history().trustedTerm()
                && !own.foundedApartFrom(theirs.last().founding())
                && !failedOverApart(copy, other);
        return rivals.are(copy, other)
                || own.relationTo(sound ? theirs.committed() : theirs.last()).lacks();
    }

    /** Only a failover leaves a group with two voters. */
    private static boolean failedOverApart(LogCopy one, LogCopy other) {
        return one.voters().size() == Sites.MEMBERS_AT_EACH
                && other.voters().size() == Sites.MEMBERS_AT_EACH
                && Collections.disjoint(one.voters(), other.voters());
    }

    /** A copy that ends before the fork is on no side. */
    private List<String> sides(List<LogCopy> all) {
        List<LogCopy> forked = all.stream()
                .filter(copy -> all.stream().anyMatch(other -> apart(copy, other)))
                .toList();
        return forked.stream()
                .map(copy ->
                        forked.stream().filter(other -> !apart(copy, other)).toList())
                .map(side -> servers(side)
                        + (side.stream().anyMatch(copy -> copy.pedigree().halted())
                                ? " (halted, since it went back)"
                                : ""))
                .distinct()
                .toList();
    }

    private boolean apart(LogCopy one, LogCopy other) {
        return misses(one, other) && misses(other, one);
    }

    private void drop(int group, Predicate<LogCopy> which, String why) {
        List<LogCopy> gone = of(group).stream().filter(which).toList();
        if (of(group).removeAll(gone)) {
            forsaken.addAll(gone);
            dropped.add(new Dropped(group, "on " + servers(gone) + ", " + why));
        }
    }

    private static String servers(List<LogCopy> some) {
        return some.stream().map(LogCopy::server).collect(Collectors.joining(", "));
    }

    /** The copies of histories that are given up. */
    List<LogCopy> forsaken() {
        return List.copyOf(forsaken);
    }

    List<Dropped> dropped() {
        return List.copyOf(dropped);
    }
}
