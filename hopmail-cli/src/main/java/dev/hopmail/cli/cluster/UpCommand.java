package dev.hopmail.cli.cluster;

import dev.hopmail.cli.FolderOption;
import dev.hopmail.cli.Table;
import dev.hopmail.connectors.Connectors;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.runtime.cluster.ChildProcess;
import dev.hopmail.runtime.cluster.ClusterFile;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.MachinesFile;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.cluster.ProcessGroup;
import dev.hopmail.runtime.cluster.Supervisor;
import dev.hopmail.runtime.operate.Operator;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "up",
        description = "Run a whole trial cluster on this machine, until Ctrl-C. Its data stays for the next time.")
public final class UpCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    @Mixin
    private final FolderOption folder = new FolderOption();

    @Option(names = "--hosts", paramLabel = "N", description = "Default: 6.")
    private int hosts = 6;

    @Option(names = "--regions", paramLabel = "N", description = "Default: 3, or one for each host if they are fewer.")
    private int regions;

    @Option(names = "--servers", paramLabel = "N", description = "Default: the fewest that the other options allow.")
    private int servers;

    @Option(
            names = "--district-size",
            paramLabel = "N",
            description =
                    "The most hosts that share a depot. Default: a district for each leading server, and each region at least.")
    private int districtSize;

    @Option(names = "--group-size", paramLabel = "N", description = "3 to 6. Default: 3.")
    private int groupSize;

    @Option(
            names = "--homes",
            paramLabel = "N",
            description = "Default: one for each server, or for every fifth of 16 or more.")
    private int homes;

    @Option(names = "--home-servers", paramLabel = "N", description = "Servers that run only homes. Default: none.")
    private int homeServers;

    @Option(
            names = "--spares",
            paramLabel = "N",
            description = "Servers that wait to replace one that stays down. Default: none.")
    private int spares;

    @Option(
            names = "--port",
            paramLabel = "N",
            description = "The first of two ports for each server, or 0 for any that are free. Default: 7400.")
    private int port = MachinesFile.DEFAULT_PORT;

    @Option(
            names = "--connector",
            paramLabel = "NAME.KEY=VALUE",
            description = "A setting of the hosts' connectors. It is kept in the cluster file.")
    private Map<String, String> connectors = Map.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = command.commandLine().getOut();
        ClusterFolder here = folder.folder();
        boolean isNew = !here.exists();
        if (isNew) {
            ClusterMap map = plan();
            Connectors.checkFor(
                    connectors, map.hosts().stream().map(ClusterMap.Host::name).toList());
            // Checked first, since a cluster keeps its ports once its folder exists.
            for (String address : map.seeds()) {
                Ports.requireFree(address);
            }
            ClusterFolder.create(here.path(), map, connectors);
        } else {
            reuse(here);
            if (here.founding().unused()) {
                // "hopmail init" made it, or its owner has deleted founded/ to start afresh.
                here.founding().permit();
            }
        }
        // Ctrl-C reaches the hosts too, and a drain of them all would have nowhere to go.
        ProcessGroup<ChildProcess> cluster =
                ProcessGroup.in(here).hostArguments("--drain-timeout", "0s").build();
        try (Supervisor supervisor = new Supervisor(cluster, Planner.LOCAL_MACHINE, Duration.ZERO, out::println)) {
            out.println((isNew ? "Starting a new trial cluster in " : "Starting the trial cluster in ") + here.path());
            if (!isNew) {
                cluster.forgetRemovedHosts();
                cluster.startPaced(cluster.hosts());
                awaitRepairs(cluster, out);
            }
            cluster.start();
            describe(cluster, out);
            supervisor.run();
        }
        return 0;
    }

    /** As after the folder was copied or moved to another disk. The servers must run meanwhile. */
    private static void awaitRepairs(ProcessGroup<ChildProcess> cluster, PrintWriter out) throws IOException {
        if (cluster.folder().hasCredentials(ClusterFolder.ADMIN)) {
            try (ClientNode client = cluster.connect()) {
                new Operator(client).awaitRepairs(why -> out.println("It waits for you, in another terminal. " + why));
            }
        }
    }

    private ClusterMap plan() throws IOException {
        int regionCount = regions == 0 ? Math.min(3, hosts) : regions;
        if (hosts < 1 || hosts > 2_000 || regionCount < 1 || regionCount > hosts || servers < 0 || servers > 100) {
            throw new IllegalArgumentException(
                    "a trial cluster has 1 to 2000 hosts, no more regions than hosts, and at most 100 servers");
        }
        Layout layout = new Layout(districtSize, groupSize, homes, homeServers, spares);
        int count = servers == 0 ? layout.leastServers() : servers;
        List<String> addresses = port == 0 ? Ports.free(count) : Ports.from(port, count);
        return Planner.local(Planner.split(hosts, regionCount), addresses, layout, BuiltInTypes.offered());
    }

    /** The same command line must work twice, but one that asks for another shape must not be ignored in silence. */
    private void reuse(ClusterFolder here) throws IOException {
        ClusterFile file = here.read();
        if (!file.map().trial()) {
            throw new IllegalArgumentException(
                    here.path() + " holds a cluster of several machines; run this one's share with \"hopmail start\"");
        }
        boolean shaped = command.commandLine().getParseResult().matchedOptions().stream()
                .anyMatch(option -> !Set.of("--dir", "--connector").contains(option.longestName()));
        if (shaped) {
            ClusterMap asked = plan();
            boolean samePorts = port == 0 || asked.seeds().equals(file.map().seeds());
            if (!samePorts || !shapeOf(asked).equals(shapeOf(file.map()))) {
                throw new IllegalArgumentException(
                        here.path() + " holds a cluster of another shape or on other ports; run \"hopmail up\" "
                                + "without those options to keep it, or choose another folder with --dir");
            }
        }
        if (!connectors.isEmpty()) {
            Map<String, String> settings = new HashMap<>(file.connectors());
            settings.putAll(connectors);
            Connectors.open(settings);
            here.write(new ClusterFile(file.map(), settings, file.lastingSeeds()));
        }
    }

    /** What the options decide. The rest is the planner's choice, which may differ between releases. */
    private List<Object> shapeOf(ClusterMap map) {
        Topology topology = new Topology(map);
        return List.of(
                map.hosts().stream().map(ClusterMap.Host::region).toList(),
                map.servers().size(),
                topology.members(ClusterMap.ROSTER).size(),
                topology.homes().size(),
                districtSize == 0 ? 0 : topology.depots().size(),
                map.groups().stream()
                        .flatMap(group -> group.members().stream())
                        .distinct()
                        .count());
    }

    private static void describe(ProcessGroup<ChildProcess> cluster, PrintWriter out) {
        ClusterMap map = cluster.folder().map();
        Table table = new Table("NAME", "REGION", "PROCESS", "AT");
        map.servers()
                .forEach(server -> table.row(
                        server.name(),
                        server.region(),
                        cluster.process(server.name()).pid(),
                        server.address()));
        map.hosts()
                .forEach(host -> table.row(
                        host.name(), host.region(), cluster.process(host.name()).pid(), "depot " + host.depot()));
        table.print(out);
        out.println("Ready. It is all on one machine, so it survives the loss of a process but not of this disk.");
        out.println("In another terminal, try \"hopmail status\". Ctrl-C stops it.");
    }
}
