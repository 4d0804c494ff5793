package dev.hopmail.cli.project;

import dev.hopmail.cli.Table;
import dev.hopmail.cli.agent.ClientCommand;
import dev.hopmail.cli.agent.Words;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.roster.Bundle;
import dev.hopmail.core.roster.RosterAnswer;
import dev.hopmail.runtime.bundle.Bundles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

    @Override
    protected void prepare() {
        if (Collections.frequency(List.of(jar != null, list, rollback, version != null), true) != 1) {
            throw new IllegalArgumentException("give exactly one of a jar, --list, --rollback and --activate");
        }
    }

    @Override
    protected void run(ClientNode client) throws IOException {
        Bundles bundles = new Bundles(client)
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

    private void show(RosterAnswer.Bundles stored) {
        if (stored.bundles().isEmpty()) {
            output.line("Nothing is deployed. Start a project with: hopmail new NAME");
            return;
        }
        Table table = new Table("VERSION", "STATE", "JAR", "DEPLOYED", "BY", "SHA-256", "TYPES");
        for (Bundle bundle : stored.bundles()) {
            table.row(
                    bundle.version(),
                    bundle.version() == stored.active()
                            ? "active"
                            : bundle.version() == stored.previous()
                                    ? "previous"
                                    : bundle.version() == stored.staged() ? "staged" : "",
                    bundle.name(),
                    Words.time(bundle.micros()),
                    bundle.operator(),
                    bundle.sha256().substring(0, 12),
                    String.join(", ", bundle.agentTypes()));
        }
        table.print(output.out());
    }
}
