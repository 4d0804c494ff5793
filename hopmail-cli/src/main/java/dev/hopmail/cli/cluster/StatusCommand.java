package dev.hopmail.cli.cluster;

import dev.hopmail.cli.Table;
import dev.hopmail.core.call.ServerAnswer.Standing;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.runtime.operate.ClusterStatus;
import dev.hopmail.runtime.operate.Operator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show servers, groups, hosts and alerts. Exits with 1 unless all is well.")
public final class StatusCommand extends OperatorCommand {
    /** Longer lists show only what needs attention. */
    private static final int ROWS = 30;

    @Option(names = "--all", description = "List every server, group, host and alert, however many.")
    private boolean all;

    @Override
    int run(Operator operator) {
        ClusterStatus status = operator.settledStatus();
        output.print(StatusJson.of(status), () -> {
            summarise(status);
            servers(status);
            groups(status);
            hosts(status);
            backlogs(status);
            alerts(status);
            ExposureText.print(status.cannotSurvive(), output);
        });
        return status.healthy() ? 0 : 1;
    }

    private void summarise(ClusterStatus status) {
        long stalled =
                status.groups().stream().filter(ClusterStatus.Group::stalled).count();
        String health = status.healthy()
                ? "healthy"
                : stalled > 0
                        ? "STALLED in " + stalled + " of " + status.groups().size() + " groups"
                        : status.whole() && !status.alerts().isEmpty() ? "IN NEED OF ATTENTION" : "DEGRADED";
        output.line("Cluster " + status.cluster() + " is " + health + ": "
                + status.servers().stream().filter(ClusterStatus.Server::up).count() + " of "
                + status.servers().size() + " servers" + hostsAndAgents(status.hosts())
                + (status.bundle() == 0 ? "." : ", code version " + status.bundle() + "."));
        status.onlySite().ifPresent(site -> output.line("It has ONE SITE: only " + site + " has a copy of new mail."));
        Canary canary = status.canary();
        if (canary != null) {
            output.line("A canary runs version " + canary.version() + " on " + canary.share()
                    + "% of the agents. Follow it with: hopmail deploy --list");
        }
        if (status.balancingOff()) {
            output.line("Balancing is off, so hosts change district only when you move them.");
        }
        if (status.trial()) {
            output.line("It is a trial, all on one machine.");
        }
    }

    /** A depot without a leader says nothing of its hosts, which is not to say that they are down or empty. */
    static String hostsAndAgents(List<ClusterStatus.Host> hosts) {
        long up = hosts.stream().filter(ClusterStatus.Host::up).count();
        long unknown = hosts.stream().filter(host -> !host.known()).count();
        long agents = hosts.stream()
                .mapToLong(host -> (long) host.agents() + host.parked())
                .sum();
        String counted = agents + (agents == 1 ? " agent" : " agents");
        if (unknown == 0) {
            return " and " + up + " of " + hosts.size() + " hosts up, " + counted;
        }
        return unknown == hosts.size()
                ? " up, hosts and agents unknown"
                : " and " + up + " of " + hosts.size() + " hosts up with " + counted + ", " + unknown
                        + " hosts unknown";
    }

    private void servers(ClusterStatus status) {
        list(
                status.servers(),
                server -> !server.up() || server.retiring() || server.slow(),
                "servers",
                new Table("SERVER", "STATE", "REGION", "ADDRESS", "GROUPS", "LEADS", "RANK", "DELAY", "LOAD", "ROOM"),
                StatusCommand::row);
        List<Standing> standings = status.servers().stream()
                .flatMap(server -> Stream.ofNullable(server.standing()))
                .toList();
        if (status.servers().size() > ROWS && !standings.isEmpty()) {
            output.line(standings.stream()
                            .filter(standing -> standing.room() >= 100)
                            .count() + " servers have room to lead another depot.");
        }
    }

    static Object[] row(ClusterStatus.Server server) {
        Optional<Standing> standing = Optional.ofNullable(server.standing());
        return new Object[] {
            server.name(),
            state(server),
            server.region(),
            server.address(),
            server.groups(),
            server.leads(),
            standing.map(each -> String.valueOf(each.rank())).orElse("-"),
            standing.map(each -> Math.round(each.delayMicros() / 100.0) / 10.0 + " ms")
                    .orElse("-"),
            standing.map(each -> each.load() + "%").orElse("-"),
            standing.map(each -> each.room() + "%").orElse("-")
        };
    }

    private static String state(ClusterStatus.Server server) {
        return (server.up() ? "up" : "DOWN")
                + (server.slow() ? ", slow" : "")
                + (server.retiring() ? ", leaving" : server.groups() == 0 ? ", spare" : "");
    }

    private void groups(ClusterStatus status) {
        list(
                status.groups(),
                group -> !group.healthy()
                        || group.stalled()
                        || !group.passedOver().isEmpty(),
                "groups",
                new Table("GROUP", "LEADER", "MEMBERS", "AGENTS", "STATE"),
                group -> new Object[] {
                    group.name(),
                    group.leader().isEmpty() ? "NONE" : group.leader(),
                    String.join(" ", group.members().keySet()),
                    group.id() == ClusterMap.ROSTER ? "" : group.leader().isEmpty() ? "unknown" : group.agents(),
                    state(group)
                });
    }

    private static String state(ClusterStatus.Group group) {
        String state = group.healthy() && !group.stalled() ? "ok" : group.trouble();
        return group.passedOver().isEmpty() ? state : state + "; " + group.passedOver();
    }

    private void hosts(ClusterStatus status) {
        list(
                status.hosts(),
                host -> !host.up() || host.draining() || host.movingFrom() != 0,
                "hosts",
                new Table("HOST", "STATE", "REGION", "DEPOT", "AGENTS"),
                host -> new Object[] {
                    host.name(), state(host), host.region(), host.depot(), host.known() ? host.agents() : "unknown"
                });
    }

    static String state(ClusterStatus.Host host) {
        if (!host.known()) {
            return "unknown";
        }
        return (host.up() ? "up" : "DOWN")
                + (!host.draining() ? "" : host.drained() ? ", drained" : ", draining")
                + (host.movingFrom() == 0 ? "" : ", moving from depot " + host.movingFrom())
                + (host.parked() == 0 ? "" : ", " + host.parked() + " parked");
    }

    private void backlogs(ClusterStatus status) {
        Table table = new Table("BACKLOG", "MESSAGES", "SIZE", "AGE", "TREND", "TIME LEFT", "LARGEST");
        list(status.backlogs(), _ -> true, "backlogs", table, BacklogRows::row);
    }

    private void alerts(ClusterStatus status) {
        list(status.alerts(), _ -> true, "alerts", new Table("ALERT", "ABOUT", "DETAIL"), alert ->
                new Object[] {alert.kind(), alert.subject(), alert.detail()});
    }

    private <T> void list(List<T> items, Predicate<T> notable, String what, Table table, Function<T, Object[]> row) {
        List<T> shown = all || items.size() <= ROWS
                ? items
                : items.stream().filter(notable).limit(ROWS).toList();
        shown.forEach(item -> table.row(row.apply(item)));
        if (!shown.isEmpty()) {
            print(table);
        }
        if (shown.size() < items.size()) {
            output.line("(" + items.stream().filter(notable).count() + " of " + items.size() + " " + what
                    + " need attention; --all lists them all)");
        }
    }

    private void print(Table table) {
        output.line("");
        table.print(output.out());
    }
}
