package dev.hopmail.cli.cluster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.operate.Operator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "servers",
        description = "Add, replace, remove or restart servers, or reshape their groups.",
        subcommands = {
            ServersCommand.Add.class,
            ServersCommand.Replace.class,
            ServersCommand.Remove.class,
            ServersCommand.Restart.class,
            ReshapeCommand.GroupSize.class,
            ReshapeCommand.Quorum.class
        })
public final class ServersCommand {
    private ServersCommand() {}

    @Command(name = "add", description = "Add a server, which takes its share of the groups once it runs.")
    static final class Add extends OperatorCommand {
        @Parameters(
                paramLabel = "NAME",
                arity = "0..1",
                description =
                        "One that the cluster has never had. Default: the server at that address, or the next number.")
        private @Nullable String name;

        @Option(names = "--region", required = true, paramLabel = "NAME", description = "Its region.")
        private String region = "";

        @Option(
                names = "--address",
                paramLabel = "HOST:PORT",
                description = "Where others reach it. In a trial cluster, by default a free port.")
        private @Nullable String address;

        @Option(
                names = "--machine",
                paramLabel = "NAME",
                description = "Its machine. In a trial cluster, by default this one.")
        private @Nullable String machine;

        @Option(names = "--site", paramLabel = "NAME", description = "Its building, if other servers may share that.")
        private String site = "";

        @Option(names = "--spare", description = "Give it no groups until it replaces another server.")
        private boolean spare;

        @Override
        int run(Operator operator) throws IOException {
            ClusterMap map = operator.map();
            if (!map.trial() && (address == null || machine == null)) {
                throw new IllegalArgumentException("give the server's --address and --machine");
            }
            ClusterMap.Server server = describedIn(map);
            connection.folder().requireOwnName(new Identity(Identity.Role.SERVER, server.name()));
            operator.addServer(server, spare);
            String next = enrol(operator.map(), Identity.Role.SERVER, List.of(server.name()), server.machine());
            output.print(
                    server,
                    "Added " + server.name() + " at " + server.address()
                            + (spare ? " as a spare. " : ". Once it runs, it takes its share of the groups. ") + next);
            return 0;
        }

        private ClusterMap.Server describedIn(ClusterMap map) throws IOException {
            for (ClusterMap.Server known : map.servers()) {
                if (isRepeatFor(known) && !map.retiring().contains(known.name())) {
                    return known;
                }
            }
            return new ClusterMap.Server(
                    name == null ? Names.nextServer(map) : name,
                    address == null ? Ports.free(1).getFirst() : address.strip(),
                    region.strip(),
                    machine == null ? map.servers().getFirst().machine() : machine,
                    site);
        }

        /** Whether the command names that server or its address, and says nothing else of it. */
        private boolean isRepeatFor(ClusterMap.Server known) {
            return (name != null || address != null)
                    && (name == null || name.equals(known.name()))
                    && (address == null || address.equals(known.address()))
                    && (machine == null || machine.equals(known.machine()))
                    && (site.isEmpty() || site.equals(known.site()))
                    && region.strip().equals(known.region());
        }
    }

    abstract static class Leave extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "SERVER", description = "The server that leaves, running or not.")
        private String name = "";

        @Option(names = "--wait", paramLabel = "TIME", description = "How long to follow the move. Default: 1h.")
        private Duration wait = Duration.ofHours(1);

        final int leave(Operator operator, String heir) throws IOException {
            operator.removeServer(name, heir);
            refreshFolder(operator.awaitRemoved(name, wait, left -> progress(left + " groups still to move")));
            output.print(
                    Map.of("removed", name), name + " has left and its identity is revoked. It is safe to switch off.");
            return 0;
        }
    }

    @Command(name = "replace", description = "Move all of a server's groups to a running spare, and remove it.")
    static final class Replace extends Leave {
        @Parameters(index = "1", paramLabel = "SPARE", description = "The server that takes its place.")
        private String heir = "";

        @Override
        int run(Operator operator) throws IOException {
            return leave(operator, heir);
        }
    }

    @Command(name = "remove", description = "Spread a server's groups over the others, and remove it.")
    static final class Remove extends Leave {
        @Override
        int run(Operator operator) throws IOException {
            return leave(operator, "");
        }
    }

    @Command(
            name = "restart",
            description = "Restart servers one at a time, waiting for each to be verified in all its groups.")
    static final class Restart extends OperatorCommand {
        @Parameters(paramLabel = "SERVER", description = "Default: all of them.")
        private List<String> names = List.of();

        @Option(names = "--wait", paramLabel = "TIME", description = "How long each may take. Default: 5m.")
        private Duration wait = Duration.ofMinutes(5);

        @Override
        int run(Operator operator) {
            List<String> servers = names.isEmpty()
                    ? operator.map().servers().stream()
                            .map(ClusterMap.Server::name)
                            .toList()
                    : names;
            operator.restart(servers, wait, this::progress);
            output.print(Map.of("restarted", servers), "Restarted " + Names.summary(servers) + ".");
            return 0;
        }
    }
}
