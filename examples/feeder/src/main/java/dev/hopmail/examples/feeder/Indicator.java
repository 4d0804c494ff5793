package dev.hopmail.examples.feeder;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;

/** Stays beside one switch, and remembers what its fault indicator last showed. */
public final class Indicator implements Agent {
    /** From telemetry, and to whoever sends a {@link Read}. */
    public record Reading(boolean faultCurrent) {}

    public record Read() {}

    static final StateKey<Reading> LATEST = StateKey.of("latest", Reading.class);

    @Override
    public void onMessage(Turn turn, Message message) {
        if (message.is(Reading.class)) {
            turn.set(LATEST, message.as(Reading.class));
        } else {
            turn.reply(turn.get(LATEST, new Reading(false)));
        }
    }
}
