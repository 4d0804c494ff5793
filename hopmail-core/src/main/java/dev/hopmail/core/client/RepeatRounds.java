package dev.hopmail.core.client;

import dev.hopmail.core.node.Env;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;

/**
 * Spaces out the rounds in which a client repeats all its calls to one home. Any election asks for such a round, and an
 * outage brings several a second. A client with many calls would bury the new leaders in copies.
 */
final class RepeatRounds {
    /** So a client repeats at most 40,000 calls a second, and one with under 8,000 is never put off. */
    private static final long NANOS_FOR_EACH_CALL = 25_000;

    private static final long RECHECK_NANOS = 20_000_000;

    private final Env env;
    private final IntSupplier calls;
    private final Lag lag;
    private final Map<Integer, Long> allowedAt = new HashMap<>();
    private final Map<Integer, Runnable> putOff = new HashMap<>();

    /** {@code calls} gives how many the client has unanswered. */
    RepeatRounds(Env env, IntSupplier calls, Lag lag) {
        this.env = env;
        this.calls = calls;
        this.lag = lag;
    }

    /** Runs the round now, or later in place of any that was put off before. */
    void ask(int home, Runnable round) {
        if (putOff.put(home, round) != null) {
            return;
        }
        long wait = allowedAt.getOrDefault(home, env.nanos()) - env.nanos();
        if (wait > 0) {
            env.schedule(wait, () -> run(home, 2));
        } else {
            run(home, 1);
        }
    }

    /** A round that was put off shows that elections keep coming, so the next is {@code spacing} times as far off. */
    private void run(int home, int spacing) {
        if (lag.behind(env.nanos())) {
            // Most of the calls may have answers that it has yet to read.
            env.schedule(RECHECK_NANOS, () -> run(home, spacing));
            return;
        }
        allowedAt.put(home, env.nanos() + NANOS_FOR_EACH_CALL * spacing * calls.getAsInt());
        Objects.requireNonNull(putOff.remove(home)).run();
    }
}
