package dev.hopmail.verify.agent;

import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Mail that a witness sends as fast as the cluster lets it, until its timer is cancelled. Both ends keep only totals,
 * since a step for each message would outgrow their state.
 */
public final class Flood {
    public static final String TIMER = "flood";
    public static final StateKey<Totals> TOTALS = StateKey.of("flood", Totals.class);

    private static final int BURST = 100;

    public record Drop(long number, int nonce) {}

    /**
     * What a source has sent, or its sink has applied.
     *
     * @param nonces their sum, which differs if a drop came from a run that did not commit
     * @param misplaced how many did not bear the next number
     */
    public record Totals(long count, long nonces, long misplaced) {
        public static final Totals NONE = new Totals(0, 0, 0);

        Totals plus(Drop drop) {
            return new Totals(count + 1, nonces + drop.nonce(), misplaced + (drop.number() == count + 1 ? 0 : 1));
        }
    }

    private Flood() {}

    static void pour(Turn turn, String sink) {
        Totals sent = turn.get(TOTALS, Totals.NONE);
        for (int i = 0; i < BURST; i++) {
            Drop drop = new Drop(sent.count() + 1, ThreadLocalRandom.current().nextInt());
            turn.send(sink, drop);
            sent = sent.plus(drop);
        }
        turn.set(TOTALS, sent);
        // A time in the past, so that a clock that was ahead cannot stop the flood.
        turn.setTimer(TIMER, Instant.EPOCH.plusSeconds(1), sink);
    }

    static void take(Turn turn, Drop drop) {
        turn.set(TOTALS, turn.get(TOTALS, Totals.NONE).plus(drop));
    }
}
