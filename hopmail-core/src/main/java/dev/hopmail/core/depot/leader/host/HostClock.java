package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.HostFrame;

/**
 * What a host's beat said of the time, against this member's monotonic clock.
 *
 * @param witnessLeadMicros that which can bear out this member's clock
 * @param turnLeadMicros that of its turns
 */
record HostClock(long ownLeadMicros, long witnessLeadMicros, long turnLeadMicros) {
    private static final long AGREEING_MICROS = 2_000_000;

    /** A host on this member's machine is no witness for the clock that they share. */
    static HostClock of(HostFrame.Beat beat, Env env, boolean sameMachine) {
        long own = beat.micros() - env.nanos() / 1_000;
        long turn = own + beat.correctionMicros();
        return new HostClock(own, sameMachine ? turn : own, turn);
    }

    /** This member's time, unless neither the host nor, by its word, the members that it asked share it. Then it is theirs. */
    long soundMicros(Env env) {
        long own = env.micros();
        long lead = own - env.nanos() / 1_000;
        boolean alone = Math.abs(lead - witnessLeadMicros) > AGREEING_MICROS
                && Math.abs(lead - turnLeadMicros) > AGREEING_MICROS;
        return alone ? own - lead + turnLeadMicros : own;
    }

    long hostMicros(Env env) {
        return env.nanos() / 1_000 + ownLeadMicros;
    }
}
