package dev.hopmail.core.restore;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.BackupAnswer;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.group.GroupState;
import dev.hopmail.core.log.Fingerprints;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.Pedigree;
import dev.hopmail.core.log.Storage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The logs that running servers have left, for a salvage. Their members are frozen from now until the connection ends or
 * the new era begins, or else groups that still serve would acknowledge mail that is not salvaged.
 */
public final class ServerLogs {
    private final Connection connection;
    private final Map<String, ClusterMap> maps = new TreeMap<>();
    private final List<Log> logs = new ArrayList<>();

    private record Asked(ClusterMap.Server server, int group, CompletableFuture<Answer> answer) {}

    /** Freezes every member of the site's era that answers. */
    public ServerLogs(Connection connection, Site site) {
        this.connection = connection;
        site.heard().forEach(server -> maps.put(server.name(), site.mapOf(server)));
        ClusterMap map = maps.values().stream().max(Site.OLDEST_FIRST).orElse(site.map());
        List<Asked> asked = new ArrayList<>();
        for (ClusterMap.Server server : site.heard()) {
            ClusterMap own = site.mapOf(server);
            for (ClusterMap.Group group : own.groups()) {
                if (own.era() == map.era() && group.runsOn(server.name())) {
                    asked.add(new Asked(
                            server, group.id(), connection.call(server, group.id(), new BackupRequest.Freeze())));
                }
            }
        }
        for (Asked each : asked) {
            try {
                logs.add(new Log(each.server(), each.group(), (BackupAnswer.Frozen) connection.await(each.answer())));
            } catch (HopmailException e) {
                throw new HopmailException(
                        e.problem(),
                        "cannot read group " + each.group() + " on "
                                + each.server().name() + ": " + e.getMessage()
                                + ". Nothing has changed. Try again, or stop that server to go on without it");
            }
        }
    }

    /** As {@link Remains#salvaged}. */
    public Remains remains(@Nullable Backup backup, String... preferred) {
        return Remains.salvaged(logs, maps, backup, preferred);
    }

    /** Throws if any member may have served since it was frozen. */
    public void requireStillFrozen() {
        List<CompletableFuture<Answer>> answers = logs.stream()
                .map(log -> connection.call(log.at, log.group, new BackupRequest.Freeze()))
                .toList();
        for (int i = 0; i < logs.size(); i++) {
            logs.get(i).unchanged(connection.await(answers.get(i)));
        }
    }

    private final class Log implements LogCopy {
        final ClusterMap.Server at;
        final int group;
        private final BackupAnswer.Frozen frozen;
        /** Spares a call for each other copy. */
        private final Map<LogPosition, Long> digests = new HashMap<>();

        Log(ClusterMap.Server at, int group, BackupAnswer.Frozen frozen) {
            this.at = at;
            this.group = group;
            this.frozen = frozen;
        }

        @Override
        public int group() {
            return group;
        }

        @Override
        public String server() {
            return at.name();
        }

        @Override
        public LogPosition end() {
            return frozen.end();
        }

        @Override
        public Pedigree pedigree() {
            return frozen.pedigree();
        }

        @Override
        public Fingerprints fingerprints() {
            // A member that sends no pedigree is below level 7, and could not read the request.
            return pedigree().last().known() ? this::digestAt : Fingerprints.NONE;
        }

        private long digestAt(LogPosition entry) {
            return digests.computeIfAbsent(
                    entry, _ -> ((BackupAnswer.Digest) ask(new BackupRequest.ReadDigest(entry))).value());
        }

        @Override
        public List<String> voters() {
            return frozen.voters();
        }

        @Override
        public boolean whole() {
            return frozen.whole();
        }

        BackupAnswer.Frozen unchanged(Answer answer) {
            if (answer instanceof BackupAnswer.Frozen now && now.freeze() == frozen.freeze()) {
                return now;
            }
            throw new HopmailException(
                    Problem.CONFLICT,
                    at.name()
                            + " has gone on since its logs were listed. Nothing has changed, so run the salvage again");
        }

        /** An idle member takes a snapshot, after which the entries that it covers may vanish. */
        @Override
        public void replayInto(GroupState state) {
            LogPosition tried = null;
            while (true) {
                LogPosition snapshot =
                        unchanged(ask(new BackupRequest.Freeze())).snapshot();
                if (snapshot.equals(tried)) {
                    throw new HopmailException(Problem.CONFLICT, at.name() + " cannot read its log of group " + group);
                } else if (readSnapshot(snapshot.index(), state) && readEntries(snapshot, state)) {
                    return;
                }
                tried = snapshot;
                state.clear();
            }
        }

        private boolean readSnapshot(long index, GroupState state) {
            for (long position = 0; index > 0 && position != Storage.Piece.END; ) {
                if (!(ask(new BackupRequest.ReadSnapshot(index, position, 1)) instanceof BackupAnswer.Chunks piece)) {
                    return false;
                }
                piece.chunks().forEach(state::restore);
                position = piece.next();
            }
            return true;
        }

        private boolean readEntries(LogPosition snapshot, GroupState state) {
            for (LogPosition last = snapshot; last.index() < frozen.end().index(); ) {
                if (!(ask(new BackupRequest.ReadLog(last, 1)) instanceof BackupAnswer.Entries read)
                        || read.entries().isEmpty()) {
                    return false;
                }
                read.entries().stream()
                        .filter(entry -> entry.length > 0)
                        .forEach(entry -> state.apply(Slice.of(entry)));
                last = read.last();
            }
            return true;
        }

        private Answer ask(BackupRequest request) {
            return connection.await(connection.call(at, group, request));
        }
    }
}
