package dev.hopmail.sim.fault;

import dev.hopmail.sim.world.World;
import java.util.LinkedHashSet;

/** Undoes each fault when its time is up, or when the cluster is healed. */
final class Repairs {
    private final World world;
    private final LinkedHashSet<Runnable> due = new LinkedHashSet<>();

    Repairs(World world) {
        this.world = world;
    }

    /** From shorter than a heartbeat to longer than any timeout. */
    long outage() {
        return world.dice().anyScale(20 * World.MILLI, 5 * World.SECOND);
    }

    void later(Runnable repair) {
        due.add(repair);
        world.after(outage(), () -> {
            if (due.remove(repair)) {
                repair.run();
            }
        });
    }

    void makeAll() {
        while (!due.isEmpty()) {
            due.removeFirst().run();
        }
    }
}
