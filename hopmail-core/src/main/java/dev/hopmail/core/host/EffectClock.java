package dev.hopmail.core.host;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.DepotFrame;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time by which one effect's deadline is judged. It is never earlier than the time at which the effect was recorded
 * plus its known age, so a clock that is set back gives it no more. Safe on any thread.
 */
final class EffectClock implements InstantSource {
    // Further apart than any two hosts that follow sound servers.
    private static final long SET_BACK_MICROS = 5_000_000;

    private final Env env;
    private final DepotClock clock;
    private final boolean setBack;
    /** How far it is at least ahead of the monotonic clock. */
    private final long leadMicros;

    /** {@code earlier} is that of the attempt before, if this host made it. */
    EffectClock(Env env, DepotClock clock, DepotFrame.Perform order, @Nullable InstantSource earlier) {
        this.env = env;
        this.clock = clock;
        long now = clock.latestMicros();
        long recorded = order.effect().recordedMicros();
        this.setBack = recorded - now > SET_BACK_MICROS;
        long least = Math.max(recorded + order.ageMicros(), earlier == null ? 0 : earlier.millis() * 1_000);
        this.leadMicros = Math.max(now, least) - env.nanos() / 1_000;
    }

    /** Whether the effect was recorded at a time that is yet to come, so that nobody can say how old it is. */
    boolean setBack() {
        return setBack;
    }

    @Override
    public Instant instant() {
        return Instant.EPOCH.plus(Math.max(clock.latestMicros(), env.nanos() / 1_000 + leadMicros), ChronoUnit.MICROS);
    }
}
