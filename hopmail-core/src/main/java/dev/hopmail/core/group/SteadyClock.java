package dev.hopmail.core.group;

import dev.hopmail.core.node.Env;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A group's clock that nobody can set: each member's monotonic clock plus an offset, which members learn from each other
 * and keep only in memory. It outlasts any failover. A leader that could learn it from nobody begins a new run.
 */
final class SteadyClock {
    private static final long RENEWAL_NANOS = 5_000_000_000L;
    // Far more than two sound machines drift apart.
    private static final int DRIFT_DIVISOR = 100;
    private static final long BEHIND_MICROS = 1_000_000;
    // A restored group counts its terms again, and must not take up a run of its former life.
    private static final int RANDOM_BITS = 12;

    private record Asking(long term, long nanos) {}

    private final Env env;
    private final boolean kept;
    private final Map<String, Asking> asked = new HashMap<>();
    private long run;
    private long offsetMicros;
    private long learntNanos;
    /** How far it may be ahead of the leader's: the round trips in which it was learnt. */
    private long doubtNanos;

    /** One that is not {@code kept} never starts, and costs nothing. */
    SteadyClock(Env env, boolean kept) {
        this.kept = kept;
        this.env = env;
    }

    SteadyTime now() {
        return run == 0 ? SteadyTime.NONE : new SteadyTime(run, env.nanos() / 1_000 + offsetMicros);
    }

    /** As its member takes office. A run starts at the wall clock's time, so that entries can give the difference. */
    void lead(long term) {
        long wallOffset = env.micros() - env.nanos() / 1_000;
        if (kept && run == 0) {
            run = (term << RANDOM_BITS) | env.random().nextInt(1 << RANDOM_BITS);
            offsetMicros = wallOffset;
        }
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
        if (run != 0 && last != null && last.term == term && now - last.nanos < RENEWAL_NANOS) {
            return null;
        }
        asked.put(member, new Asking(term, now));
        return new GroupFrame.AskTime(now);
    }

    GroupFrame.Time answer(GroupFrame.AskTime question) {
        return new GroupFrame.Time(question.nanos(), now(), doubtNanos);
    }

    /** It takes the latest time that the answer allows, and notes the doubt. A leader's clock never goes back. */
    void heard(GroupFrame.Time answer, boolean leads) {
        long now = env.nanos();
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
            run = theirs.run();
            offsetMicros = theirs.micros() - answer.askedNanos() / 1_000;
            learntNanos = now;
            doubtNanos = doubt;
        }
    }
}
