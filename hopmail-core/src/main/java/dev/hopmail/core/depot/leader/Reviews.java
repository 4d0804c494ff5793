package dev.hopmail.core.depot.leader;

import dev.hopmail.core.depot.leader.effect.EffectDispatcher;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Invariant;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The one loop that turns a change of an agent into work. An event only marks its agent, and the marked agents are
 * reviewed when the record has been applied. The end of its entry would be too late, since a later record may drop a
 * reply that a client waits for.
 */
final class Reviews {
    private static final long NANOS_PER_DEVICE = 10_000;

    /** With more devices than this due, all reviews wait longer in proportion. So many large agents cost no more than one. */
    private static final long DEVICES_AT_FULL_PACE = 10_000;

    private final Env env;
    private final List<Reviewer> ofDevices;
    private final List<Reviewer> others;
    private final SequencedSet<Resident> marked = new LinkedHashSet<>();

    /** Those whose devices are due to be reviewed. */
    private final Set<Resident> paced = new HashSet<>();

    private long pacedDevices;

    /** Reviewers run in the order given. {@code ofDevices} are those that look at each of an agent's devices. */
    Reviews(Env env, List<Reviewer> ofDevices, List<Reviewer> others) {
        this.env = env;
        this.ofDevices = ofDevices;
        this.others = others;
    }

    /** While a record is being applied. */
    void mark(Resident agent) {
        marked.add(agent);
    }

    /** At any other time. */
    void wake(Resident agent) {
        mark(agent);
        run();
    }

    void run() {
        while (!marked.isEmpty()) {
            Resident agent = marked.removeFirst();
            if (agent.session != null) {
                reviewDevices(agent);
                review(agent, others);
            }
        }
    }

    /** With many devices, one review serves the events of a time that grows with their number, or it would be all that the depot did. */
    private void reviewDevices(Resident agent) {
        if (!EffectDispatcher.hasManyDevices(agent)) {
            review(agent, ofDevices);
        } else if (paced.add(agent)) {
            AgentSession stay = AgentSession.of(agent);
            long devices = agent.effects.devices();
            pacedDevices += devices;
            env.schedule(NANOS_PER_DEVICE * devices * Math.max(1, pacedDevices / DEVICES_AT_FULL_PACE), () -> {
                paced.remove(agent);
                pacedDevices -= devices;
                if (agent.session == stay) {
                    review(agent, ofDevices);
                }
            });
        }
    }

    private static void review(Resident agent, List<Reviewer> reviewers) {
        for (int i = 0; i < reviewers.size(); i++) {
            var _ = reviewers.get(i).review(agent);
        }
    }

    /** Checks that no event has failed to mark the agent, which would leave its work undone for ever. */
    void audit(Resident agent) {
        Invariant.check(marked.isEmpty(), "marked agents are reviewed at once");
        if (!paced.contains(agent)) {
            ofDevices.forEach(reviewer -> audit(agent, reviewer));
        }
        others.forEach(reviewer -> audit(agent, reviewer));
    }

    private static void audit(Resident agent, Reviewer reviewer) {
        if (!reviewer.polls(agent) && (reviewer.review(agent) || reviewer.polls(agent))) {
            throw new IllegalStateException("broken invariant: " + agent.name + " was not marked, though "
                    + reviewer.getClass().getSimpleName() + " had work to do for it");
        }
    }
}
