package dev.hopmail.core.group;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Feature;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A group's clock that nobody can set: each member's monotonic clock plus an offset, which members learn from each other
 * and keep only in memory. It outlasts any failover. A leader that could learn it from nobody begins a new run.
 *
 * <p>If most members' wall clocks leap ahead, it leaps with them. That cannot be told from a suspension of every machine, and
 * only a late command does harm.
 */
final class SteadyClock {
    private static final long RENEWAL_NANOS = 5_000_000_000L;
    // Far more than two sound machines drift apart.
    private static final int DRIFT_DIVISOR = 100;
    private static final long BEHIND_MICROS = 1_000_000;
    // After a leap, the first member to answer may have slept too.
    private static final long PATIENCE_NANOS = 250_000_000;
    // A leader that nobody answers has left office by then.
    private static final long LONGEST_DOUBT_NANOS = 5_000_000_000L;
    // A restored group counts its terms again, and must not take up a run of its former life.
    private static final int RANDOM_BITS = 12;

    // Machines that wake together may set their clocks minutes apart.
    private static final long LEAP_KEPT_NANOS = 600_000_000_000L;

    // An older word may be of a clock that has since been mended.
    private static final long FRESH_NANOS = 500_000_000;

    /** The offset at which this clock would show a member's time with its leaps. */
    private record Claim(long offsetMicros, long nanos) {}

    private record Asking(long term, long nanos) {}

    private final Env env;
    private final boolean kept;
    private final Map<String, Asking> asked = new HashMap<>();
    private long run;
    private long offsetMicros;
    private long learntNanos;
    /** How far it may be ahead of the leader's: the round trips in which it was learnt. */
    private long doubtNanos;

    private boolean leads;
    private int settings;
    private long wallLeadMicros;
    /** When its wall clock leapt ahead of the monotonic one, for as long as the others have yet to say why. */
    private @Nullable Long leaptNanos;

    /** A further leap waits its turn, or a clock that keeps leaping would never be settled. */
    private boolean leaptAgain;

    /** Up to when the others have accounted for every leap. */
    private long vouchedNanos;

    private final Set<String> answeredSinceLeap = new HashSet<>();
    private long waitsUntilNanos;

    /** How far its wall clock has leapt ahead, without this clock following. One that was set back and mended has not. */
    private long leaptMicros;

    private long lastLeapNanos;
    private final Map<String, Claim> claims = new HashMap<>();

    /** One that is not {@code kept} never starts, and costs nothing. */
    SteadyClock(Env env, boolean kept) {
        this.kept = kept;
        this.env = env;
        wallLeadMicros = wallLeadMicros();
        vouchedNanos = env.nanos();
    }

    SteadyTime now() {
        return run == 0 ? SteadyTime.NONE : new SteadyTime(run, env.nanos() / 1_000 + offsetMicros);
    }

    /** How often it has been set. A reading from before a setting may be far behind. */
    int settings() {
        return settings;
    }

    private long wallLeadMicros() {
        return env.micros() - env.nanos() / 1_000;
    }

    /**
     * Looks for a leap of the wall clock. One that leaps has been set, or has woken from a suspension in which this clock stood
     * still. Only the other members can say which. Called at each tick too, so that drift makes no leap.
     */
    void review() {
        if (!kept) {
            return;
        }
        noticeLeap();
        long now = env.nanos();
        if (leaptNanos != null && (now - waitsUntilNanos > 0 || answeredSinceLeap.containsAll(asked.keySet()))) {
            vouchedNanos = leaptNanos;
            leaptNanos = null;
            // If this member slept, what the silent ones said before that is of no use.
            claims.keySet().retainAll(answeredSinceLeap);
            followLeaps();
            if (leaptAgain) {
                askAboutLeap(now);
            }
        }
    }

    /** Whether, as of the last {@link #review}, an entry whose last record came then may bear its time. */
    boolean settledAt(long nanos) {
        return leaptNanos == null || nanos - vouchedNanos < 0;
    }

    private void askAboutLeap(long now) {
        leaptNanos = now;
        leaptAgain = false;
        waitsUntilNanos = now + LONGEST_DOUBT_NANOS;
        answeredSinceLeap.clear();
    }

    private void noticeLeap() {
        long now = env.nanos();
        long leap = wallLeadMicros() - wallLeadMicros;
        wallLeadMicros += leap;
        if (Math.abs(leap) > BEHIND_MICROS) {
            leaptMicros += leap;
            lastLeapNanos = now;
        } else if (now - lastLeapNanos > LEAP_KEPT_NANOS) {
            leaptMicros = 0;
        }
        if (leap > BEHIND_MICROS && leaptNanos == null) {
            askAboutLeap(now);
        } else if (leap > BEHIND_MICROS) {
            leaptAgain = true;
        }
    }

