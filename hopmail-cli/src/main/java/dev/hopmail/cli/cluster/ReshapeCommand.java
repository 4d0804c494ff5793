package dev.hopmail.cli.cluster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Exposure;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.cluster.Reshaper;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.runtime.operate.ClusterStatus;
import dev.hopmail.runtime.operate.Operator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Gives the groups a new goal, and follows their moves to it. */
abstract class ReshapeCommand extends OperatorCommand {
    private record Shape(int groupSize, List<String> near, List<String> cannotSurvive) {}

    @Option(names = "--wait", paramLabel = "TIME", description = "How long to follow the moves. Default: 1h.")
    private Duration wait = Duration.ofHours(1);

    abstract RosterRequest.Change order();

    /** Throws if the moves have ended short of the goal. */
    void requireReached(Operator operator, ClusterMap map) {}

    private static List<String> spares(ClusterMap map) {
        return map.servers().stream()
                .map(ClusterMap.Server::name)
                .filter(name -> map.groups().stream().noneMatch(group -> group.runsOn(name)))
                .toList();
    }

    @Override
    final int run(Operator operator) throws IOException {
        RosterRequest.Change order = order();
        List<String> usedUp = new ArrayList<>(spares(operator.map()));
        operator.ask(order);
        ClusterMap map = operator.awaitReshaped(wait, left -> progress(left + " groups still to move"));
        refreshFolder(map);
        usedUp.removeAll(spares(map));
        usedUp.forEach(name -> progress(name + " was needed for that, and is no longer a spare"));
        requireReached(operator, map);
        Shape shape = new Shape(map.groupSize(), map.quorums().near(), Exposure.of(map));
        output.print(shape, () -> {
            output.line("Every group has " + shape.groupSize() + " members."
                    + (shape.near().isEmpty()
                            ? ""
                            : " Depots have near quorums in " + String.join(", ", shape.near()) + "."));
            ExposureText.print(shape.cannotSurvive(), output);
        });
        return 0;
    }

    @Command(name = "group-size", description = "Change how many members every group has, while the cluster runs.")
    static final class GroupSize extends ReshapeCommand {
        @Parameters(
                paramLabel = "N",
                description = "3 to 6. With 4 or 6, a power cut ends by itself even if one server never returns.")
        private int size;

        @Override
        RosterRequest.Change order() {
            return new RosterRequest.SetGroupSize(Quorums.checkSize(size));
        }
    }

    @Command(
            name = "quorum",
            description = "Keep each depot's majority in its own region, or spread it over the regions.")
    static final class Quorum extends ReshapeCommand {
        @Parameters(
                paramLabel = "near|spread",
                description = "A near quorum commits sooner, but stalls while its region is lost.")
        private String kind = "";

        @Option(
                names = "--region",
                paramLabel = "NAME",
                description = "May be repeated. Default: every region that has the servers for it.")
        private List<String> regions = List.of();

        @Option(
                names = "--accept-loss",
                description = "Needed for near: if a region's disks are lost, so is mail that was acknowledged there.")
        private boolean acceptLoss;

        @Override
        RosterRequest.Change order() {
            return new RosterRequest.SetNear(regions, Quorums.choosesNear(kind, acceptLoss, "--accept-loss"));
        }

        @Override
        void requireReached(Operator operator, ClusterMap map) {
            Set<String> up = operator.status().servers().stream()
                    .filter(ClusterStatus.Server::up)
                    .map(ClusterStatus.Server::name)
                    .collect(Collectors.toSet());
            List<String> obstacles = Reshaper.obstacles(
                    map,
                    up,
                    region -> regions.isEmpty()
                            ? map.quorums().near().contains(region) == Quorums.isNear(kind)
                            : regions.contains(region));
            if (!obstacles.isEmpty()) {
                throw new HopmailException(
                        Problem.CONFLICT,
                        "the order is saved, but not every depot is " + kind
                                + " yet. The rest move as soon as they can.\n" + String.join("\n", obstacles));
            }
        }
    }
}
