package dev.hopmail.verify.agent;

import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Turn;
import dev.hopmail.verify.agent.Errand.Task;

/** Takes the place of {@link Orders} in a bundle for a cluster that has yet to finalise its upgrade from 0.6.0. */
@SuppressWarnings("deprecation") // That release has only these calls.
public final class OldOrders {
    /** An entry that only such a bundle has. */
    public static final String MARK = "old-orders";

    private OldOrders() {}

    static String read(Turn turn, Task task, Object query) {
        return turn.read(DeviceRead.of(Witness.CONNECTOR, Witness.device(turn, task), query)
                .before(turn.now().plusMillis(task.millis())));
    }

    static String operate(Turn turn, String connector, Task task, Object command) {
        Effect effect = Effect.of(connector, Witness.device(turn, task), command);
        String named = Witness.namedHost(task.target());
        Effect placed = named.isEmpty() ? effect : effect.at(named);
        return turn.effect(
                task.millis() == 0 ? placed : placed.before(turn.now().plusMillis(task.millis())));
    }
}
