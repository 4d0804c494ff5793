package dev.hopmail.bench.swarm;

import dev.hopmail.api.Connector;
import dev.hopmail.bench.breaker.BreakerConnector;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.host.Code;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.fault.Faults;
import dev.hopmail.runtime.host.HostProcess;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.tls.Credentials;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One host of a swarm, across its restarts. It is a host without a disk, so each start knows nothing of the last. */
final class SwarmHost {
    /** What a swarm's hosts have in common. */
    record Shared(ClusterFolder folder, List<String> seeds, String breaker, Code code) {}

    private record Life(Network network, HostProcess host, SwarmThread.Seat seat) {}

    /** They outlast a restart, as those of a process do. */
    final Faults faults;

    private final String name;
    private final Shared shared;
    private final SwarmThread thread;
    private @Nullable Life life;
    private boolean paused;

    SwarmHost(String name, Shared shared, SwarmThread thread, Faults faults) {
        this.name = name;
        this.shared = shared;
        this.thread = thread;
        this.faults = faults;
    }

    /** Starts or resumes it. The result completes once its depot has accepted this start. */
    synchronized CompletableFuture<Void> start() {
        Life running = life == null ? boot() : life;
        life = running;
        paused = false;
        wake();
        return running.host().ready();
    }

    private Life boot() {
        Network network = new Network(Credentials.load(shared.folder().credentials(name)), faults);
        SwarmThread.Seat seat = thread.seat(network);
        Map<String, Connector> devices =
                Map.of(BreakerConnector.NAME, new BreakerConnector(Map.of("host", name, "address", shared.breaker())));
        HostProcess host = HostProcess.start(network, shared.seeds(), shared.code(), devices, null);
        host.describe(HostProfile.of(List.of(), devices.values()));
        host.onDistrict(district -> network.distrust(district.version(), district.revokedServers()));
        return new Life(network, host, seat);
    }

    synchronized void kill() {
        if (life != null) {
            // Only its thread can close its sockets.
            life.seat().thaw().join();
            life.host().close();
            life.network().close();
            life = null;
        }
    }

    synchronized void pause() {
        paused = true;
        freeze();
    }

    synchronized void freeze() {
        if (life != null) {
            life.seat().freeze().join();
        }
    }

    /** Ends a {@link #freeze}, but not a {@link #pause}. */
    synchronized void wake() {
        if (life != null && !paused) {
            var _ = life.seat().thaw();
        }
    }
}
