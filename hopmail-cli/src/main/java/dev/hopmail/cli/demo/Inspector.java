package dev.hopmail.cli.demo;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The demo's agent. It writes down every number that it is sent, and does nothing itself about repeats or gaps. */
public final class Inspector implements Agent {
    /** From the control room: pass this number on to a colleague, and perhaps hop or operate a breaker. */
    public record Order(
            int number,
            String colleague,
            @Nullable String hopTo,
            @Nullable String breaker) {}

    /** From a colleague. */
    public record Note(int number) {}

    /** Answered with {@link Here}. */
    public record RollCall() {}

    public record Here(String host, long incarnation) {}

    /** For the breaker. */
    public record Operate(int order) {}

    public static final StateKey<int[]> ORDERS = StateKey.of("orders", int[].class);
    public static final StateKey<int[]> NOTES = StateKey.of("notes", int[].class);
    public static final StateKey<int[]> CONFIRMED = StateKey.of("confirmed", int[].class);

    @Override
    public void onMessage(Turn turn, Message message) {
        if (message.is(Note.class)) {
            append(turn, NOTES, message.as(Note.class).number());
        } else if (message.is(RollCall.class)) {
            turn.reply(new Here(turn.host(), turn.incarnation()));
        } else {
            obey(turn, message.as(Order.class));
        }
    }

    private static void obey(Turn turn, Order order) {
        append(turn, ORDERS, order.number());
        turn.send(order.colleague(), new Note(order.number()));
        if (order.breaker() != null) {
            turn.effect(Effect.shared("breakers", order.breaker(), new Operate(order.number()))
                    .withoutDeadline());
        }
        if (order.hopTo() != null) {
            turn.hop(order.hopTo());
        }
    }

    @Override
    public void onOutcome(Turn turn, Outcome outcome) {
        if (outcome.status() == Outcome.Status.CONFIRMED) {
            append(turn, CONFIRMED, Integer.parseInt(outcome.detail()));
        }
    }

    private static void append(Turn turn, StateKey<int[]> key, int number) {
        int[] before = turn.get(key, new int[0]);
        int[] after = Arrays.copyOf(before, before.length + 1);
        after[before.length] = number;
        turn.set(key, after);
    }
}
