package dev.hopmail.sim.load;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.sim.check.CanaryContained;
import dev.hopmail.sim.world.Dice;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * One of a ring of agents that hop, and send numbered letters to the next.
 *
 * @param candidate whether this is the canary's code
 * @param failsFor the agents for which every turn throws
 */
public record Trier(
        Dice dice,
        List<String> hosts,
        List<String> ring,
        BooleanSupplier sending,
        boolean candidate,
        Predicate<String> failsFor)
        implements Agent {
    public static final String TYPE = "Trier";
    private static final StateKey<Integer> SENT = StateKey.of("sent", Integer.class);
    private static final StateKey<Integer> RECEIVED = StateKey.of("received", Integer.class);

    public Trier asCandidate(Predicate<String> victims) {
        return new Trier(dice, hosts, ring, sending, true, victims);
    }

    @Override
    public void onArrival(Turn turn, Arrival arrival) {
        rest(turn);
        finish(turn, false);
    }

    @Override
    public void onTimer(Turn turn, Timer timer) {
        if (sending.getAsBoolean()) {
            turn.set(SENT, turn.get(SENT, 0) + 1);
            turn.send(ring.get((ring.indexOf(turn.self()) + 1) % ring.size()), turn.get(SENT, 0));
            if (dice.chance(0.3)) {
                turn.hop(dice.pick(hosts));
            }
        }
        rest(turn);
        finish(turn, false);
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        int expected = turn.get(RECEIVED, 0) + 1;
        turn.set(RECEIVED, expected);
        finish(turn, message.as(Integer.class) != expected);
    }

    private void rest(Turn turn) {
        turn.setTimer("next", Duration.ofMillis(dice.between(50, 500)));
    }

    private void finish(Turn turn, boolean misnumbered) {
        if (failsFor.test(turn.self())) {
            throw new IllegalStateException("the candidate has a bug");
        }
        turn.note(new CanaryContained.Note(candidate, turn.get(SENT, 0), turn.get(RECEIVED, 0), misnumbered).encode());
    }
}
