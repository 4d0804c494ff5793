package dev.hopmail.cli.cluster;

import dev.hopmail.cli.Output;
import dev.hopmail.cli.Table;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldList;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.runtime.operate.Operator;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail hold}. */
@Command(
        name = "hold",
        description = "Put devices off limits, so that no agent can send them a command.",
        subcommands = {HoldCommand.Add.class, HoldCommand.Release.class, HoldCommand.Listing.class})
public final class HoldCommand {
    private static final int PENDING = 3;
    private static final int MOST_REPEATED = 100;

    private HoldCommand() {}

    @Command(
            name = "add",
            description = "Place a hold, and wait until it is in force. It exits with 3 if the hold is still pending."
                    + " A hold replaces no physical lock.")
    static final class Add extends OperatorCommand {
        @Option(names = "--device", paramLabel = "NAME", description = "The device of that name, at any host.")
        private @Nullable String device;

        @Option(names = "--host", paramLabel = "NAME", description = "Only what that host would send.")
        private @Nullable String host;

        @Option(names = "--region", paramLabel = "NAME", description = "Only what that region's hosts would send.")
        private @Nullable String region;

        @Option(names = "--all", description = "Every device: an emergency stop.")
        private boolean all;

        @Option(
                names = "--reason",
                paramLabel = "TEXT",
                required = true,
                description = "Why, such as a permit's number.")
        private String reason = "";

        @Option(
                names = "--person",
                paramLabel = "NAME",
                description = "Who asks for it. Default: the certificate's name.")
        private String person = "";

        @Option(
                names = "--wait",
                paramLabel = "TIME",
                description = "How long to wait for it to be in force. Default: 5s.")
        private Duration wait = Duration.ofSeconds(5);

        private HoldScope scope = HoldScope.EVERYTHING;

        @Override
        void prepare() {
            scope = HoldScope.of(region, host, device);
            if (all != scope.equals(HoldScope.EVERYTHING)) {
                throw new IllegalArgumentException(
                        "say what to hold with --device, --host or --region, or give just --all");
            }
        }

        @Override
        int run(Operator operator) {
            HoldStatus status = operator.hold(scope, person, reason, wait);
            output.print(status, () -> {
                output.line("Placed " + status.hold().label() + ".");
                output.line(
                        status.inForce()
                                ? "It is in force: no attempt starts at what it covers."
                                : "It is PENDING, so commands may still be sent. See: hopmail hold list");
                explain(output, status, new HashSet<>());
                if (status.attempts().isEmpty()
                        && status.inForce()
                        && status.depotsLacking().isEmpty()) {
                    output.line("No earlier attempt is under way.");
                }
            });
            if (device != null && status.rosterHasIt() && !operator.knowsDevice(device)) {
                output.progress(
                        "Check the name: no host is assigned " + device + " or reports it. See: hopmail devices list");
            }
            return status.inForce() ? 0 : PENDING;
        }
    }

    @Command(name = "release", description = "End a hold. Commands that it has refused are not sent.")
    static final class Release extends OperatorCommand {
        @Parameters(
                paramLabel = "ID",
                description = "The hold's id, or \"restore\" for the stop that a restore leaves.")
        private String id = "";

        record Released(String released, List<Integer> depotsUnconfirmed) {}

        @Override
        int run(Operator operator) {
            List<Integer> unconfirmed = operator.releaseHold(id);
            output.print(new Released(id, unconfirmed), () -> {
                output.line("Released hold " + id + ".");
                if (!unconfirmed.isEmpty()) {
                    output.line("These depots have yet to hear of that, and may refuse commands until they do: "
                            + numbers(unconfirmed));
                }
            });
            return 0;
        }
    }

    @Command(
            name = "list",
            description =
                    "List the holds, and say where each is still pending. It exits with 3 if the list may be incomplete.")
    static final class Listing extends OperatorCommand {
        @Override
        int run(Operator operator) {
            HoldList list = operator.holds();
            output.print(list.holds(), () -> describe(list.holds(), list.complete()));
            if (!list.complete()) {
                output.progress("The list is INCOMPLETE: " + HoldList.INCOMPLETE + ". See: hopmail status");
            }
            return list.complete() ? 0 : PENDING;
        }

        private void describe(List<HoldStatus> holds, boolean complete) {
            if (holds.isEmpty()) {
                output.line(complete ? "Nothing is held." : "It is not known whether anything is held.");
                return;
            }
            Table table = new Table("ID", "STATE", "COVERS", "PERSON", "PLACED", "REASON");
            for (HoldStatus status : holds) {
                Hold hold = status.hold();
                table.row(
                        hold.id(),
                        status.inForce() ? "in force" : "PENDING",
                        hold.scope().label(),
                        hold.person(),
                        hold.placed().truncatedTo(ChronoUnit.SECONDS).toString(),
                        hold.reason());
            }
            table.print(output.out());
            Set<HoldStatus.OpenAttempt> shown = Collections.newSetFromMap(new IdentityHashMap<>());
            holds.forEach(status -> explain(output, status, shown));
        }
    }

    /** Thousands of holds may cover the same attempts, so a long list leaves out those that have been {@code shown}. */
    private static void explain(Output output, HoldStatus status, Set<HoldStatus.OpenAttempt> shown) {
        String hold = "Hold " + status.hold().id();
        if (!status.pendingHosts().isEmpty()) {
            output.line(hold + " waits for " + Names.summary(status.pendingHosts()) + ".");
        }
        if (!status.depotsLacking().isEmpty()) {
            output.line(hold + " is not confirmed by these depots, and spreads to them by itself: "
                    + numbers(status.depotsLacking()) + ". They may know of more attempts that can still land.");
        }
        if (!status.rosterHasIt()) {
            output.line(hold + " is not confirmed by the roster. It may be new, or on its way out after a release.");
        }
        if (!status.attempts().isEmpty()) {
            output.line(hold + " cannot call back these attempts, which may still land:");
            Table table = new Table("  DEVICE", "HOST", "COMMAND", "WHY");
            List<HoldStatus.OpenAttempt> rows = status.attempts().stream()
                    .filter(attempt -> shown.add(attempt) || status.attempts().size() <= MOST_REPEATED)
                    .toList();
            rows.forEach(attempt -> table.row(
                    "  " + attempt.device(),
                    attempt.host().isEmpty() ? "any" : attempt.host(),
                    attempt.command(),
                    attempt.why()));
            table.print(output.out());
            if (rows.size() < status.attempts().size()) {
                output.line("  And " + (status.attempts().size() - rows.size()) + " of those that are listed above.");
            }
        }
        if (status.attemptsOmitted() > 0) {
            output.line("  And about " + status.attemptsOmitted() + " more. See: hopmail hold list");
        }
    }

    private static String numbers(List<Integer> depots) {
        return depots.stream().map(String::valueOf).collect(Collectors.joining(", "));
    }
}
