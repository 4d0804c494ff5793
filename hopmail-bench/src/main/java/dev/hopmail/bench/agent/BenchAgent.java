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
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Plays one agent of a workload. Each handler is one {@link Move}. */
public final class BenchAgent implements Agent {
    public static final String TYPE = "BenchAgent";

    private final Supplier<Surroundings> surroundings;

    public BenchAgent() {
        this(Noticeboard::ofThisHost);
    }

    public BenchAgent(Supplier<Surroundings> surroundings) {
        this.surroundings = surroundings;
    }

    private void play(Turn turn, Consumer<Move> action) {
        Move move = new Move(surroundings.get(), turn);
        action.accept(move);
        move.finish();
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        Payload payload = message.payload();
        if (payload.kind().isEmpty()) {
            play(turn, move -> move.apply(payload));
        } else {
            play(turn, move -> move.obey(Codec.of(Cue.class).decode(payload.bytes())));
        }
    }

    @Override
    public void onArrival(Turn turn, Arrival arrival) {
        play(turn, move -> move.arrive(arrival.cause()));
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        play(turn, move -> move.ring(timer));
    }

    @Override
    public void onHopFailed(Turn turn, HopFailure failure) {
        play(turn, Move::hopFailed);
    }

    @Override
    public void onOutcome(Turn turn, Outcome outcome) {
        play(turn, _ -> {});
    }
}
