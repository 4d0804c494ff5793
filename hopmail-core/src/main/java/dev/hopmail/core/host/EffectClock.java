package dev.hopmail.core.host;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Deadline;
import dev.hopmail.core.uplink.DepotFrame;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.OptionalLong;

/** The time by which one attempt's {@link Deadline} is judged. Safe on any thread. */
final class EffectClock implements InstantSource {
    private final Env env;
    private final DepotClock clock;
    private final DepotFrame.Perform order;
    /** How far it is at least ahead of the monotonic clock, so that a clock that is set back gives the attempt no more time. */
    private final long leadMicros;

    EffectClock(Env env, DepotClock clock, DepotFrame.Perform order) {
        this.env = env;
        this.clock = clock;
        this.order = order;
        this.leadMicros = byClocks() - env.nanos() / 1_000;
    }

    /** Whether nobody can say how old the effect is, since the clocks may have been set back meanwhile. */
    boolean untimed() {
        return order.ageMicros() == DepotFrame.Perform.UNTIMED;
    }

    private long byClocks() {
        OptionalLong age = untimed() ? OptionalLong.empty() : OptionalLong.of(order.ageMicros());
        Action.Within within = order.within();
        long now = Deadline.nowMicros(order.effect(), within, age, env.micros(), clock.latestMicros());
        if (within == null || order.effect().read()) {
            return now;
        }
        // An age misses time on the network, and a suspension of every machine. Most servers' wall clocks show those.
        long turnAhead = Math.clamp(within.hostSkewMicros(), -DepotClock.TOLERANCE_MICROS, DepotClock.TOLERANCE_MICROS);
        return Math.max(now, clock.serversMicros() + turnAhead);
    }

    @Override
    public Instant instant() {
        return Instant.EPOCH.plus(Math.max(byClocks(), env.nanos() / 1_000 + leadMicros), ChronoUnit.MICROS);
    }
}
