package dev.hopmail.cli.cluster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.node.Identity;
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
        name = "hosts",
        description = "Add, move or remove hosts, and add districts.",
        subcommands = {
            HostsCommand.Add.class,
            HostsCommand.Move.class,
            HostsCommand.Balance.class,
            HostsCommand.Remove.class
        })
public final class HostsCommand {
    private HostsCommand() {}

    @Command(name = "add", description = "Add hosts, by default to their region's districts in turn.")
    static final class Add extends OperatorCommand {
        @Parameters(paramLabel = "NAME", arity = "1..*", description = "Names that the cluster has never had.")
        private List<String> names = List.of();

        @Option(names = "--region", required = true, paramLabel = "NAME", description = "Their region.")
        private String region = "";

        @Option(
                names = "--machine",
                paramLabel = "NAME",
                description = "Their machine. In a trial cluster, by default this one.")
        private @Nullable String machine;

        @Option(names = "--depot", paramLabel = "ID", description = "Put them in that depot's district.")
        private int depot;

        @Option(names = "--new-district", description = "Put them in a new district, with a depot of its own.")
        private boolean newDistrict;

        @Override
        int run(Operator operator) throws IOException {
            ClusterMap before = operator.map();
            if (machine == null && !before.trial()) {
                throw new IllegalArgumentException("give the hosts' --machine");
            }
            if (newDistrict && depot != 0) {
                throw new IllegalArgumentException("give --depot or --new-district, not both");
            }
            names.forEach(name -> connection.folder().requireOwnName(new Identity(Identity.Role.HOST, name)));
            String on = machine == null ? before.servers().getFirst().machine() : machine;
            String warning = operator.locks(names.getFirst()).restoreOpen() ? " " + LocksCommand.RESTORE_OPEN : "";
            operator.addHosts(
                    names.stream()
                            .map(name -> new ClusterMap.Host(name, region.strip(), on, depot, false))
                            .toList(),
                    newDistrict);
            ClusterMap map = operator.map();
            String next = enrol(map, Identity.Role.HOST, names, on);
            List<ClusterMap.Host> added = map.hosts().stream()
                    .filter(host -> names.contains(host.name()))
                    .toList();
            List<String> depots = added.stream()
                    .map(host -> "depot " + host.depot())
                    .distinct()
                    .toList();
            output.print(
                    added, "Added " + Names.summary(names) + " to " + Names.summary(depots) + ". " + next + warning);
            return 0;
        }
    }

    @Command(name = "move", description = "Move hosts to another district while they run, with their agents.")
    static final class Move extends OperatorCommand {
        @Parameters(paramLabel = "HOST", arity = "1..*", description = "Hosts to move.")
        private List<String> names = List.of();

        @Option(names = "--depot", paramLabel = "ID", description = "To that depot's district.")
        private int depot;

        @Option(names = "--new-district", description = "To a new district, with a depot of its own.")
        private boolean newDistrict;

        @Option(
                names = "--wait",
                paramLabel = "TIME",
                description = "How long to follow the move; 0s to return at once. Default: 2m.")
        private Duration wait = Duration.ofMinutes(2);

        @Override
        int run(Operator operator) throws IOException {
            if (newDistrict == (depot != 0)) {
                throw new IllegalArgumentException("give either --depot or --new-district");
            }
            operator.moveHosts(names, depot);
            ClusterMap map = wait.isZero() ? operator.map() : operator.awaitMoved(names, wait);
            refreshFolder(map);
            int target = map.hosts().stream()
                    .filter(host -> names.contains(host.name()))
                    .mapToInt(ClusterMap.Host::depot)
                    .findFirst()
                    .orElse(depot);
            output.print(
                    Map.of("hosts", names, "depot", target, "moved", !wait.isZero()),
                    (wait.isZero() ? "Moving " : "Moved ") + Names.summary(names) + " to depot " + target + ".");
            return 0;
        }
    }

    @Command(
            name = "balance",
            description = "Let hosts move by themselves, to added servers and off busy leaders, or stop that.")
    static final class Balance extends OperatorCommand {
        private enum Setting {
            ON,
            OFF
        }

        @Parameters(paramLabel = "on|off", description = "It is on unless you switch it off.")
        private Setting setting = Setting.ON;

        @Override
        int run(Operator operator) {
            boolean on = setting == Setting.ON;
            operator.balanceHosts(on);
            output.print(
                    Map.of("balancing", on),
                    on
                            ? "Hosts now change district by themselves."
                            : "Hosts now change district only when you move them.");
            return 0;
        }
    }

    @Command(name = "remove", description = "Remove drained hosts for good, and revoke their identities.")
    static final class Remove extends OperatorCommand {
        @Parameters(paramLabel = "HOST", arity = "1..*", description = "Hosts that \"hopmail drain\" has emptied.")
        private List<String> names = List.of();

        @Override
        int run(Operator operator) throws IOException {
            operator.removeHosts(names);
            refreshFolder(operator.map());
            output.print(Map.of("removed", names), "Removed " + Names.summary(names) + ".");
            return 0;
        }
    }
}
