package dev.hopmail.cli.cluster;

import dev.hopmail.core.cluster.Names;
import dev.hopmail.runtime.operate.Operator;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trust-disk",
        description =
                "Let stalled groups go on without a member that is gone, on your word that a restarted server's disk is current.")
public final class TrustDiskCommand extends OperatorCommand {
    @Parameters(paramLabel = "SERVER", description = "The server that status shows as unverified.")
    private String server = "";

    @Option(names = "--yes", description = "Confirms that its disk was not restored, replaced or rolled back.")
    private boolean confirmed;

    @Option(
            names = "--accept-loss",
            description = "Trusts even a log that is known to be damaged, old or empty. Acknowledged mail may be lost.")
    private boolean acceptLoss;

    @Override
    int run(Operator operator) {
        if (!confirmed) {
            throw new IllegalArgumentException(
                    "if " + server + "'s disk was restored, replaced or rolled back, this loses acknowledged mail. "
                            + "Bring the missing server back if you can; otherwise repeat with --yes");
        }
        List<String> groups = operator.trustDisk(server, acceptLoss);
        output.print(
                Map.of("server", server, "groups", groups),
                groups.isEmpty()
                        ? "No stalled group needs " + server + " verified, so nothing changed."
                        : server + " now counts in " + Names.summary(groups)
                                + ". Never start it on an earlier data folder.");
        return 0;
    }
}
