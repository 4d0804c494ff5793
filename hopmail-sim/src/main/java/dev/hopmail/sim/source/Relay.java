package dev.hopmail.sim.source;

import dev.hopmail.api.Connector;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Source;
import dev.hopmail.core.node.Feature;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a device's buffer, at its own host and at a standby at once. Below level 8 it gives each boot a source of its own, and
 * it goes on so until its host restarts or the agent refuses that.
 */
final class Relay implements Connector {
    static final String DEVICE = "relay";
    static final List<String> HOSTS = List.of("host-1", "host-2");

    private final World world;
    private final Topic device;
    private final SimProcess process;
    private int life;

    Relay(World world, Topic device, SimProcess process) {
        this.world = world;
        this.device = device;
        this.process = process;
    }

    @Override
    public void start(Inlet inlet) {
        if (!HOSTS.contains(inlet.host())) {
            return;
        }
        int ownLife = ++life;
        if (process.eras().own().none()) {
            // Its reader stores the era with its progress, and a host that has never reached the cluster knows none.
            process.background(10 * World.MILLI, () -> {
                if (life == ownLife) {
                    start(inlet);
                }
            });
            return;
        }
        boolean declares = !device.mayBeDoubted || process.levels().has(Feature.SOURCE_EPOCHS);
        Reader reader = new Reader(
                world,
                device,
                process.eras().own().number(),
                (boot, _, record) ->
                        sourceOf(inlet, "b" + boot, declares, ownLife).send(record),
                0,
                () -> process.alive() && life == ownLife);
        if (!declares) {
            var _ = reader.endingEachEpoch();
        }
    }

    private Source sourceOf(Inlet inlet, String boot, boolean declares, int ownLife) {
        if (declares) {
            return inlet.source(DEVICE).boot(boot).counting(1).creating(Sink.TYPE);
        }
        return inlet.source(DEVICE + "/" + boot)
                .neverRestarts()
                .creating(Sink.TYPE)
                .retrying((_, failure) -> {
                    if (failure.problem() == Problem.CONFLICT && life == ownLife) {
                        world.reach("a boot's former name was refused");
                        start(inlet);
                    }
                    return true;
                });
    }

    @Override
    public void stop() {
        life++;
    }

    @Override
    public boolean storesIds() {
        return false;
    }

    @Override
    public CompletableFuture<Result> perform(Command command) {
        return CompletableFuture.completedFuture(new Result(false, "it takes no commands"));
    }
}
