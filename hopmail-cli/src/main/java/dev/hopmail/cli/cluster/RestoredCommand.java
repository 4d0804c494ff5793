package dev.hopmail.cli.cluster;

import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.restore.Restoration.Claim;
import dev.hopmail.runtime.operate.Operator;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Ends the hold on groups whose servers started on copies of their data. */
@Command(
        name = "restored",
        description =
                "Let the cluster go on after its servers' data has been put back from copies. Until then it serves nothing.")
public final class RestoredCommand extends OperatorCommand {
    @Option(
            names = "--exact",
            description = "The copies are the latest data, as after moving disks, so nothing was lost.")
    private boolean exact;

    @Option(
            names = "--accept-loss",
            description =
                    "Go on although groups went back to different moments, or some not at all. Mail between them may be lost or repeated.")
    private boolean acceptLoss;

    @Option(
            names = "--quiet",
            paramLabel = "TIME",
            description = "For how long commands that old work may have set off end as unknown, unsent. Default: 1m.")
    private Duration quiet = Duration.ofMinutes(1);

    /** A server that was replaced after the copy is back, and may lead. The first map says again which are revoked. */
    @Override
    void prepare() throws IOException {
        if (exact && acceptLoss) {
            throw new IllegalArgumentException("give --exact or --accept-loss, but not both");
        }
        Files.deleteIfExists(connection.credentials().resolve(Credentials.REVOKED_FILE));
    }

    @Override
    int run(Operator operator) throws IOException {
        Claim claim = exact ? Claim.EXACT : acceptLoss ? Claim.PARTIAL : Claim.BACKUP;
        List<String> groups = operator.restored(claim, quiet);
        if (groups.isEmpty()) {
            output.print(Map.of("groups", groups), "No group is held, so nothing changed.");
            return 0;
        }
        refreshFolder(operator.map());
        String lost = " Mail, deploys and revocations since the copy are lost, so revoke again what you revoked."
                + " Commands that may have acted since then end as unknown: hopmail status lists them.";
        output.print(Map.of("groups", groups), "Serving again: " + Names.summary(groups) + "." + (exact ? "" : lost));
        return 0;
    }
}
