package dev.hopmail.sim.source;

import dev.hopmail.api.Connector;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a device's buffer, at its own host and at a standby at once.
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

        var _ = new Reader(
                world,
                device,
                process.eras().own().number(),
                (boot, _, record) -> inlet.source(DEVICE)
                        .boot("b" + boot)
                        .counting(1)
                        .creating(Sink.TYPE)
                        .send(record),
                0,
                () -> process.alive() && life == ownLife);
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
