package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Env;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/** Passes over all residents for operators, a slice at a time, so that watching a depot does not hold up its mail. */
public final class AgentScan {
    public static final int SLICE = 500;
    private static final long GAP_NANOS = 100_000;
    /** On a busy thread slices grow to end the pass in this time, or its leader would be reported as down. */
    private static final long PASS_NANOS = 200_000_000;
    /** Callers repeat their calls, so one past this can be dropped. */
    private static final int MOST_WAITING = 64;

    private record Request(Runnable begun, Consumer<Resident> visit, Runnable done) {}

    private final Env env;
    private final DepotState state;
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private boolean busy;
    private boolean stopped;

    public AgentScan(Env env, DepotState state) {
        this.env = env;
        this.state = state;
    }

    /** Visits each agent that was here as the pass began, then runs {@code done}, unless leadership ends first. */
    public void walk(Consumer<Resident> visit, Runnable done) {
        walk(() -> {}, visit, done);
    }

    /** The same, and runs {@code begun} at the moment that decides who is visited. */
    public void walk(Runnable begun, Consumer<Resident> visit, Runnable done) {
        if (waiting.size() < MOST_WAITING) {
            waiting.add(new Request(begun, visit, done));
        }
        begin();
    }

    public void stop() {
        stopped = true;
    }

    /** All who wait share one pass, since its cost is fetching each agent from memory. */
    private void begin() {
        if (!busy && !waiting.isEmpty()) {
            busy = true;
            List<Request> requests = List.copyOf(waiting);
            waiting.clear();
            requests.forEach(request -> request.begun().run());
            slice(requests, state.agents().toArray(), 0, env.nanos());
        }
    }

    // An array of Object, because filling one of Resident would fetch every agent to check its class.
    private void slice(List<Request> requests, Object[] agents, int from, long startNanos) {
        if (stopped) {
            return;
        }
        long due = agents.length * Math.min(env.nanos() - startNanos, PASS_NANOS) / PASS_NANOS;
        int to = (int) Math.min(Math.max(from + SLICE, due), agents.length);
        for (int i = from; i < to; i++) {
            Resident agent = (Resident) agents[i];
            requests.forEach(request -> request.visit().accept(agent));
        }
        if (to < agents.length) {
            env.schedule(GAP_NANOS, () -> slice(requests, agents, to, startNanos));
        } else {
            requests.forEach(request -> request.done().run());
            busy = false;
            begin();
        }
    }
}
