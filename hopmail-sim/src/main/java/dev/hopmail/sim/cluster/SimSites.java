package dev.hopmail.sim.cluster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.failover.SiteSwitch;
import dev.hopmail.core.failover.Waiter;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** An operator's machine, for {@code hopmail failover} and {@code rejoin}. They run the world, so no event can call them. */
public final class SimSites implements Waiter {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final SimCluster cluster;
    private final SimMachine machine;
    private final List<String> said = new ArrayList<>();

    /** It is not among the cluster's machines, so only its caller kills it or cuts it off. */
    public SimSites(SimCluster cluster, String region) {
        this.cluster = cluster;
        machine = new SimMachine(cluster.world(), "operator", region);
    }

    public SimMachine machine() {
        return machine;
    }

    /** Its progress so far. */
    public List<String> said() {
        return said;
    }

    public void failOver(String site, boolean withoutHosts, long patienceNanos) {
        List<String> seeds = cluster.topology().map().servers().stream()
                .filter(server -> server.region().equals(site))
                .map(server -> server.address())
                .toList();
        run(seeds.isEmpty() ? cluster.seeds() : seeds, sites -> sites.failOver(site, withoutHosts, patienceNanos));
    }

    public void rejoin(long patienceNanos) {
        run(cluster.topology().map().seeds(), sites -> {
            var _ = sites.rejoin(patienceNanos);
        });
    }

    private void run(List<String> seeds, Consumer<SiteSwitch> command) {
        ClientNode client = cluster.connect(machine, TIMEOUT, seeds);
        try {
            command.accept(new SiteSwitch(client, this, said::add));
        } finally {
            machine.kill();
        }
    }

    @Override
    public long nanos() {
        return cluster.world().now();
    }

    @Override
    public void await(BooleanSupplier condition, long mostNanos) {
        cluster.world()
                .runUntil(() -> condition.getAsBoolean() || !machine.up(), Math.clamp(mostNanos, 0, 60 * World.SECOND));
        if (!machine.up()) {
            throw new HopmailException(Problem.TIMEOUT, "the command was killed");
        }
    }
}
