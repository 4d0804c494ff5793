package dev.hopmail.core.log;

import dev.hopmail.core.log.ClockNotes.Offset;
import dev.hopmail.core.log.LogFrame.Clock;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a member count as rebooted if its machine may have been resumed from a snapshot of its memory. Such a machine's
 * monotonic clock has either gone back with it, which its peers' clocks show, or has jumped to the present. A long pause looks
 * the same, and costs only the wait to be verified again.
 *
 * <p>A note is a lower bound of a peer's clock, which a late frame only lowers. So no delay can make a peer's note of this clock
 * too high, and its bound is tight. A note of its own may be too low by any delay.
 */
final class LostTime {
    private static final Logger LOG = LoggerFactory.getLogger(LostTime.class);

    private static final long MOST_LOST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MOST_LOST_BY_OWN_NOTE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long MOST_STILL_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long SAVE_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long MOST_FALL_NANOS = TimeUnit.SECONDS.toNanos(1);
    // Several times what two sound machines drift apart.
    private static final int DRIFT_DIVISOR = 1_000;
    private static final int FALL_DIVISOR = 8;

    private final Replica replica;
    private final Map<String, Offset> offsets = new TreeMap<>();
    private final Set<String> doubted = new HashSet<>();
    private long clock;
    private long ranAt;
    private long savedAt;

    LostTime(Replica replica) {
        this.replica = replica;
        ClockNotes kept = replica.storage.clockNotes();
        clock = kept == null ? replica.boot : kept.clock();
        if (kept != null) {
            kept.peers().forEach(offset -> offsets.put(offset.member(), offset));
        }
        ranAt = replica.env.nanos();
        savedAt = ranAt;
    }

    void tick() {
        long now = replica.env.nanos();
        checkStandstill(now);
        if (now - savedAt >= SAVE_NANOS) {
            savedAt = now;
            offsets.keySet().retainAll(replica.log.roll().electors());
            save();
        }
    }

    Clock shownTo(String member) {
        long now = replica.env.nanos();
        Offset known = offsets.get(member);
        return known == null
                ? new Clock(replica.term(), clock, now, 0, 0)
                : new Clock(replica.term(), clock, now, known.clock(), now + known.aheadNanos() - drift(known, now));
    }

    /** Either of the two may be the only one that has noted the other's clock, so both notes are judged. */
    void heard(String member, Clock shown) {
        long now = replica.env.nanos();
        checkStandstill(now);
        doubted.remove(member);
        long ahead = shown.nanos() - now;
        Offset known = offsets.get(member);
        boolean sameClock = known != null && known.clock() == shown.clock();
        long byOwnNote = known != null && sameClock ? ahead - known.aheadNanos() - drift(known, now) : 0;
        long byTheirNote = shown.yourClock() == clock ? shown.yourNanos() - now : 0;
        if (byTheirNote > MOST_LOST_NANOS || byOwnNote > MOST_LOST_BY_OWN_NOTE_NANOS) {
            countAsRebooted("has lost " + TimeUnit.NANOSECONDS.toMillis(Math.max(byOwnNote, byTheirNote))
                    + " ms against " + member);
        } else if (known != null && drift(known, now) > MOST_LOST_NANOS && mayElectWithOneSoundDisk()) {
            if (inTouchWithMajority(now)) {
                // The old note stays, so the doubt lasts until there is a leader, also across a restart.
                doubted.add(member);
                return;
            }
            countAsRebooted("has not heard " + member + " for too long to tell whether that has gone back");
        } else if (known != null && sameClock) {
            // The frame may have been delayed, so the note follows a slower clock only a little at a time. One that
            // may have gone back must still be shown what it had.
            long fall = -byOwnNote - 2 * drift(known, now) > MOST_LOST_NANOS
                    ? drift(known, now)
                    : Math.max(drift(known, now), Math.min(MOST_FALL_NANOS, (now - known.atNanos()) / FALL_DIVISOR));
            offsets.put(member, new Offset(member, shown.clock(), Math.max(ahead, known.aheadNanos() - fall), now));
            return;
        }
        offsets.put(member, new Offset(member, shown.clock(), ahead, now));
        save();
    }

    /** Whether that member may have gone back unseen, so that this one must not be elected on its word. */
    boolean doubts(String member) {
        return doubted.contains(member);
    }

    /** With two others at least. In a group of three, the one other that it needs also completes a cold quorum. */
    private boolean inTouchWithMajority(long now) {
        List<String> voters = replica.log.roll().voters();
        long others = offsets.values().stream()
                .filter(note -> voters.contains(note.member()) && drift(note, now) <= MOST_LOST_NANOS)
                .count();
        return others >= Math.max(2, voters.size() / 2);
    }

    /** Two majorities of an even number share two members. And a member that has a leader is no laggard. */
    private boolean mayElectWithOneSoundDisk() {
        return replica.log.roll().voters().size() % 2 == 1 && replica.role().leader() == null;
    }

    private static long drift(Offset known, long now) {
        return Math.abs(now - known.atNanos()) / DRIFT_DIVISOR;
    }

    private void checkStandstill(long now) {
        long still = now - ranAt;
        ranAt = now;
        if (still > MOST_STILL_NANOS) {
            countAsRebooted("has stood still for " + TimeUnit.NANOSECONDS.toSeconds(still) + " s");
        }
    }

    private void countAsRebooted(String reason) {
        LOG.warn("{} {}, so its vote counts again only once its group has verified it", replica.self, reason);
        // First, or a restart of the process would verify it again.
        replica.resumption.dropEvidence();
        replica.lineage.supersede();
        clock = replica.boot;
        offsets.clear();
        doubted.clear();
        save();
    }

    private void save() {

        replica.storage.leaveClockNotes(new ClockNotes(clock, List.copyOf(offsets.values())));
    }
}
