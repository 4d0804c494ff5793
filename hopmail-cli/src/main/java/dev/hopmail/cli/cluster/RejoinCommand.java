package dev.hopmail.cli.cluster;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.failover.SiteSwitch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "rejoin", description = "Bring back the site that a failover has fenced, while the cluster serves.")
public final class RejoinCommand extends SiteCommand {
    @Option(names = "--wait", paramLabel = "TIME", description = "How long to wait for it to catch up. Default: 30m.")
    private Duration wait = Duration.ofMinutes(30);

    @Override
    public Integer call() {
        try (ClientNode client = connection.open()) {
            SiteSwitch sites = switchOn(client);
            boolean wasFenced = sites.rejoin(wait.toNanos());
            List<String> names = sites.sites().names();
            String both = String.join(" and ", names);
            output.print(
                    Map.of("sites", names),
                    wasFenced
                            ? "Every group has both " + both + " again."
                            : "No server that answers knows of a failover, so nothing has changed.");
        }
        return 0;
    }
}
