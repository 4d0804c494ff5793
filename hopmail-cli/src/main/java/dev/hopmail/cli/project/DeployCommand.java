package dev.hopmail.cli.project;

import dev.hopmail.cli.Table;
import dev.hopmail.cli.agent.ClientCommand;
import dev.hopmail.cli.agent.Words;
import dev.hopmail.client.CanaryStatus;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.runtime.bundle.Bundles;
import dev.hopmail.runtime.bundle.Canaries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail deploy}. */
@Command(name = "deploy", description = "Put a jar of agents in service, list the stored versions, or roll back.")
public final class DeployCommand extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "JAR", description = "A jar with agent classes and their libraries.")
    private @Nullable Path jar;

    @Option(names = "--list", description = "List the stored versions.")
    private boolean list;

    @Option(names = "--rollback", description = "Go back to the version that was active before this one.")
    private boolean rollback;

    @Option(names = "--activate", paramLabel = "VERSION", description = "Go to a stored version.")
    private @Nullable Long version;

    @Option(names = "--drop-types", description = "Allow a jar that lacks types of the active version.")
    private boolean dropTypes;

    @Option(names = "--drop-steps", description = "Allow a version that lacks steps for which agents wait.")
    private boolean dropSteps;

    @ArgGroup(exclusive = false)
    private @Nullable CanaryOptions canary;

    @Option(names = "--promote", description = "Make the canary's version active now.")
    private boolean promote;

    @Option(names = "--withdraw", description = "End the canary, and keep the active version.")
    private boolean withdraw;

    @Override
    protected void prepare() {
        if (Collections.frequency(List.of(jar != null, list, rollback, version != null, promote, withdraw), true)
                != 1) {
            throw new IllegalArgumentException(
                    "give exactly one of a jar, --list, --rollback, --activate, --promote and --withdraw");
        }
        if (dropTypes && jar == null) {
            throw new IllegalArgumentException("--drop-types goes with a jar");
        }
        if (dropSteps && (list || promote || withdraw || canary != null)) {
            throw new IllegalArgumentException(
                    "--drop-steps goes with a jar that is no canary, --rollback or --activate");
        }
        if (canary != null && (jar == null || dropTypes)) {
            throw new IllegalArgumentException("--canary needs a jar, with the same types as the active version");
        }
    }

    @Override
    protected void run(ClientNode client) throws IOException {
        if (canary != null && jar != null) {
            tryOut(new Canaries(client), jar, canary);
            return;
        } else if (promote || withdraw) {
            Canaries canaries = new Canaries(client);
            long id = canaries.latest().id();
            CanaryStatus ended = promote ? canaries.promote(id) : canaries.withdraw(id);
            output.print(ended, describe(ended));
            return;
        }
        Bundles bundles = new Bundles(client)
                .dropSteps(dropSteps)
                .onStaged(staged -> output.progress("Hosts are fetching version " + staged
                        + ". It becomes active by itself, within two minutes..."));
        if (list) {
            RosterAnswer.Bundles stored = bundles.list();
            output.print(stored, () -> show(stored));
            return;
        }
        RosterAnswer.Bundles stored;
        if (jar != null) {
            if (Files.size(jar) > 4 * Bundle.PIECE_BYTES) {
                output.progress("Checking and uploading " + (Files.size(jar) >> 20) + " MiB...");
            }
            stored = bundles.deploy(jar, String.valueOf(jar.getFileName()), dropTypes);
            warnOf(jar);
        } else {
            stored = version == null ? bundles.rollBack() : bundles.activate(version);
        }
        output.print(
                stored,
                stored.bundles().stream()
                        .filter(bundle -> bundle.version() == stored.active())
                        .map(bundle -> "Version " + bundle.version() + " is active: " + bundle.name() + ", with "
                                + String.join(", ", bundle.agentTypes()) + ".")
                        .findAny()
                        .orElse("No version is active."));
    }

    private void warnOf(Path file) throws IOException {
        Bundles.warningsOf(file).forEach(warning -> output.progress("hopmail: " + warning + "."));
    }

    private void tryOut(Canaries canaries, Path file, CanaryOptions options) throws IOException {
        CanaryStatus status =
                canaries.start(file, String.valueOf(file.getFileName()), options.plan(), options.unchecked);
        warnOf(file);
        if (!options.noWait) {
            output.progress("The canary has begun, and goes on by itself if this command is stopped.");
            Set<Integer> told = new HashSet<>();
            status = canaries.await(status.id(), now -> {
                if (told.add(now.share())) {
                    output.progress(describe(now.then(now.state(), now.share(), "")));
                }
            });
        }
        if (status.state() == CanaryStatus.State.WITHDRAWN) {
            throw new HopmailException(Problem.CONFLICT, describe(status));
        }
        output.print(status, describe(status));
    }

    private static String describe(CanaryStatus status) {
        String stands = switch (status.state()) {
            case RUNNING -> " runs on " + status.share() + "% of the agents";
            case PROMOTED -> " was promoted";
            case WITHDRAWN -> " was withdrawn at " + status.share() + "%";
        };
        return "The canary of version " + status.version() + stands
                + (status.detail().isEmpty() ? "" : ": " + status.detail()) + ".";
    }

    private static String stateOf(long version, RosterAnswer.Bundles stored) {
        CanaryStatus latest = stored.canary();
        if (latest != null && latest.running() && latest.version() == version) {
            return "canary";
        } else if (version == stored.active()) {
            return "active";
        }
        return version == stored.previous() ? "previous" : version == stored.staged() ? "staged" : "";
    }

    private void show(RosterAnswer.Bundles stored) {
        if (stored.bundles().isEmpty()) {
            output.line("Nothing is deployed. Start a project with: hopmail new NAME");
            return;
        }
        Table table = new Table("VERSION", "STATE", "JAR", "DEPLOYED", "BY", "SHA-256", "TYPES");
        for (Bundle bundle : stored.bundles()) {
            table.row(
                    bundle.version(),
                    stateOf(bundle.version(), stored),
                    bundle.name(),
                    Words.time(bundle.micros()),
                    bundle.operator(),
                    bundle.sha256().substring(0, 12),
                    String.join(", ", bundle.agentTypes()));
        }
        table.print(output.out());
        if (stored.canary() != null) {
            output.line(describe(stored.canary()));
        }
    }
}
