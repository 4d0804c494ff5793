package dev.hopmail.core.group;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.BackupAnswer;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.log.DigestTrail;
import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.log.Storage;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Release;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A member's part in backups. One that is slow costs it a bounded amount of disk, and one that is dead nothing. */
final class BackupDesk {
    private static final byte[] ROLL = {};

    private final GroupContext<?> context;
    private final ReplicatedLog log;
    private final GroupState state;
    private final CutNumber cut;
    private final Freeze freeze;
    private final Map<Link, Long> lastReads = new HashMap<>();
    /** When a backup last needed what no other member could give it, or null. */
    @Nullable
    Long neededAt;

    BackupDesk(GroupContext<?> context, ReplicatedLog log, GroupState state, CutNumber cut, Freeze freeze) {
        this.freeze = freeze;
        this.context = context;
        this.log = log;
        this.state = state;
        this.cut = cut;
    }

    boolean canAnswer(BackupRequest request) {
        return request instanceof BackupRequest.RaiseCut
                ? context.leading()
                : !(request instanceof BackupRequest.NoteCut);
    }

    void answer(Link link, long id, BackupRequest request) {
        Consumer<Answer> reply = answer -> link.send(CallFrame.Return.of(id, answer));
        int level = context.env().levels().current();
        if (link.peerRelease().newest() < level) {
            // Other clients may be a level behind, but a backup reads the log's own entries.
            String why = Levels.tooOld(
                    "this backup",
                    link.peerRelease(),
                    level,
                    Release.firstOf(level).name());
            reply.accept(new ServerAnswer.Refused(Problem.CONFLICT, why));
            return;
        }
        if (request instanceof BackupRequest.KeepLog
                || request instanceof BackupRequest.PinLog
                || request instanceof BackupRequest.ReadSnapshot) {
            neededAt = context.env().nanos();
        }
        switch (request) {
            case BackupRequest.RaiseCut(long atLeast) -> {
                cut.raise(atLeast);
                context.afterCommit(() -> reply.accept(new BackupAnswer.Raised(
                        state.cut(),
                        log.appliedIndex(),
                        log.founding(),
                        log.committed().pedigree())));
            }
            case BackupRequest.Freeze _ -> reply.accept(freeze.hold(link));
            case BackupRequest.NoteCut _ -> throw new IllegalArgumentException("that is for the roster's service");
            case BackupRequest.DescribeLog _ -> reply.accept(extent());
            case BackupRequest.ReadDigest(LogPosition entry) ->
                reply.accept(new BackupAnswer.Digest(log.committed().digestAt(entry)));
            case BackupRequest.KeepLog _ -> {
                LogPosition offered = log.committed().keep();
                reply.accept(offered == null ? new BackupAnswer.Gone() : extent(offered));
            }
            case BackupRequest.PinLog(long from, long through) -> {
                log.committed().pin(from, through);
                reply.accept(extent());
            }
            case BackupRequest.ReadSnapshot(long index, long position, int steps) -> {
                if (isNew(link, id)) {
                    log.committed().readSnapshot(index, position, bounded(steps), piece -> reply.accept(chunks(piece)));
                }
            }
            case BackupRequest.ReadLog(LogPosition after, int steps) -> {
                if (isNew(link, id)) {
                    log.committed()
                            .readAfter(
                                    after,
                                    freeze.readableThrough(link),
                                    bounded(steps),
                                    found -> reply.accept(
                                            found == null ? new BackupAnswer.Gone() : entries(after, found)));
                }
            }
        }
    }

    private static int bounded(int steps) {
        return Math.clamp(steps, 1, BackupRequest.MOST_STEPS);
    }

    /** A client asks after a slow call again, with its id negated. A second large answer would only slow the first. */
    private boolean isNew(Link link, long id) {
        return !Long.valueOf(Math.abs(id)).equals(lastReads.put(link, Math.abs(id)));
    }

    private Answer chunks(Storage.Piece piece) {
        return piece.next() == Storage.Piece.GONE
                ? new BackupAnswer.Gone()
                : new BackupAnswer.Chunks(
                        piece.chunks(),
                        piece.next(),
                        piece.next() == Storage.Piece.END ? log.committed().trail() : DigestTrail.NONE);
    }

    private Answer entries(LogPosition after, List<LogEntry> found) {
        LogPosition last = found.isEmpty()
                ? after
                : new LogPosition(after.index() + found.size(), found.getLast().term());
        return new BackupAnswer.Entries(
                found.stream()
                        .map(entry -> entry.roll() ? ROLL : entry.data().toBytes())
                        .toList(),
                last,
                extent(),
                log.committed().digestAt(after),
                log.committed().digestAt(last));
    }

    private BackupAnswer.Extent extent() {
        return extent(log.committed().snapshot());
    }

    private BackupAnswer.Extent extent(LogPosition snapshot) {
        return new BackupAnswer.Extent(snapshot, log.committed().commitIndex(), log.elected());
    }

    void closed(Link link) {
        lastReads.remove(link);
    }
}
