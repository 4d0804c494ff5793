package dev.hopmail.sim.load;

import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.World;

/**
 * How likely a worker is to do each thing in a turn. Each seed leaves some out, since one habit can hide another's
 * bugs.
 */
public record Habits(
        double send,
        double burst,
        double hop,
        double timer,
        double effect,
        double create,
        double retire,
        double fail,
        int hotAgents,
        int stateBytes,
        long beatNanos) {

    public static Habits draw(Dice dice) {
        return new Habits(
                dice.between(5, 30) / 100.0,
                sometimes(dice, 0.2),
                sometimes(dice, 0.25),
                sometimes(dice, 0.15),
                sometimes(dice, 0.15),
                sometimes(dice, 0.02),
                sometimes(dice, 0.01),
                sometimes(dice, 0.01),
                dice.oneOf(0, 1, 2),
                dice.oneOf(16, 300, 3_000),
                dice.anyScale(150 * World.MILLI, 2 * World.SECOND));
    }

    private static double sometimes(Dice dice, double most) {
        return dice.chance(0.2) ? 0 : most * dice.between(1, 10) / 10;
    }
}
