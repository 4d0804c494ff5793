package dev.hopmail.core.host;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.DepotFrame;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;

/**
 * The time by which one effect's deadline is judged. It is never earlier than the time at which the effect was recorded
 * plus its known age, so a clock that is set back gives it no more. Safe on any thread.
 */
final class EffectClock implements InstantSource {
    private final Env env;
    private final DepotClock clock;
    private final boolean untimed;
    /** How far it is at least ahead of the monotonic clock. */
    private final long leadMicros;

    EffectClock(Env env, DepotClock clock, DepotFrame.Perform order) {
        this.env = env;
        this.clock = clock;
        this.untimed = order.ageMicros() == DepotFrame.Perform.UNTIMED;
        long least = order.effect().recordedMicros() + Math.max(0, order.ageMicros());
        this.leadMicros = Math.max(clock.latestMicros(), least) - env.nanos() / 1_000;
    }

    /** Whether nobody can say how old the effect is, since the clocks may have been set back meanwhile. */
    boolean untimed() {
        return untimed;
    }

    @Override
    public Instant instant() {
        return Instant.EPOCH.plus(Math.max(clock.latestMicros(), env.nanos() / 1_000 + leadMicros), ChronoUnit.MICROS);
    }
}
