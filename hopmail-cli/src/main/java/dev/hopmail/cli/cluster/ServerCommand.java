package dev.hopmail.cli.cluster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.gateway.Gateway;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.DevicesFile;
import dev.hopmail.runtime.net.Addresses;
import dev.hopmail.runtime.net.Halt;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.rehearsal.Understudy;
import dev.hopmail.runtime.server.ServerProcess;
import dev.hopmail.runtime.tls.IssuerFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Run one server, with its share of the depots, homes and roster.")
public final class ServerCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(ServerCommand.class);

    @Mixin
    private final ProcessOptions process = new ProcessOptions();

    @Option(
            names = "--data",
            paramLabel = "FOLDER",
            description = "Where it keeps its logs. Default: data/NAME in the cluster's folder.")
    private @Nullable Path data;

    @Option(
            names = "--listen",
            paramLabel = "ADDRESS",
            description = "Such as 0.0.0.0:7400. Default: its address in the cluster file.")
    private @Nullable String listen;

    @Option(
            names = "--http",
            paramLabel = "ADDRESS",
            description = "Where it serves the HTTP API and console, or off. Default: the port after its own.")
    private @Nullable String http;

    @Option(
            names = "--restartable",
            description = "Says that a service manager restarts it, so that \"hopmail servers restart\" may end it.")
    private boolean restartable;

    @Option(
            names = "--trace",
            paramLabel = "FOLDER",
            hidden = true,
            description = "Records each committed turn, for the bench.")
    private @Nullable Path trace;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Tuning tuning = process.tuning();
        ClusterFolder folder = process.folder.folder();
        ClusterMap seed = folder.map();
        ClusterMap.Server self = new Topology(seed).server(process.name);
        if (self == null) {
            throw new IllegalArgumentException(folder.clusterFile() + " has no server named " + process.name + ", only "
                    + Names.summary(
                            seed.servers().stream().map(ClusterMap.Server::name).toList()));
        }
        String address = listen == null ? self.address() : Names.checkAddress(listen);
        if (listen == null && !seed.trial()) {
            Addresses.checkReachable(address);
        }
        if (http != null && !http.equals("off")) {
            // Before it joins its groups, which would otherwise see it come and go.
            Addresses.parse(http);
        }
        Network network = process.network(Identity.Role.SERVER);
        Observer observer = network.hooks().observer(trace);
        // There is no orderly shutdown: all that was acknowledged is synced, and one way to stop is one way to test.
        Runnable exit = () -> {
            LOG.info("an operator asked for a restart");
            Halt.now(Halt.RESTART_STATUS);
        };
        ServerProcess server = ServerProcess.start(
                network,
                new ServerProcess.Settings(
                        seed,
                        data == null ? folder.data(process.name) : data,
                        address,
                        observer,
                        tuning,
                        restartable ? exit : null,
                        DevicesFile.read(folder),
                        folder.founding().path()));

        server.signWith(new IssuerFolder(folder.issuerFolder(), network.credentials()));
        if (!"off".equals(http)) {
            Gateway.start(network, http == null ? Names.httpAddressOf(address) : http, seed.seeds(), server::verdict);
        }
        Understudy.standBy(server::members, network, tuning);
        network.hooks().ready();
        return ProcessOptions.serveForever();
    }
}
