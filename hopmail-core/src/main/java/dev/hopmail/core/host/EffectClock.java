package dev.hopmail.core.host;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Action;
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
    private final Action.Act effect;
    private final boolean untimed;
    /** How far it is at least ahead of the monotonic clock. */
    private final long leadMicros;

    EffectClock(Env env, DepotClock clock, DepotFrame.Perform order) {
        this.env = env;
        this.clock = clock;
        this.effect = order.effect();
        this.untimed = order.ageMicros() == DepotFrame.Perform.UNTIMED;
        long least = effect.recordedMicros() + Math.max(0, order.ageMicros());
        this.leadMicros = Math.max(clock.latestMicros(), least) - env.nanos() / 1_000;
    }

    /** Whether nobody can say how old the effect is, since the clocks may have been set back meanwhile. */
    boolean untimed() {
        return untimed;
    }

    /**
     * Whether the effect's deadline has come since it was recorded, by the host's own clock alone. That is the right one if
     * the servers are slow. A deadline that it had passed already was presumably counted from theirs.
     */
    boolean disputed() {
        long own = env.micros();
        long allowed = effect.deadlineMicros() - effect.recordedMicros();
        long ahead = own - clock.latestMicros();
        return effect.deadlineMicros() != 0
                && !effect.countedFromItsTurn()
                && allowed >= ahead
                && own > effect.deadlineMicros() + DepotClock.TOLERANCE_MICROS
                && !instant().isAfter(effect.deadline());
    }

    @Override
    public Instant instant() {
        return Instant.EPOCH.plus(Math.max(clock.latestMicros(), env.nanos() / 1_000 + leadMicros), ChronoUnit.MICROS);
    }
}
