package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Env;
import java.util.SequencedSet;

/** A host that still runs can wait, so a full one is emptied over a few seconds, however many depots share a drain. */
public final class DrainPace {
    private static final long NANOS = 3_000_000_000L;
    // Hops cost several times what mail does, and a busy machine has no cores to give them.
    private static final long CROWDED_NANOS = 4_300_000_000L;
    private static final int LEAST_MOVES = 8;
    private static final int LARGE_BYTES = 4 << 20;

    private final Env env;
    private final int agents;
    private long askedAt;

    /** Puts the large agents first, since they are longest on their way. */
    DrainPace(Env env, SequencedSet<Resident> seated) {
        this.env = env;
        agents = seated.size();
        askedAt = env.nanos();
        seated.stream()
                .filter(agent -> agent.memory.bytes() > LARGE_BYTES)
                .toList()
                .forEach(seated::addFirst);
    }

    /** How many may leave, for the time since this was last asked. */
    int moves() {
        long passed = env.nanos() - askedAt;
        askedAt += passed;
        return Math.clamp(
                Math.round((double) agents * passed / (env.crowded() ? CROWDED_NANOS : NANOS)),
                LEAST_MOVES,
                Integer.MAX_VALUE);
    }
}
