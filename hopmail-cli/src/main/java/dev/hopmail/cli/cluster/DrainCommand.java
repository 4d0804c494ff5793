package dev.hopmail.cli.cluster;

import dev.hopmail.core.cluster.Names;
import dev.hopmail.runtime.operate.DrainProgress;
import dev.hopmail.runtime.operate.Operator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        description = "Move agents off some hosts or a region until it is undone. Those that asked to stay are parked.")
public final class DrainCommand extends OperatorCommand {
    @Parameters(paramLabel = "HOST", description = "Hosts to drain.")
    private List<String> hosts = List.of();

    @Option(names = "--region", paramLabel = "NAME", description = "Drain all of a region's hosts.")
    private List<String> regions = List.of();

    @Option(names = "--undo", description = "Let the hosts take agents again.")
    private boolean undo;

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            description = "How long to follow the drain; 0s to return at once. Default: 10m.")
    private Duration wait = Duration.ofMinutes(10);

    @Override
    int run(Operator operator) {
        List<String> names = Stream.concat(
                        hosts.stream(), regions.stream().flatMap(region -> operator.hostsOf(region).stream()))
                .distinct()
                .toList();
        if (names.isEmpty()) {
            throw new IllegalArgumentException("name some hosts, or a region with --region");
        }
        operator.drain(names, !undo);
        String these = Names.summary(names);
        if (undo || wait.isZero()) {
            output.print(
                    Map.of("hosts", names, "draining", !undo),
                    these + (undo ? " can take agents again." : ": draining; \"hopmail status\" shows the progress."));
            return 0;
        }
        DrainProgress end = operator.awaitDrained(
                names,
                wait,
                now -> progress(now.empty() + " of " + now.hosts() + " hosts empty, " + now.agentsLeft() + " to go"));
        output.print(
                Map.of("hosts", names, "draining", true, "safeToSwitchOff", true, "parked", end.parked()),
                "Safe to switch off: " + these + ". End the drain with --undo." + parked(end.parked()));
        return 0;
    }

    private static String parked(long count) {
        return count == 0
                ? ""
                : " Parked there: " + count + (count == 1 ? " agent" : " agents")
                        + " that asked to stay. Mail is kept, and waits for the drain to end or for \"hopmail move\".";
    }
}
