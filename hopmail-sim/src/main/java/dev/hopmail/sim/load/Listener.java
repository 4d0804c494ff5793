package dev.hopmail.sim.load;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.Message;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.sim.check.MatchesReached;
import dev.hopmail.sim.world.Dice;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** An agent that hears broadcasts while it hops. One with a fickle name also changes its tag, and may retire. */
public final class Listener implements Agent {
    public static final String TYPE = "Listener";

    static final String TAG = "feeder";
    static final String FICKLE = "-fickle";
    /** One starts with another, and two are as long as each other. */
    static final List<String> FEEDERS = List.of("1", "12", "13");

    private final Dice dice;
    private final List<String> hosts;
    private final BooleanSupplier restless;
    private final long longestStayMillis;

    public Listener(Dice dice, List<String> hosts, BooleanSupplier restless) {
        this.dice = dice;
        this.hosts = hosts;
        this.restless = restless;
        this.longestStayMillis = dice.anyScale(20, 1_000);
    }

    @Override
    public void onArrival(Turn turn, Arrival arrival) {
        if (turn.tag(TAG).isEmpty()) {
            turn.tag(TAG, dice.pick(FEEDERS));
        }
        rest(turn);
        note(turn, "", false);
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        boolean fickle = turn.self().endsWith(FICKLE);
        boolean retires = fickle && dice.chance(0.03);
        if (retires) {
            turn.retire();
        } else if (fickle && dice.chance(0.1)) {
            turn.untag(TAG);
        } else if (fickle && dice.chance(0.4)) {
            turn.tag(TAG, dice.pick(FEEDERS));
        }
        turn.hop(dice.pick(hosts));
        rest(turn);
        note(turn, "", retires);
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        if (dice.chance(0.2)) {
            turn.reply("heard");
        }
        note(turn, message.as(String.class), false);
    }

    private void rest(Turn turn) {
        if (restless.getAsBoolean()) {
            turn.setTimer("move on", Duration.ofMillis(dice.between(0, longestStayMillis)));
        }
    }

    private static void note(Turn turn, String heard, boolean retires) {
        turn.note(new MatchesReached.Note(turn.tag(TAG).orElse(""), heard, retires).encode());
    }
}
