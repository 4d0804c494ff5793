package dev.hopmail.core.depot.leader;

import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Env;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs a review that looks at each of an agent's devices. With many devices, one review serves all the events of a
 * time that grows with their number. One for each event would keep the depot from all other work.
 */
public final class ReviewPace {
    private static final int FEW_DEVICES = 64;
    private static final long NANOS_PER_DEVICE = 10_000;

    private final Env env;
    private final Consumer<Resident> review;
    private final Set<AgentSession> waiting = new HashSet<>();

    public ReviewPace(Env env, Consumer<Resident> review) {
        this.env = env;
        this.review = review;
    }

    public static boolean applies(Resident agent) {
        return agent.effects.devices() > FEW_DEVICES;
    }

    public void request(Resident agent) {
        if (agent.session == null || !applies(agent)) {
            review.accept(agent);
            return;
        }
        AgentSession stay = AgentSession.of(agent);
        if (waiting.add(stay)) {
            env.schedule(NANOS_PER_DEVICE * agent.effects.devices(), () -> {
                waiting.remove(stay);
                if (agent.session == stay) {
                    review.accept(agent);
                }
            });
        }
    }
}
