package dev.hopmail.cli.project;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;

/** The second release, which keeps the same state and answers with 2. */
public final class Release2 {
    private Release2() {}

    public record Tick(int number, String host) {}

    /** {@code errors} counts the numbers that were not one more than the last. */
    public record Count(int last, int errors) {}

    public static final class Meter implements Agent {
        public static final StateKey<Count> COUNT = StateKey.of("count", Count.class);

        @Override
        public void onMessage(Turn turn, Message message) {
            Tick tick = message.as(Tick.class);
            Count count = turn.get(COUNT, new Count(0, 0));
            turn.set(COUNT, new Count(tick.number(), count.errors() + (tick.number() == count.last() + 1 ? 0 : 1)));
            turn.reply(2);
            if (tick.number() % 25 == 0) {
                turn.hop(tick.host());
            }
        }
    }
}
