package dev.hopmail.cli.http;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;

/** Writes down each sender's readings as they come, so that a loss, a double or a reordering shows. */
public final class Meter implements Agent {
    public record Reading(int number, String hopTo) {}

    @Override
    public void onMessage(Turn turn, Message message) {
        switch (message.payload().kind()) {
            case "Reading" -> record(turn, message.sender(), message.as(Reading.class));
            case "Trace" -> turn.reply(String.valueOf(message.traceparent()));
            case "Join" -> turn.tag("feeder", "12");
            case "Trip" -> turn.effect(Effect.at(turn.host(), "breakers", "b-1", "open"));
            case "Wait" -> {
                turn.send("nobody", "hello");
                turn.setTimer("next-year", Duration.ofDays(365));
            }
            case "Negative" -> turn.reject("negative");
            case "Poison" -> throw new IllegalStateException("<b>cannot read this</b>");
            default -> {
                keep(turn, message);
                turn.reply(message.payload());
            }
        }
    }

    /** Only a typed value is shown as JSON. A note's list holds numbers that no double could. */
    private static void keep(Turn turn, Message message) {
        byte[] bytes = message.payload().bytes();
        if (!message.payload().kind().equals("Note")) {
            turn.set(StateKey.bytes("last"), bytes);
        } else if (bytes[0] == '[') {
            turn.set(StateKey.of("last", BigDecimal[].class), message.as(BigDecimal[].class));
        } else {
            turn.set(StateKey.of("last", Object.class), message.as(Object.class));
        }
    }

    private static void record(Turn turn, String sender, Reading reading) {
        StateKey<int[]> key = StateKey.of(sender, int[].class);
        int[] before = turn.get(key, new int[0]);
        int[] after = Arrays.copyOf(before, before.length + 1);
        after[before.length] = reading.number();
        turn.set(key, after);
        if (reading.hopTo() != null) {
            turn.hop(reading.hopTo());
        }
    }
}
