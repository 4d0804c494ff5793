package dev.hopmail.verify.agent;

import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.util.Optional;

/**
 * The first steps of a history, which its witness no longer keeps.
 *
 * @param digest of those steps as it found them in its state, which proves that a copy is true
 */
public record Forgotten(int steps, long digest) {
    public static final StateKey<Forgotten> KEY = StateKey.of("forgotten", Forgotten.class);
    public static final Forgotten NOTHING = new Forgotten(0, 0);

    public Forgotten plus(Optional<Step> next) {
        // Unlike an enum's hash code, the text is the same in every process.
        return new Forgotten(steps + 1, 31 * digest + next.toString().hashCode());
    }

    static void forgetBefore(Turn turn, int number) {
        Forgotten forgotten = turn.get(KEY, NOTHING);
        while (forgotten.steps < number) {
            StateKey<Step> key = Witness.step(forgotten.steps);
            forgotten = forgotten.plus(turn.get(key));
            turn.remove(key);
        }
        turn.set(KEY, forgotten);
    }
}
