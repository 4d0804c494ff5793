package dev.hopmail.verify.agent;

import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Turn;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import java.time.Duration;

/** Records a witness's commands and reads. */
public final class Orders {
    private Orders() {}

    /** The host that it names for that task's device. */
    static String host(Turn turn, Task task) {
        String named = Witness.namedHost(task.target());
        return named.isEmpty() ? turn.host() : named;
    }

    static String read(Turn turn, Task task, Object query) {
        return turn.read(DeviceRead.at(host(turn, task), Witness.CONNECTOR, Witness.device(turn, task), query)
                .within(Duration.ofMillis(task.millis())));
    }

    /** Deadlines of both kinds take turns, by the parity of their length. */
    static String operate(Turn turn, String connector, Task task, Object command) {
        Effect effect = Effect.at(host(turn, task), connector, Witness.device(turn, task), command);
        if (task.millis() == 0) {
            return turn.effect(task.verb() == Verb.OPERATE ? effect.withoutDeadline() : effect);
        }
        Duration limit = Duration.ofMillis(task.millis());
        return turn.effect(
                task.millis() % 2 == 0
                        ? effect.within(limit)
                        : effect.before(turn.now().plus(limit)));
    }
}
