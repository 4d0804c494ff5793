package dev.hopmail.bench.agent;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.HopFailure;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.core.codec.Codec;
import java.util.function.Supplier;

/** Plays one agent of a workload. Each handler is one {@link Move}. */
public final class BenchAgent implements Agent {
    public static final String TYPE = "BenchAgent";

    private final Supplier<Surroundings> surroundings;
    private String name = "";
    private int number;

    public BenchAgent() {
        this(Noticeboard::ofThisHost);
    }

    public BenchAgent(Supplier<Surroundings> surroundings) {
        this.surroundings = surroundings;
    }

    private Move move(Turn turn) {
        if (!turn.self().equals(name)) {
            name = turn.self();
            number = Naming.number(name);
        }
        return new Move(surroundings.get(), turn, number);
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        Payload payload = message.payload();
        Move move = move(turn);
        if (payload.kind().isEmpty()) {
            move.apply(payload.bytes());
        } else if (message.is(Readings.Report.class)) {
            move.apply(message.as(Readings.Report.class).letter());
        } else {
            move.obey(Codec.of(Cue.class).decode(payload.bytes()));
        }
        move.finish();
    }

    @Override
    public void onArrival(Turn turn, Arrival arrival) {
        Move move = move(turn);
        move.arrive(arrival.cause());
        move.finish();
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        Move move = move(turn);
        move.ring(timer);
        move.finish();
    }

    @Override
    public void onHopFailed(Turn turn, HopFailure failure) {
        Move move = move(turn);
        move.hopFailed();
        move.finish();
    }

    @Override
    public void onOutcome(Turn turn, Outcome outcome) {
        move(turn).finish();
    }
}
