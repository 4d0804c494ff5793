package dev.hopmail.core.backup;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.BackupAnswer;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.group.EntryHeader;
import dev.hopmail.core.log.DigestTrail;
import dev.hopmail.core.log.Digests;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.Pedigree;
import dev.hopmail.core.log.Storage;
import dev.hopmail.core.node.Invariant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies one member's snapshot of a group, and then the committed entries after it, from whichever member serves. It has
 * one call under way at most. Members keep their logs for it only while their disks allow, and it is <b>lost</b> if what it
 * needs next has gone.
 */
final class LogCopy {
    /** How a copy keeps time with its cuts. */
    enum Mode {
        /** Its member keeps a snapshot until a cut has been taken. It then copies at the pace, and no further than the cut. */
        CUT_FIRST,
        /** It copies at the pace, and then follows the log. */
        PACED,
        /** The same at full speed. */
        UNPACED
    }

    private static final long PIN_AGAIN_NANOS = 1_000_000_000;
    private static final long KEEP_AGAIN_NANOS = 2_000_000_000L;
    // A snapshot that is being written would leave the least to copy, but a hung disk never finishes it.
    private static final long SNAPSHOT_WAIT_NANOS = 10_000_000_000L;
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
    private final Mode mode;
    private final DataFile snapshot;
    private final DataFile log;
    private final String stem;
    private @Nullable DataFile trail;

    private LogPosition base = LogPosition.START;
    private LogPosition last = LogPosition.START;
    private long lastDigest;
    private long lastMicros;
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
    private long wantedAt;
    private long advancedAt;
    private long switchedAt;
    /** Rises to void the step that is under way. */
    private int run;

    /** The size of its reads. */
    private int steps = 1;
    /** How long the pace held back its last read. */
    private long pacedNanos = Long.MAX_VALUE;

    /** What it does once a cut wants more of it, if it does nothing until then. */
    private @Nullable Runnable parked;

    private boolean begun;
    private boolean polling;
    private boolean lost;

    LogCopy(Session session, Archive archive, Source source, Pace pace, ClusterMap.Group group, Mode mode) {
        this.session = session;
        this.archive = archive;
        this.source = source;
        this.pace = pace;
        this.group = group;
        this.mode = mode;
        stem = archive.newStem(group);
        snapshot = archive.create(stem + ".snapshot");
        log = archive.create(stem + ".log");
        advancedAt = session.env.nanos();
        session.after(PIN_AGAIN_NANOS, this::pinWhileSlow);
        if (mode == Mode.CUT_FIRST) {
            describe();
        } else {
            whenItsTurn(this::describe);
        }
    }

    /** One read on a thin line may outlast its member's patience, and a cut may outlast many snapshots. */
    private void pinWhileSlow() {
        if (lost) {
            return;
        }
        long now = session.env.nanos();
        boolean awaited = last.index() < wanted && (mode == Mode.CUT_FIRST || now - wantedAt > PIN_AGAIN_NANOS);
        if (awaited || now - source.arrivingAt() < PIN_AGAIN_NANOS) {
            pin();
        }
        session.after(PIN_AGAIN_NANOS, this::pinWhileSlow);
    }

    /** Before level 7 it is refused, and the member only puts its snapshots off for a while. */
    private void pin() {
        BackupRequest request = new BackupRequest.PinLog(last.index(), wanted);
        session.when(session.client.callMember(source.server(), group.id(), request), _ -> {}, _ -> {});
    }