    /** Takes the latest time that most of those who answer vouch for. One clock alone never counts. */
    private void followLeaps() {
        if (!leads) {
            return;
        }
        claims.values().removeIf(claim -> env.nanos() - claim.nanos > 2 * RENEWAL_NANOS);
        long[] offsets = LongStream.concat(
                        LongStream.of(offsetMicros + Math.max(0, leaptMicros)),
                        claims.keySet().stream().mapToLong(this::claimOf))
                .sorted()
                .toArray();
        long vouched = offsets[(offsets.length - 1) / 2];
        if (offsets.length > 1 && vouched - offsetMicros > BEHIND_MICROS) {
            set(vouched);
        }
    }

    /** Word of a leap that is not fresh counts for nothing, and its member is asked again at once. */
    private long claimOf(String member) {
        Claim claim = Objects.requireNonNull(claims.get(member));
        if (claim.offsetMicros - offsetMicros > BEHIND_MICROS && env.nanos() - claim.nanos > FRESH_NANOS) {
            asked.computeIfPresent(member, (_, last) -> new Asking(last.term, env.nanos() - RENEWAL_NANOS));
            return offsetMicros;
        }
        return claim.offsetMicros;
    }

    private void set(long offset) {
        leaptMicros -= Math.clamp(offset - offsetMicros, 0, Math.max(0, leaptMicros));
        offsetMicros = offset;
        settings++;
    }

    /** As its member takes office. A run starts at the wall clock's time, so that entries can give the difference. */
    void lead(long term) {
        leads = true;
        if (kept && run == 0) {
            run = (term << RANDOM_BITS) | env.random().nextInt(1 << RANDOM_BITS);
            offsetMicros = wallLeadMicros();
            noticeLeap();
            leaptMicros = 0;
        }
        shedDoubt();
        followLeaps();
    }

    private void shedDoubt() {
        long wallOffset = wallLeadMicros();
        // It may be ahead of the last leader's by its doubt, and would then end commands early. The wall clock is
        // exact, unless it has been set since the run began.
        long leastOffset = offsetMicros - Math.ceilDiv(doubtNanos, 1_000);
        offsetMicros = wallOffset >= leastOffset && wallOffset <= offsetMicros ? wallOffset : leastOffset;
        learntNanos = env.nanos();
        doubtNanos = 0;
    }

    /**
     * What to send that member ahead of a frame of the log, if anything. So its answer comes ahead of its vote, and a
     * restarted member knows the time before it can win.
     */
    GroupFrame.@Nullable AskTime question(String member, long term) {
        if (!kept) {
            return null;
        }
        Asking last = asked.get(member);
        long now = env.nanos();
        boolean due = run == 0 || (leaptNanos != null && !answeredSinceLeap.contains(member));
        if (!due && last != null && last.term == term && now - last.nanos < RENEWAL_NANOS) {
            return null;
        }
        asked.put(member, new Asking(term, now));
        return new GroupFrame.AskTime(now);
    }

    GroupFrame.Time answer(GroupFrame.AskTime question) {
        noticeLeap();
        return new GroupFrame.Time(
                question.nanos(),
                now(),
                doubtNanos,
                env.levels().has(Feature.ONE_VERDICT) ? Math.max(0, leaptMicros) : 0);
    }

    /** A follower takes the latest time that the answer allows, and notes the doubt. A leader's clock never goes back. */
    void heard(String member, GroupFrame.Time answer, boolean leads) {
        this.leads = leads;
        noticeLeap();
        long now = env.nanos();
        if (leaptNanos != null && answer.askedNanos() - leaptNanos >= 0) {
            waitsUntilNanos = answeredSinceLeap.isEmpty() ? now + PATIENCE_NANOS : waitsUntilNanos;
            answeredSinceLeap.add(member);
        }
        long roundTrip = now - answer.askedNanos();
        SteadyTime theirs = answer.time();
        if (roundTrip < 0 || theirs.run() == 0 || theirs.run() < run) {
            return;
        }
        long doubt = roundTrip + answer.doubtNanos();
        // As after its machine was suspended, which stops a monotonic clock.
        boolean behind = theirs.micros() - answer.doubtNanos() / 1_000 - now().micros() > BEHIND_MICROS;
        // Or theirs was. Taking its time would make every command younger.
        boolean theirsIsBehind = now().micros() - (doubtNanos + roundTrip) / 1_000 - theirs.micros() > BEHIND_MICROS;
        boolean better = !leads && !theirsIsBehind && doubt <= doubtNanos + (now - learntNanos) / DRIFT_DIVISOR;
        if (theirs.run() > run || behind || better) {
            set(theirs.micros() - answer.askedNanos() / 1_000);
            if (theirs.run() > run) {
                leaptMicros = 0;
                claims.clear();
            }
            run = theirs.run();
            learntNanos = now;
            doubtNanos = doubt;
            if (leads) {
                shedDoubt();
            }
        }
        long leastOffset = theirs.micros() - (answer.doubtNanos() + now) / 1_000;
        claims.put(member, new Claim(leastOffset + answer.leaptMicros(), now));
        followLeaps();
    }
}
