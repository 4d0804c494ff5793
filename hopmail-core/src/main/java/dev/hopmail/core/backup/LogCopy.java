package dev.hopmail.core.backup;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.BackupAnswer;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.Storage;
import java.util.function.Consumer;

/**
 * Copies one member's snapshot of a group, and then the committed entries after it, from whichever member serves. It has
 * one call under way at most. Members keep their logs for it only while their disks allow, and it is <b>lost</b> if what it
 * needs next has gone.
 */
final class LogCopy {
    private static final long UNKNOWN = -1;
    private static final long POLL_NANOS = 200_000_000;
    private static final long HURRIED_POLL_NANOS = 20_000_000;
    // Several heartbeats, by which a follower would have heard of a commit.
    private static final long LAG_NANOS = 1_000_000_000;
    private static final long LEAST_OVERGROWN_BYTES = 64 << 20;
    private static final long QUICK_READ_NANOS = 400_000_000;
    private static final long TREND_NANOS = 2_000_000_000L;

    private final Session session;
    private final Archive archive;
    private final Source source;
    private final Pace pace;
    private final ClusterMap.Group group;
    private final boolean paced;
    private final DataFile snapshot;
    private final DataFile log;

    private LogPosition base = LogPosition.START;
    private LogPosition last = LogPosition.START;
    private long newestSnapshot;
    /** How many entries it was behind after its last read. Only what a read gains on that is paced. */
    private long lag = UNKNOWN;

    private long earlierLag;
    private long earlierLagAt;
    /** The log has grown faster than it was copied. */
    private boolean outrun;
    /** It has caught up or been outrun, so a cut gains nothing by waiting for it. */
    private boolean ready;

    private long wanted;
    private long advancedAt;
    private long switchedAt;
    /** Rises to void the step that is under way. */
    private int run;

    /** The size of its reads. */
    private int steps = 1;

    private boolean polling;
    private boolean lost;

    LogCopy(Session session, Archive archive, Source source, Pace pace, ClusterMap.Group group, boolean paced) {
        this.session = session;
        this.archive = archive;
        this.source = source;
        this.pace = pace;
        this.group = group;
        this.paced = paced;
        String stem = archive.newStem(group);
        snapshot = archive.create(stem + ".snapshot");
        log = archive.create(stem + ".log");
        whenItsTurn(this::describe);
    }

    private void whenItsTurn(Runnable step) {
        advancedAt = session.env.nanos();
        if (pace.enter(this)) {
            step.run();
        } else {
            later(HURRIED_POLL_NANOS, () -> whenItsTurn(step));
        }
    }

    private void describe() {
        int asked = run;
        source.choose(extent -> {
            if (run != asked) {
                return;
            }
            if (extent == null) {
                describe();
                return;
            }
            base = extent.snapshot();
            last = base;
            if (base.index() == 0) {
                readLog();
            } else {
                readSnapshot(source.server(), 0);
            }
        });
    }

    private void readSnapshot(String member, long position) {
        ask(member, new BackupRequest.ReadSnapshot(base.index(), position, steps), this::lose, answer -> {
            if (answer instanceof BackupAnswer.Chunks piece) {
                advancedAt = session.env.nanos();
                later(
                        delayAfter(snapshot.append(piece.chunks())),
                        piece.next() == Storage.Piece.END ? this::readLog : () -> readSnapshot(member, piece.next()));
            } else {
                lose();
            }
        });
    }

    private void readLog() {
        polling = false;
        String member = source.server();
        ask(member, new BackupRequest.ReadLog(last, steps), this::readLog, answer -> {
            if (answer instanceof BackupAnswer.Entries entries) {
                take(member, entries);
            } else {
                lose();
            }
        });
    }

    private void take(String member, BackupAnswer.Entries read) {
        long now = session.env.nanos();
        BackupAnswer.Extent extent = read.extent();
        int bytes = log.append(read.entries());
        last = read.last();
        newestSnapshot = extent.snapshot().index();
        int count = read.entries().size();
        long lagBefore = lag;
        lag = Math.max(0, extent.commitIndex() - last.index());
        long gain = lagBefore == UNKNOWN ? count : Math.clamp(lagBefore - lag, 0, count);
        if (lagBefore == UNKNOWN || now - earlierLagAt >= TREND_NANOS) {
            outrun |= lagBefore != UNKNOWN && lag > earlierLag;
            earlierLag = lag;
            earlierLagAt = now;
        }
        // A busy log always has a few more entries than the last read could give.
        outrun &= lag > count;
        if (lag <= count || outrun) {
            ready = true;
            pace.leave(this);
        }
        if (bytes > 0 || last.index() >= wanted) {
            advancedAt = now;
            switchedAt = now;
        }
        if (last.index() < extent.commitIndex()) {
            later(ready || gain == 0 ? 0 : delayAfter(bytes * gain / count), this::readLog);
            return;
        }
        if (now - switchedAt > LAG_NANOS) {
            switchedAt = now;
            source.fail(member);
        } else if (extent.leading()) {
            source.spare(member);
        }
        polling = true;
        later(last.index() < wanted ? HURRIED_POLL_NANOS : POLL_NANOS, this::readLog);
    }

    private long delayAfter(long bytes) {
        return paced ? pace.nanosAfter(bytes, session.env.nanos()) : 0;
    }

    private void ask(String member, BackupRequest request, Runnable failed, Consumer<Answer> answered) {
        int asked = run;
        long askedAt = session.env.nanos();
        source.ask(
                member,
                request,
                answer -> {
                    if (run == asked) {
                        resize(session.env.nanos() - askedAt);
                        answered.accept(answer);
                    }
                },
                () -> {
                    if (run == asked) {
                        failed.run();
                    }
                });
    }

    /** One small read in each round trip to a busy or distant member can be slower than its log. */
    private void resize(long tookNanos) {
        steps = Math.clamp(
                (outrun || !paced) && tookNanos < QUICK_READ_NANOS ? 2L * steps : steps / 2L,
                1,
                BackupRequest.MOST_STEPS);
    }

    private void later(long nanos, Runnable step) {
        int planned = run;
        session.after(nanos, () -> {
            if (run == planned) {
                step.run();
            }
        });
    }

    void lose() {
        pause();
        lost = true;
    }

    boolean lost() {
        return lost;
    }

    boolean ready() {
        return !lost && ready;
    }

    long lastIndex() {
        return last.index();
    }

    /** When it last copied something, or had nothing to copy. */
    long advancedAt() {
        return advancedAt;
    }

    long bytes() {
        return snapshot.bytes() + log.bytes();
    }

    /** Whether a fresh copy would be much smaller, and so quicker to restore. */
    boolean overgrown() {
        return newestSnapshot > base.index() && log.bytes() > Math.max(LEAST_OVERGROWN_BYTES, 2 * snapshot.bytes());
    }

    /** That entry has committed, and a cut waits for it. */
    void hurryTo(long index) {
        wanted = index;
        switchedAt = session.env.nanos();
        if (polling) {
            run++;
            readLog();
        }
    }

    /** Only once it is ready, unless it is for good. */
    void pause() {
        run++;
        polling = false;
        pace.leave(this);
    }

    void resume() {
        lag = UNKNOWN;
        ready = false;
        outrun = false;
        whenItsTurn(this::readLog);
    }

    /** Makes all that it has durable. */
    Manifest.Part part(long through) {
        return new Manifest.Part(group.id(), group.kind(), base.index(), snapshot.sync(), log.sync(), through);
    }

    void close() {
        lose();
        archive.close(snapshot);
        archive.close(log);
    }
}
