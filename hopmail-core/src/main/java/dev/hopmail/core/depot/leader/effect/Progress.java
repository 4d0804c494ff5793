package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Invariant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the leader knows of one agent's effects. */
final class Progress implements AgentSession.Part {
    private static final long NEVER = -1;

    /** How many effects it had recorded when they were last reviewed. */
    long recordedSeen;

    /** While its host drains, the last effect that may still start there. */
    long lastBeforeDrain = Long.MAX_VALUE;

    /** Counts the changes of phase. */
    long steps;

    // The rest holds for one stay on a host and one session of that host.
    private final Map<Long, Phase> phases = new HashMap<>();

    /** The attempts under way whose host has been told to refuse them. */
    final Set<Long> stopped = new HashSet<>();

    /** The count of {@link OffLimits#changes} under which all its commands were judged. */
    long judgedAt = NEVER;

    /** How many of the phases are attempts at reads. */
    private int reads;

    @Nullable
    Long wakeNanos;

    @Nullable
    Long askedNanos;

    @Nullable
    Long awayNanos;

    @Nullable
    RetryLull lull;

    static Progress of(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.effects == null) {
            stay.effects = new Progress();
        }
        return (Progress) stay.effects;
    }

    /** Null if it has had no effect here, or has left. */
    static @Nullable Progress find(Resident agent) {
        return agent.session == null ? null : (Progress) AgentSession.of(agent).effects;
    }

    void judgeAgain() {
        judgedAt = NEVER;
    }

    void restart() {
        phases.clear();
        stopped.clear();
        judgedAt = NEVER;
        reads = 0;
        wakeNanos = null;
        askedNanos = null;
        awayNanos = null;
        lull = null;
    }

    @Nullable
    Phase phase(long effect) {
        return phases.get(effect);
    }

    /** Whether its host has been told of it, or it has a record on the way. */
    boolean busy(long effect) {
        return switch (phases.get(effect)) {
            case null -> false;
            case Phase.BackingOff _ -> false;
            case Phase.Attempt _, Phase.Ending _ -> true;
        };
    }

    int reads() {
        return reads;
    }

    void enter(long effect, Phase phase) {
        reads += readsIn(phase) - readsIn(phases.put(effect, phase));
        steps++;
    }

    void forget(long effect) {
        reads -= readsIn(phases.remove(effect));
        Invariant.check(reads >= 0 && reads <= phases.size(), "each read under way has a phase");
    }

    private static int readsIn(@Nullable Phase phase) {
        return phase instanceof Phase.Attempt attempt && attempt.read() ? 1 : 0;
    }
}
