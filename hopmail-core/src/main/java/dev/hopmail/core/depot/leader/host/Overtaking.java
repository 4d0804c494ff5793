package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Lets an agent's other timers fire, one at a time, while its earliest waits for room. One of them may be what frees it. */
public final class Overtaking {
    /** Timers keep their order through a short wait. */
    private static final long FIRST_WAIT_NANOS = 10_000_000_000L;

    private static final long GAP_NANOS = 1_000_000_000L;
    /** Each timer that has to wait too costs a load of the agent. */
    private static final long RETRY_NANOS = 60_000_000_000L;

    /** When a timer's turn last had to wait, and how many turns its agent had had. */
    private record Tried(long nanos, long turns) {}

    private final Resident agent;
    private final Env env;
    private final Map<String, Tried> tried = new HashMap<>();
    private final String earliest;
    private long earliestDueMicros;
    private long nextNanos;
    private boolean underWay = true;

    public Overtaking(Resident agent, String earliest, Env env) {
        this.agent = agent;
        this.env = env;
        this.earliest = earliest;
        this.nextNanos = env.nanos() + FIRST_WAIT_NANOS;
    }

    public boolean isBehind(String timer) {
        return earliest.equals(timer);
    }

    /** That timer's turn has to wait, and the turns ahead of it have committed. */
    public void held(String timer) {
        tried.keySet().removeIf(name -> agent.memory().timer(name) == null);
        tried.put(timer, new Tried(env.nanos(), agent.turns));
        if (isBehind(timer)) {
            earliestDueMicros = dueMicros();
        }
    }

    /** Whether the timer that waited has fired, been cancelled or been set again, so that its need counts no longer. */
    public boolean isOver() {
        return tried.containsKey(earliest) ? dueMicros() != earliestDueMicros : dueMicros() == 0;
    }

    private long dueMicros() {
        Action.SetTimer timer = agent.memory().timer(earliest);
        return timer == null ? 0 : timer.dueMicros();
    }

    /** Lets the next one fire if its time has come. Says whether any is left to try. */
    boolean advance(boolean loaded, Consumer<DepotFrame> host) {

        if (env.nanos() - nextNanos >= 0 && loaded) {
            nextNanos = env.nanos() + GAP_NANOS;
            Optional<Action.SetTimer> next = agent.memory().timers().stream()
                    .filter(timer -> timer.dueMicros() <= env.micros() && mayTry(timer.name()))
                    .min(Comparator.comparing((Action.SetTimer timer) -> tried.containsKey(timer.name()))
                            .thenComparingLong(Action.SetTimer::dueMicros));
            next.ifPresent(timer -> host.accept(new DepotFrame.Overtake(agent.attachment, timer.name())));
            underWay = next.isPresent();
        }
        return underWay;
    }

    /** With no turn since, it would only wait again. */
    private boolean mayTry(String timer) {
        Tried last = tried.get(timer);
        return last == null || (last.turns() != agent.turns && env.nanos() - last.nanos() >= RETRY_NANOS);
    }
}
