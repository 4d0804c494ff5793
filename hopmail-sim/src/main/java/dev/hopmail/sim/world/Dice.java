package dev.hopmail.sim.world;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Seeded choices. */
public final class Dice {
    private final SplittableRandom random;

    public Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    public boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Both bounds are included. */
    public int between(int low, int high) {
        return random.nextInt(low, high + 1);
    }

    public long between(long low, long high) {
        return random.nextLong(low, high + 1);
    }

    /** Each order of magnitude between the bounds is as likely as any other. */
    public long anyScale(long low, long high) {
        return (long) (low * StrictMath.pow((double) high / low, random.nextDouble()));
    }

    /** An exponentially distributed wait. */
    public long around(long mean) {
        return (long) (-mean * StrictMath.log(1 - random.nextDouble()));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public int oneOf(int... choices) {
        return choices[random.nextInt(choices.length)];
    }

    public byte[] bytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }

    public RandomGenerator split() {
        return random.split();
    }
}