    /** Whether it can serve another cut. */
    boolean follows() {
        return mode != Mode.CUT_FIRST;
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
            } else if (mode == Mode.CUT_FIRST) {
                keep(source.server(), session.env.nanos());
            } else {
                base = extent.snapshot();
                last = base;
                begin(source.server());
            }
        });
    }

    private void keep(String member, long since) {
        ask(member, new BackupRequest.KeepLog(), this::describe, answer -> {
            advancedAt = session.env.nanos();
            if (answer instanceof BackupAnswer.Extent extent) {
                base = extent.snapshot();
                last = base;
                ready = true;
                parked = () -> begin(member);
                keepUntilBegun(member);
            } else if (advancedAt - since < SNAPSHOT_WAIT_NANOS) {
                later(HURRIED_POLL_NANOS, () -> keep(member, since));
            } else {
                source.fail(member);
                describe();
            }
        });
    }

    private void keepUntilBegun(String member) {
        later(KEEP_AGAIN_NANOS, () -> {
            if (!begun) {
                session.when(
                        session.client.callMember(member, group.id(), new BackupRequest.KeepLog()), _ -> {}, _ -> {});
                keepUntilBegun(member);
            }
        });
    }

    private void begin(String member) {
        begun = true;
        if (base.index() == 0) {
            readLog();
        } else {
            readSnapshot(member, 0);
        }
    }

    private void readSnapshot(String member, long position) {
        ask(member, new BackupRequest.ReadSnapshot(base.index(), position, steps), this::lose, answer -> {
            if (answer instanceof BackupAnswer.Chunks piece) {
                advancedAt = session.env.nanos();
                save(piece.trail());
                later(
                        delayAfter(snapshot.append(piece.chunks())),
                        piece.next() == Storage.Piece.END ? this::readLog : () -> readSnapshot(member, piece.next()));
            } else {
                lose();
            }
        });
    }

    private void save(DigestTrail ofSnapshot) {
        if (ofSnapshot.through() > 0) {
            lastDigest = ofSnapshot.digestAt(base.index());
            trail = archive.create(stem + ".trail");
            var _ = trail.append(List.of(DigestTrail.STORED.encode(ofSnapshot)));
        }
    }

    private void readLog() {
        polling = false;
        String member = source.server();
        ask(member, new BackupRequest.ReadLog(last, steps), this::readLog, answer -> {
            if (answer instanceof BackupAnswer.Entries entries && !Digests.differ(entries.digestBefore(), lastDigest)) {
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
        lastDigest = read.digest();
        read.entries().reversed().stream()
                .filter(entry -> entry.length > 0)
                .findFirst()
                .ifPresent(entry -> lastMicros = EntryHeader.read(new In(entry)).micros());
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
        boolean follows = follows();
        if (!follows && last.index() >= wanted) {
            pause();
            parked = this::readLog;
            return;
        } else if (follows && (lag <= count || outrun)) {
            ready = true;
            pace.leave(this);
        }
        if (bytes > 0 || last.index() >= wanted) {
            advancedAt = now;
            switchedAt = now;
        }
        if (last.index() < extent.commitIndex()) {
            long pacedBytes = !follows ? bytes : (ready || gain == 0) ? 0 : bytes * gain / count;
            later(pacedBytes == 0 ? 0 : delayAfter(pacedBytes), this::readLog);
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
        pacedNanos = mode != Mode.UNPACED ? pace.nanosAfter(bytes, session.env.nanos()) : 0;
        return pacedNanos;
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
        boolean tooSlow = outrun || mode == Mode.UNPACED || (mode == Mode.CUT_FIRST && tookNanos > pacedNanos);
        steps = Math.clamp(
                tooSlow && tookNanos < QUICK_READ_NANOS ? 2L * steps : steps / 2L, 1, BackupRequest.MOST_STEPS);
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
        parked = null;
        lost = true;
    }

    boolean lost() {
        return lost;
    }

    boolean ready() {
        return !lost && ready;
    }

    /** Whether it has its snapshot, and is no longer working through old log. */
    boolean copied() {
        return ready() && (mode != Mode.CUT_FIRST || (begun && parked != null));
    }

    long lastIndex() {
        return last.index();
    }

    /** When it last copied something, or had nothing to copy. */
    long advancedAt() {
        return parked == null ? advancedAt + Math.max(0, source.arrivingAt() - advancedAt) : session.env.nanos();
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
        wantedAt = session.env.nanos();
        if (mode == Mode.CUT_FIRST) {
            pin();
        }
        switchedAt = session.env.nanos();
        Runnable step = parked;
        if (step != null) {
            parked = null;
            whenItsTurn(step);
        } else if (polling) {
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

    /** It is lost if its files are no longer in the folder as it wrote them. */
    void checkFiles() {
        if (!snapshot.inPlace() || !log.inPlace() || (trail != null && !trail.inPlace())) {
            lose();
        }
    }

    /** When the last entry that it has copied was written, by its leader's clock. */
    long lastMicros() {
        return lastMicros;
    }

    /** Makes all that it has durable. */
    Manifest.Part part(long through, Pedigree.Mark mark) {
        Invariant.check(!lost, "no cut names a copy that is lost");
        Invariant.atMost("a cut's snapshot has nothing from after the cut", base.index(), through);
        Invariant.atMost("a cut's log has been copied through its end", through, last.index());
        // A cluster that gives no mark may yet go back to a release that could not read a time.
        return new Manifest.Part(
                group.id(),
                group.kind(),
                base.index(),
                snapshot.sync(),
                log.sync(),
                through,
                mark,
                mark.known() ? lastMicros : 0,
                trail == null || !mark.known() ? null : trail.sync());
    }

    void close() {
        lose();
        archive.close(snapshot);
        archive.close(log);
        if (trail != null) {
            archive.close(trail);
        }
    }
}
