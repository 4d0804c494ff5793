package dev.hopmail.cli.cluster;

import dev.hopmail.cli.Table;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.runtime.operate.Operator;
import dev.hopmail.runtime.operate.Upgrades;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "upgrade",
        description = "Show who runs which release, or end a rolling upgrade.",
        subcommands = {UpgradeCommand.Listing.class, UpgradeCommand.Finalize.class})
public final class UpgradeCommand extends OperatorCommand {
    @Override
    int run(Operator operator) {
        Upgrades upgrades = new Upgrades(operator);
        RosterAnswer.Upgrade upgrade = upgrades.progress();
        output.print(upgrade, () -> {
            output.out().println("The cluster is at level " + upgrade.level() + ".\n");
            Table table = new Table("RELEASE", "LEVELS", "SERVERS", "HOSTS", "WHO");
            upgrade.releases()
                    .forEach(each -> table.row(
                            nameOf(each.release()),
                            levelsOf(each.release()),
                            each.servers(),
                            each.hosts(),
                            each.who()));
            table.print(output.out());
            output.out().println("\n" + advice(upgrade));
        });
        return 0;
    }

    private static String advice(RosterAnswer.Upgrade upgrade) {
        boolean underWay = upgrade.offered() > upgrade.level();
        String back = underWay ? "Any server or host can still go back. " : "";
        if (upgrade.behind() > 0) {
            return back + upgrade.behind() + (upgrade.behind() == 1 ? " has" : " have")
                    + " yet to report a release of level " + upgrade.offered() + ". See: hopmail upgrade list --behind";
        }
        return underWay
                ? back + "All are ready for level " + upgrade.offered()
                        + ". End the upgrade with: hopmail upgrade finalize"
                : "There is nothing to finalise.";
    }

    private static String nameOf(Release release) {
        return release.name().isEmpty() ? "unknown" : release.name();
    }

    private static String levelsOf(Release release) {
        if (release.name().isEmpty()) {
            return "-";
        }
        return (release.oldest() == release.newest() ? "" : release.oldest() + ", ") + release.newest();
    }

    abstract static class Step extends OperatorCommand {
        @Spec
        private @Nullable CommandSpec spec;

        /** Or {@code upgrade --dir DRILL finalize} would finalise the usual cluster. */
        @Override
        final void prepare() {
            CommandSpec own = Objects.requireNonNull(spec);
            if (!own.parent().commandLine().getParseResult().matchedOptions().isEmpty()) {
                throw new IllegalArgumentException("put the options after \"upgrade " + own.name() + "\"");
            }
        }
    }

    @Command(name = "list", description = "List each server and host with the release that it last reported.")
    static final class Listing extends Step {
        @Option(names = "--behind", description = "Only those that have yet to be upgraded.")
        private boolean behind;

        @Override
        int run(Operator operator) {
            List<RosterAnswer.Running> all = new ArrayList<>();
            RosterAnswer.Processes page;
            do {
                String after = all.isEmpty() ? "" : all.getLast().key();
                page = new Upgrades(operator).processes(after, RosterRequest.ListProcesses.MOST, behind);
                all.addAll(page.processes());
            } while (page.more());
            output.print(all, () -> {
                Table table = new Table("NAME", "KIND", "RELEASE", "LEVELS");
                all.forEach(each -> table.row(
                        each.name(),
                        each.server() ? "server" : "host",
                        nameOf(each.release()),
                        levelsOf(each.release())));
                table.print(output.out());
            });
            return 0;
        }
    }

    @Command(
            name = "finalize",
            description = "Raise the cluster to its new release's level. Nothing can go back afterwards.")
    static final class Finalize extends Step {

        @Option(
                names = "--without",
                paramLabel = "NAME",
                arity = "1..*",
                split = ",",
                description = "Servers and hosts not to wait for. Each is refused until it is upgraded.")
        private List<String> without = List.of();

        @Override
        int run(Operator operator) {
            Upgrades upgrades = new Upgrades(operator);
            RosterAnswer.Upgrade before = upgrades.progress();
            if (before.offered() == before.level()) {
                output.print(
                        before,
                        "The cluster is at level " + before.level() + ", and no server runs a release of a later one.");
            } else {
                RosterAnswer.Upgrade after = upgrades.finalise(before.offered(), without);
                output.print(after, "The cluster is now at level " + after.level() + ".");
            }
            return 0;
        }
    }
}
