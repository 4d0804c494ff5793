package dev.hopmail.core.depot.state;

import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;

/**
 * The input whose turn was last made to wait for a hop or a move.
 *
 * @param dueMicros tells a timer from a later one of its name, and is otherwise 0
 * @param owed that hop has ended, so it goes first
 */
public record PutOff(Input input, long dueMicros, boolean owed) {
    static PutOff of(Resident agent, Input input) {
        return new PutOff(input, dueMicros(agent, input), false);
    }

    private static long dueMicros(Resident agent, Input input) {
        Action.SetTimer timer =
                input.kind() == Input.Kind.TIMER ? agent.memory().timer(input.key()) : null;
        return timer == null ? 0 : timer.dueMicros();
    }

    /** It may have been skipped, purged or cancelled since. */
    boolean stillOwed(Resident agent) {
        return owed && agent.has(input) && dueMicros == dueMicros(agent, input);
    }
}
