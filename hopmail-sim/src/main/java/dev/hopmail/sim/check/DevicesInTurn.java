package dev.hopmail.sim.check;

import dev.hopmail.api.Connector;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One process of a host is given one attempt at a local device at a time, whichever agents command it. */
public final class DevicesInTurn extends Checker {
    // Only a frozen host has an attempt for so long, and then its depot may have given it up.
    private static final long FROZEN_NANOS = 2 * World.SECOND;

    private record Attempt(Connector.Command command, long nanos) {}

    private final World world;
    private final Map<String, Attempt> underWay = new HashMap<>();

    public DevicesInTurn(World world) {
        super(world);
        this.world = world;
    }

    public void handed(Connector.Command command, CompletableFuture<?> answer) {
        Attempt attempt = new Attempt(command, world.now());
        Attempt other = underWay.put(command.device(), attempt);
        require(
                other == null || other.command().era() != command.era() || world.now() - other.nanos() > FROZEN_NANOS,
                () -> command.id() + " was tried during an attempt at its device: " + other);
        var _ = answer.whenComplete((_, _) -> underWay.remove(command.device(), attempt));
    }
}
