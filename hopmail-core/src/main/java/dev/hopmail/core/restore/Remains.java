package dev.hopmail.core.restore;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.Manifest;
import dev.hopmail.core.backup.Offline;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Restore;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.group.GroupState;
import dev.hopmail.core.home.Home;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.Pedigree;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.SpillDisk;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a restore starts from: for each group, its newest log or its part of a backup. */
public final class Remains {
    private final Restore.Source source;
    private final @Nullable Backup backup;
    private final Map<Integer, Manifest.Part> parts = new TreeMap<>();
    private final Map<Integer, LogCopy> logs;
    private final List<LogChoice.Dropped> dropped;
    private final List<LogCopy> copies;
    private final List<LogCopy> forsaken;
    /** The newest that the servers of those copies had. */
    private final @Nullable ClusterMap seen;
    /** Whether that may be of a roster that is given up, so that its version says nothing. */
    private final boolean seenOnOtherSide;

    private SpillDisk disk = SpillDisk.NONE;
    private @Nullable GroupState replayed;
    private int format;

    private Remains(
            Restore.Source source,
            @Nullable Backup backup,
            Collection<? extends LogCopy> copies,
            Map<String, ClusterMap> maps,
            List<String> preferred) {
        ClusterMap seen = maps.values().stream().max(Site.OLDEST_FIRST).orElse(null);
        this.source = source;
        this.backup = backup;
        this.copies = List.copyOf(copies);
        requireCopiesOn(preferred);
        LogChoice choice = new LogChoice(copies);
        this.seen = backup == null || seen == null || choice.keepThoseAfter(backup, seen.era()) ? seen : null;
        logs = choice.choose(preferred);
        dropped = choice.dropped();
        forsaken = choice.forsaken();
        seenOnOtherSide = seen != null
                && forsaken.stream()
                        .filter(copy -> copy.group() == ClusterMap.ROSTER)
                        .map(copy -> maps.getOrDefault(copy.server(), seen))
                        .anyMatch(theirs -> rosterForked() || Site.OLDEST_FIRST.compare(theirs, seen) >= 0);
        if (backup != null) {
            backup.manifest().parts().forEach(part -> parts.put(part.group(), part));
            parts.keySet().removeAll(logs.keySet());
        }
    }

    private void requireCopiesOn(List<String> servers) {
        List<String> present =
                copies.stream().map(LogCopy::server).distinct().sorted().toList();
        for (String server : servers) {
            if (!present.contains(server)) {
                throw new HopmailException(
                        Problem.INVALID,
                        "--prefer names " + server + ", but the logs at hand are those of " + Names.summary(present)
                                + ". Nothing has changed");
            }
        }
    }

    /** One cut, which must have been verified. */
    public static Remains of(Backup backup) {
        return new Remains(Restore.Source.BACKUP, backup, List.of(), Map.of(), List.of());
    }

    /** Copies of folders that 0.4.0 wrote, whose logs say which entries of other groups they rest on. */
    public static Remains ofStoppedServers(Collection<? extends LogCopy> copies, Map<String, ClusterMap> maps) {
        return new Remains(Restore.Source.OLD_RELEASE, null, copies, maps, List.of());
    }

    /**
     * Whatever is left. Throws a {@link HopmailException} if no copy of some group has all that the others have committed.
     *
     * @param maps those that the servers of those copies had, by server
     * @param preferred servers whose side is taken in that case
     */
    public static Remains salvaged(
            Collection<? extends LogCopy> copies,
            Map<String, ClusterMap> maps,
            @Nullable Backup backup,
            String... preferred) {
        return new Remains(Restore.Source.SALVAGE, backup, copies, maps, List.of(preferred));
    }

    /** Sets where its replays put what does not fit the heap. */
    public Remains spillingTo(SpillDisk scratch) {
        disk = scratch;
        return this;
    }

    Restore.Source source() {
        return source;
    }

    /** 0 unless it is one cut. */
    long cut() {
        return backup != null && source == Restore.Source.BACKUP
                ? backup.manifest().cut()
                : 0;
    }

