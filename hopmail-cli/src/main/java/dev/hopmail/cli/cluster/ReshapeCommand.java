package dev.hopmail.cli.cluster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Exposure;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.roster.RosterRequest;
import dev.hopmail.runtime.operate.Operator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Gives the groups a new goal, and follows their moves to it. */
abstract class ReshapeCommand extends OperatorCommand {
    private record Shape(int groupSize, List<String> near, List<String> cannotSurvive) {}

    @Option(names = "--wait", paramLabel = "TIME", description = "How long to follow the moves. Default: 1h.")
    private Duration wait = Duration.ofHours(1);

    abstract RosterRequest.Change order();

    @Override
    final int run(Operator operator) throws IOException {
        operator.ask(order());
        ClusterMap map = operator.awaitReshaped(wait, left -> progress(left + " groups still to move"));
        refreshFolder(map);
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

        @Override
        RosterRequest.Change order() {
            return new RosterRequest.SetNear(regions, Quorums.isNear(kind));
        }
    }
}
