package dev.hopmail.cli.project;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;

/** A release that renamed a field of its state, and so cannot read what the others wrote. */
public final class Release3 {
    private Release3() {}

    public record Count(int latest, int errors) {}

    public static final class Meter implements Agent {
        private static final StateKey<Count> COUNT = StateKey.of("count", Count.class);

        @Override
        public void onMessage(Turn turn, Message message) {
            Count count = turn.get(COUNT, new Count(0, 0));
            turn.set(COUNT, new Count(count.latest() + 1, count.errors()));
            turn.reply(3);
        }
    }
}
