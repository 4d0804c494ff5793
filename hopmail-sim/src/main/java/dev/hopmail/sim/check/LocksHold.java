package dev.hopmail.sim.check;

import dev.hopmail.api.Connector;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * After a restore, nothing reaches a shared connector, or a device that was commanded after the cut, before an operator has
 * unlocked it. For runs in which every restore is of one cut of the first era.
 */
public final class LocksHold extends Checker {
    private record Sent(long era, long cut) {}

    private final World world;
    /** By id, the cut number under which each command was last released. */
    private final Map<String, Long> released = new HashMap<>();

    private final Map<Target, Set<Sent>> sent = new HashMap<>();
    private final Set<Long> unlockedEras = new HashSet<>();
    private long firstEra;
    private long restoredCut;

    public LocksHold(World world) {
        super(world);
        this.world = world;
    }

    public void watch(SimCluster cluster) {
        firstEra = cluster.founding().map().era();
        cluster.network().tap((_, _, frame, _) -> {
            if (frame instanceof DepotFrame.Perform order && !order.recall()) {
                released.put(order.effect().id(order.agent(), order.number()), order.cut());
            }
            return true;
        });
    }

    public void restoring(long cut) {
        restoredCut = cut;
    }

    /** An operator is about to end that era's locks. */
    public void unlocking(long era) {
        unlockedEras.add(era);
    }

    /** A host has handed that command to its connector. */
    public void handed(Connector.Command command, boolean shared) {
        Set<Sent> earlier =
                sent.computeIfAbsent(Target.oneDevice(command.host(), command.device()), _ -> new HashSet<>());
        if (command.era() != firstEra && !unlockedEras.contains(command.era())) {
            world.reach("a command was sent while others were locked");
            boolean lost = earlier.stream()
                    .anyMatch(
                            each -> each.era() < command.era() && (each.era() != firstEra || each.cut() > restoredCut));
            require(
                    !shared && !lost,
                    () -> command.id() + " reached " + command.device() + " of " + command.host()
                            + " before it was unlocked");
        }
        if (!shared) {
            earlier.add(new Sent(command.era(), released.getOrDefault(command.id(), 0L)));
        }
    }
}
