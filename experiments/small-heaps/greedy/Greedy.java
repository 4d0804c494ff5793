package greedy;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Does what its mail says. Raw bytes take it 20 ms, and nothing more. */
public final class Greedy implements Agent {
    public record Ping() {}

    public record Store(String key, int bytes) {}

    /** Writes to that many names that do not exist. */
    public record Scatter(String prefix, int names) {}

    /** Makes two more, for agents of the crowd, until the depth is used up. */
    public record Fan(String prefix, int crowd, int depth) {}

    @Override
    public void onMessage(Turn turn, Message message) {
        if (message.is(Ping.class)) {
            turn.reply(new byte[0]);
        } else if (message.is(Store.class)) {
            Store store = message.as(Store.class);
            turn.set(StateKey.bytes(store.key()), new byte[store.bytes()]);
        } else if (message.is(Scatter.class)) {
            Scatter scatter = message.as(Scatter.class);
            for (int i = 0; i < scatter.names(); i++) {
                turn.send(scatter.prefix() + i, new byte[8]);
            }
        } else if (message.is(Fan.class)) {
            Fan fan = message.as(Fan.class);
            for (int i = 0; i < 2 && fan.depth() > 1; i++) {
                String receiver = fan.prefix() + ThreadLocalRandom.current().nextInt(fan.crowd());
                turn.send(receiver, new Fan(fan.prefix(), fan.crowd(), fan.depth() - 1));
            }
        } else {
            LockSupport.parkNanos(20_000_000);
        }
    }
}
