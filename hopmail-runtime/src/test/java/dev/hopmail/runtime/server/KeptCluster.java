package dev.hopmail.runtime.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Connector;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.bundle.BundleCode;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.host.BuiltInCode;
import dev.hopmail.runtime.host.HostProcess;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;

/** A folder's servers, and its hosts on request, in this process. */
final class KeptCluster implements AutoCloseable {
    static final String CONNECTOR = "breakers";

    final ClientNode client;
    private final ClusterFolder folder;
    private final ClusterMap map;
    private final List<ServerProcess> servers = new ArrayList<>();
    private final List<HostProcess> hosts = new ArrayList<>();
    private final List<Network> networks = new ArrayList<>();

    KeptCluster(ClusterFolder folder, ClusterMap map) throws IOException {
        this.folder = folder;
        this.map = map;
        for (ClusterMap.Server server : map.servers()) {
            servers.add(ServerProcess.start(
                    network(server.name()),
                    new ServerProcess.Settings(
                            map,
                            folder.data(server.name()),
                            server.address(),
                            Observer.NONE,
                            keepingPointers(),
                            null)));
        }
        client = Hopmail.connect(map.seeds(), folder.credentials(ClusterFolder.ADMIN));
    }

    /** An archive's pointers would otherwise expire before they could be counted. */
    private static Tuning keepingPointers() {
        Tuning usual = Tuning.DEFAULT;
        return new Tuning(
                Duration.ofDays(36_500).toMillis(),
                usual.laneIdleMillis(),
                usual.restMillis(),
                usual.chainLimit(),
                usual.hostSilenceMillis(),
                usual.handlerMillis(),
                usual.pieceBytes(),
                usual.batchMicros(),
                usual.returnMillis(),
                usual.returnAgents(),
                usual.gatherMillis(),
                usual.gatherPackets(),
                usual.addressDepots(),
                usual.relayMillis(),
                usual.relayServers(),
                usual.rehearsalTurns(),
                usual.leastGapPercent());
    }

    private Network network(String name) {
        networks.add(new Network(Credentials.load(folder.credentials(name))));
        return networks.getLast();
    }

    void startHosts(Function<Connector.Command, CompletableFuture<Connector.Result>> device) {
        Connector connector = new Connector() {
            @Override
            public boolean storesIds() {
                return true;
            }

            @Override
            public CompletableFuture<Result> perform(Command command) {
                return device.apply(command);
            }
        };
        for (ClusterMap.Host host : map.hosts()) {
            Network network = network(host.name());
            BundleCode code = BundleCode.over(
                    new BuiltInCode(),
                    network,
                    map.seeds(),
                    folder.data(host.name()).resolve("bundles"));
            hosts.add(HostProcess.start(network, map.seeds(), code, Map.of(CONNECTOR, connector), null));
        }
        hosts.forEach(host -> host.ready().join());
    }

    String diary(String agent) {
        return client.peek(agent).join().get(Keeper.DIARY).orElse("");
    }

    static <T> void await(String what, Supplier<T> actual, T expected) {
        long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        T seen = actual.get();
        while (!expected.equals(seen) && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            seen = actual.get();
        }
        assertThat(seen).as(what).isEqualTo(expected);
    }

    /** The servers go first, so that they record no host's failure. */
    @Override
    public void close() throws IOException {
        client.close();
        for (ServerProcess server : servers) {
            server.close();
        }
        hosts.forEach(HostProcess::close);
        networks.forEach(Network::close);
    }
}
