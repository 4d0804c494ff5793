package dev.hopmail.cli.cluster;

import dev.hopmail.core.cluster.Names;
import dev.hopmail.runtime.operate.DiskTrust;
import dev.hopmail.runtime.operate.Operator;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trust-disk",
        description = {
            "Let stalled groups go on, on your word that servers' disks are current: after a member is gone for good, or after"
                    + " data folders were moved.",
            "If a group has in fact lost a commit that a host or another server saw, it halts until a restore."
        })
public final class TrustDiskCommand extends OperatorCommand {
    @Parameters(paramLabel = "SERVER", description = "Those that status shows as unverified.")
    private List<String> servers = List.of();

    @Option(names = "--all", description = "Every server that runs.")
    private boolean all;

    @Option(
            names = "--yes",
            description =
                    "Confirms that each disk has the last data that its server wrote, and that no earlier folder of it will be started.")
    private boolean confirmed;

    @Option(
            names = "--accept-loss",
            description = "Trusts even a log that is known to be damaged, old or empty. Acknowledged mail may be lost.")
    private boolean acceptLoss;

    @Override
    int run(Operator operator) {
        if (all != servers.isEmpty()) {
            throw new IllegalArgumentException("name the servers, or give --all");
        } else if (!confirmed) {
            throw new IllegalArgumentException(DiskTrust.RISK + " repeat with --yes");
        }
        Map<String, List<String>> trusted =
                operator.trustDisks(servers, acceptLoss ? DiskTrust.DESPITE_LOSS : DiskTrust.CURRENT);
        List<String> groups =
                trusted.values().stream().flatMap(List::stream).distinct().toList();
        output.print(
                Map.of("servers", trusted, "groups", groups),
                groups.isEmpty()
                        ? "No stalled group needs " + (all ? "any server" : Names.summary(servers))
                                + " verified, so nothing changed."
                        : "Now counting " + Names.summary(List.copyOf(trusted.keySet())) + " in "
                                + Names.summary(groups) + ". Never start a trusted server on an earlier data folder.");
        return 0;
    }
}