    /** The map that says which groups and hosts there are. Servers may know of more than is left of the roster. */
    ClusterMap map(@Nullable ClusterMap ofRoster) {
        if (ofRoster == null) {
            if (seen == null) {
                throw new HopmailException(Problem.CONFLICT, "there is no roster and no map to restore from");
            }
            return seen.withCode(seen.agentTypes(), 0);
        }
        return seen != null && source == Restore.Source.SALVAGE && !seenOnOtherSide && newerMapThan(ofRoster)
                ? seen.withCode(ofRoster.agentTypes(), ofRoster.bundle())
                : ofRoster;
    }

    /** Whether one of two rosters' logs has been chosen. Each has numbered its own maps. */
    boolean rosterForked() {
        return logs.containsKey(ClusterMap.ROSTER)
                && forsaken.stream().anyMatch(copy -> copy.group() == ClusterMap.ROSTER);
    }

    /** The servers that have a history which is given up. */
    Set<String> otherSide() {
        return forsaken.stream().map(LogCopy::server).collect(Collectors.toSet());
    }

    boolean newerMapThan(ClusterMap map) {
        return seen != null && Site.OLDEST_FIRST.compare(seen, map) > 0;
    }

    /** Whether the site's roster has come from this data's. */
    boolean continuedAt(Site site, long era) {
        if (backup == null) {
            LogCopy log = logs.get(ClusterMap.ROSTER);
            return log != null
                    && site.rosterContinues(era, start(log.pedigree().last().founding()));
        }
        Manifest cut = backup.manifest();
        Pedigree.Mark mark = cut.parts().getFirst().mark();
        return site.rosterContinues(cut.era(), mark.known() ? mark : start(cut.founding()));
    }

    private static Pedigree.Mark start(long founding) {
        return new Pedigree.Mark(founding, LogPosition.START, 0);
    }

    /** Those of which anything is left. */
    Set<Integer> groups() {
        Set<Integer> groups = new TreeSet<>(parts.keySet());
        groups.addAll(logs.keySet());
        return groups;
    }

    List<LogChoice.Dropped> dropped() {
        return dropped;
    }

    /** That of what is left of the group. Each era numbers its parcels anew, and may use incarnations again. */
    long eraOf(int group) {
        if (backup != null && (seen == null || parts.containsKey(group))) {
            return backup.manifest().era();
        }
        return seen == null ? 0 : seen.era();
    }

    /** A clause, if some group comes from a cut that a restore has since undone. */
    Stream<String> undone() {
        if (backup == null || seen == null || parts.isEmpty()) {
            return Stream.empty();
        }
        Manifest cut = backup.manifest();
        return seen.restores().stream()
                .filter(restore -> restore.source() == Restore.Source.BACKUP
                        && restore.fromEra() == cut.era()
                        && restore.cut() < cut.cut())
                .map(restore -> "cut " + cut.cut() + " brings back what the restore of cut " + restore.cut()
                        + " undid (see --cut)");
    }

    /** Null unless the group comes from a log. */
    @Nullable
    LogCopy log(int group) {
        return logs.get(group);
    }

    /** The servers whose copies of that group's log were found whole. */
    List<String> holders(int group) {
        return copies.stream()
                .filter(copy -> copy.group() == group && copy.end().index() > 0 && copy.whole())
                .map(LogCopy::server)
                .toList();
    }

    LogPosition end(int group) {
        LogCopy log = logs.get(group);
        return log == null ? LogPosition.START : log.end();
    }

    /** A fresh state, which is empty if nothing is left of the group. It takes as much memory and disk as a member's, so of the last one only parcels can still be read. */
    GroupState replay(ClusterMap.Kind kind, int group) {
        if (replayed != null && replayed.service() instanceof Depot depot) {
            depot.state().dropAgents();
        } else if (replayed != null && replayed.service() instanceof Home) {
            replayed.clear();
        }
        replayed = null;
        GroupState state = fresh(kind, group);
        replayed = state;
        format = Math.max(format, state.format());
        return state;
    }

    /** The level of all that has been replayed. Older data is raised to the oldest level at which this release works. */
    int level() {
        return Math.max(format, Release.CURRENT.oldest());
    }

    private GroupState fresh(ClusterMap.Kind kind, int group) {
        Manifest.Part part = parts.get(group);
        if (backup != null && part != null && part.kind() == kind) {
            return backup.replay(part, disk);
        }
        GroupState state = Offline.state(kind, group, disk);
        LogCopy log = logs.get(group);
        if (log != null) {
            log.replayInto(state);
        }
        return state;
    }
}
