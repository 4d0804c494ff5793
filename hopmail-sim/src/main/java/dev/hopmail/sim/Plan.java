package dev.hopmail.sim;

import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.fault.Fault;
import dev.hopmail.sim.load.Habits;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * All that a seed decides before its run starts.
 *
 * @param bitsPerSecond of each machine's line, or 0 for no limit
 */
public record Plan(
        Shape shape,
        Habits habits,
        List<Fault> faults,
        long faultGapNanos,
        long stormNanos,
        int fragmentBytes,
        long bitsPerSecond,
        Capacity capacity) {
    public static Plan draw(Dice dice) {
        List<Fault> faults = new ArrayList<>();
        double share = dice.oneOf(15, 40, 80) / 100.0;
        for (Fault fault : Fault.values()) {
            // Repeats and reordering are what most of the mail rules are for.
            if (dice.chance(fault == Fault.BAD_WEATHER ? 0.8 : share)) {
                faults.add(fault);
            }
        }
        return new Plan(
                shape(dice),
                Habits.draw(dice),
                faults,
                dice.anyScale(250 * World.MILLI, 2 * World.SECOND),
                dice.between(8, 20) * World.SECOND,
                dice.oneOf(128, 1 << 10, Frame.FRAGMENT_BYTES),
                dice.oneOf(0, 0, 100, 1_000) * 1_000_000L,
                dice.chance(0.25)
                        ? new Capacity(dice.anyScale(World.MICRO, 50 * World.MICRO), 20)
                        : Capacity.UNLIMITED);
    }

    private static Shape shape(Dice dice) {
        int groupSize = dice.oneOf(3, 3, 3, 5, 3, 4, 4, 6);
        int districtSize = dice.oneOf(1, 1, 2, 3);
        Tuning tuning = new Tuning(
                dice.oneOf(20, 300, 2_000),
                dice.oneOf(10, 100, 1_000),
                dice.oneOf(5, 100, 1_000),
                dice.oneOf(1, 2, 2, 4),
                dice.oneOf(600, 1_500),
                dice.oneOf(300, 2_000),
                dice.oneOf(64, 512, 128 << 10),
                dice.oneOf(100, 1_000, 5_000),
                200,
                1,
                dice.oneOf(20, 80),
                dice.oneOf(5, 3_000, 3_000),
                districtSize == 1 ? 2 : 0,
                4,
                0,
                0,
                Tuning.DEFAULT.leastGapPercent());
        return new Shape(
                groupSize + dice.between(0, 1),
                groupSize,
                dice.between(1, 2),
                Shape.numberedHosts(districtSize * dice.between(districtSize == 1 ? 2 : 1, 4)),
                districtSize,
                dice.anyScale(100 * World.MICRO, 20 * World.MILLI),
                dice.oneOf(4 << 10, 64 << 10, 1 << 20),
                tuning,
                new LogTuning(
                        100,
                        650,
                        dice.oneOf(256, 512 << 10),
                        dice.oneOf(16 << 10, 16 << 20),
                        dice.oneOf(1 << 10, 16 << 20)));
    }
}
