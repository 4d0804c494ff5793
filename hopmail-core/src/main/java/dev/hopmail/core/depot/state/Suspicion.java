package dev.hopmail.core.depot.state;

import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inputs that may have been running when an agent's host died, and have not passed since. Only their passing clears
 * the agent, so that harmless mail does not cover for a deadly timer.
 *
 * @param micros when the host was lost
 * @param entries how many from the head of the mailbox
 * @param timers the names of those that were due
 */
public record Suspicion(long micros, int entries, List<String> timers) {
    /** A host is sent no more than this ahead. */
    private static final int MOST_ENTRIES = 256;

    private static final int MOST_TIMERS = 64;
    /** A timer that mail keeps putting off, or has cancelled, may never run. */
    private static final long LAPSE_MICROS = 600_000_000;
    /** The same if no crash speaks against it, or a watchdog timer would let losses add up that are minutes apart. */
    private static final long BRIEF_LAPSE_MICROS = 2_000_000;

    private static final long AT_ONCE_MICROS = 1_000_000;

    /** Null if the agent had nothing to run. */
    static @Nullable Suspicion of(Resident agent, long micros, long hostAheadMicros) {
        List<String> timers = timersDue(agent, micros + hostAheadMicros);
        // What ends host after host was there for the earlier losses too, so a further one casts no doubt on later
        // mail.
        Suspicion earlier =
                agent.health.careful() || agent.health.deaths().losses() > 1 ? agent.health.suspicion() : null;
        int entries = Math.min(agent.mailbox().size(), earlier == null ? MOST_ENTRIES : Math.max(1, earlier.entries()));
        return entries == 0 && timers.isEmpty() && agent.arrival == null && agent.health.starting() == null
                ? null
                : new Suspicion(micros, entries, timers);
    }

    private static List<String> timersDue(Resident agent, long micros) {
        List<Action.SetTimer> due = new ArrayList<>(agent.memory().timers());
        due.removeIf(timer -> timer.dueMicros() > micros);
        return due.isEmpty()
                ? List.of()
                : due.stream()
                        .sorted(Comparator.comparingLong(Action.SetTimer::dueMicros))
                        .map(Action.SetTimer::name)
                        .limit(MOST_TIMERS)
                        .toList();
    }

    /** What is left once a turn on that input has committed. Null if nothing is. */
    @Nullable
    Suspicion afterTurn(Resident agent, Input input, long nowMicros) {
        int entriesLeft = Math.min(
                Math.max(0, entries - (input.kind() == Input.Kind.ENTRY ? 1 : 0)),
                agent.mailbox().waiting());
        List<String> timersLeft = input.kind() == Input.Kind.TIMER
                ? timers.stream().filter(name -> !name.equals(input.key())).toList()
                : timers;
        boolean timersCleared = timersLeft.isEmpty() || timersLapsed(agent, timersLeft, nowMicros);
        return entriesLeft == 0 && timersCleared && agent.arrival == null
                ? null
                : new Suspicion(micros, entriesLeft, timersLeft);
    }

    private static boolean timersLapsed(Resident agent, List<String> timers, long nowMicros) {
        Health health = agent.health;
        if (health.deaths().losses() > 0 && !health.deaths().implicated()) {
            return nowMicros - health.restEndMicros() > BRIEF_LAPSE_MICROS
                    && timers.stream()
                            .map(agent.memory()::timer)
                            .noneMatch(timer -> timer != null && timer.dueMicros() <= nowMicros);
        }
        return lapsed(health, nowMicros);
    }

    /**
     * Whether this loss is unlike the agent's last. Either that is long ago, or the agent has since got on with its mail, and
     * no timer was due at both. What lies deep in a backlog lets mail pass too, but strikes again at once.
     */
    boolean hasAnotherCause(Health before) {
        Suspicion earlier = before.suspicion();
        return earlier == null
                || lapsed(before, micros)
                || (before.deaths().handledMail()
                        && micros - before.restEndMicros() > AT_ONCE_MICROS
                        && Collections.disjoint(timers, earlier.timers));
    }

    private static boolean lapsed(Health health, long nowMicros) {
        return nowMicros - health.restEndMicros() > LAPSE_MICROS;
    }
}
