package dev.hopmail.cli.bridge;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;

/** Counts its events, and those that are not the next. */
public final class Sequence implements Agent {
    static final StateKey<Long> COUNT = StateKey.of("count", Long.class);
    static final StateKey<Long> WRONG = StateKey.of("wrong", Long.class);

    public record Event(long seq, String note) {}

    @Override
    public void onMessage(Turn turn, Message message) {
        long count = turn.get(COUNT, 0L);
        if (message.as(Event.class).seq() != count) {
            turn.set(WRONG, turn.get(WRONG, 0L) + 1);
        }
        turn.set(COUNT, count + 1);
    }
}
