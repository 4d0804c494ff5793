package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Env;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gathers the alerts of the agents that may have any, a slice at a time, so that watching a depot does not hold up its mail. */
public final class AgentScan {
    static final int SLICE = 500;
    private static final long GAP_NANOS = 100_000;
    /** On a busy thread slices grow to end the pass in this time, or its leader would be reported as down. */
    private static final long PASS_NANOS = 200_000_000;
    /** Callers repeat their calls, so one past this can be dropped. */
    private static final int MOST_WAITING = 64;

    private final Env env;
    private final DepotState state;
    private final Survey survey;
    private final Supplier<Set<Resident>> heldUp;
    private final List<Consumer<Census.Alerts>> waiting = new ArrayList<>();
    private boolean busy;
    private boolean stopped;

    /** {@code heldUp} gives a new set of the agents that may have an alert which only the leader knows of. */
    public AgentScan(Env env, DepotState state, Survey survey, Supplier<Set<Resident>> heldUp) {
        this.env = env;
        this.state = state;
        this.survey = survey;
        this.heldUp = heldUp;
    }

    /** Answers at once if one slice will do, and never if leadership ends first. */
    public void gather(Consumer<Census.Alerts> answer) {
        if (waiting.size() < MOST_WAITING) {
            waiting.add(answer);
        }
        begin();
    }

    public void stop() {
        stopped = true;
    }

    private void begin() {
        if (!busy && !waiting.isEmpty()) {
            busy = true;
            Pass pass = new Pass();
            waiting.clear();
            pass.slice();
        }
    }

    /** All who wait share one. */
    private final class Pass {
        private final List<Consumer<Census.Alerts>> answers = List.copyOf(waiting);
        private final Census.Alerts alerts = new Census.Alerts(survey);
        private final Set<Resident> first = heldUp.get();
        private final Iterator<Resident> firstLeft = first.iterator();
        private final Iterator<Resident> unusual =
                state.totals.directory.unusual().iterator();
        private final long expected = (long) first.size() + state.totals.unusualCount();
        private final long startNanos = env.nanos();
        private long visited;

        void slice() {
            if (stopped) {
                return;
            }
            long until = Math.max(visited + SLICE, expected * (env.nanos() - startNanos) / PASS_NANOS);
            for (; visited < until && firstLeft.hasNext(); visited++) {
                alerts.add(firstLeft.next());
            }
            for (; visited < until && unusual.hasNext(); visited++) {
                Resident agent = unusual.next();
                if (state.totals.stillUnusual(agent) && !first.contains(agent)) {
                    alerts.add(agent);
                }
            }
            if (firstLeft.hasNext() || unusual.hasNext()) {
                env.schedule(GAP_NANOS, this::slice);
            } else {
                answers.forEach(answer -> answer.accept(alerts));
                busy = false;
                begin();
            }
        }
    }
}
