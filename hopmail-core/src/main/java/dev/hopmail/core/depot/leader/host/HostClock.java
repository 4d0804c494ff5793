package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.HostFrame;

/**
 * What a host's beat said of the time, against this member's monotonic clock.
 *
 * @param turnLeadMicros that of its turns
 * @param checked that rests on a majority of the members
 */
record HostClock(long ownLeadMicros, long turnLeadMicros, boolean checked) {
    private static final long AGREEING_MICROS = 2_000_000;

    /** A host on this member's machine is no witness for the clock that they share. */
    static HostClock of(HostFrame.Beat beat, Env env, boolean sameMachine) {
        long own = beat.micros() - env.nanos() / 1_000;
        long turn = own + beat.correctionMicros();
        return new HostClock(sameMachine ? turn : own, turn, beat.check() == HostFrame.Beat.Check.MAJORITY);
    }

    /** This member's time, unless neither the host nor, by its word, most members share it. Then it is theirs. */
    long soundMicros(Env env) {
        long own = env.micros();
        long lead = own - env.nanos() / 1_000;
        boolean alone = checked
                && Math.abs(lead - ownLeadMicros) > AGREEING_MICROS
                && Math.abs(lead - turnLeadMicros) > AGREEING_MICROS;
        return alone ? own - lead + turnLeadMicros : own;
    }
}
