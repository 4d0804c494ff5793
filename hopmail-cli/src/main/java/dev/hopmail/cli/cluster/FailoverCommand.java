package dev.hopmail.cli.cluster;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.failover.SiteSwitch;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "failover",
        description = {
            "Go on at one of two sites, after the other has been lost. No acknowledged mail is lost.",
            "A cut line looks like a lost site. Never run this at both sites."
        })
public final class FailoverCommand extends SiteCommand {
    @Option(names = "--to", required = true, paramLabel = "SITE", description = "The site that has survived.")
    private String site = "";

    @Option(
            names = "--other-is-off",
            description = "Confirms that the other site's servers are off, so that nobody can fail over to them.")
    private boolean otherIsOff;

    @Option(
            names = "--without-hosts",
            description =
                    "Go on although too few hosts side with this site. Nothing then stops the other from failing over too. It is audited.")
    private boolean withoutHosts;

    @Option(names = "--wait", paramLabel = "TIME", description = "How long to wait for the groups. Default: 1m.")
    private Duration wait = Duration.ofMinutes(1);

    @Override
    public Integer call() {
        if (!otherIsOff) {
            throw new IllegalArgumentException(
                    "a cut line looks like a lost site, and if both sites fail over, agents act"
                            + " twice. Make sure that the other site's servers are off, and repeat with --other-is-off");
        }
        try (ClientNode client = connection.openAt(site)) {
            SiteSwitch sites = switchOn(client);
            sites.failOver(site, withoutHosts, wait.toNanos());
            String other = sites.sites().otherThan(site);
            output.print(
                    Map.of("serving", site, "fenced", other),
                    "Only " + site + " serves now, and " + other
                            + " is fenced. Once its servers run again: hopmail rejoin");
        }
        return 0;
    }
}
