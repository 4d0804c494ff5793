package dev.hopmail.cli.agent;

import dev.hopmail.cli.Table;
import dev.hopmail.core.client.ClientNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that lists the latest entries of a history. */
abstract class HistoryCommand<T> extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "SUBJECT", description = "Only those about this agent, host or server.")
    private @Nullable String subject;

    @Option(names = "--limit", paramLabel = "N", description = "The most to list. Default: ${DEFAULT-VALUE}")
    private int limit = 50;

    /** Oldest first. */
    abstract List<T> fetch(ClientNode client);

    abstract String subjectOf(T entry);

    abstract Table table(List<T> entries);

    @Override
    protected void prepare() {
        if (limit < 1) {
            throw new IllegalArgumentException("--limit must be at least 1");
        }
    }

    @Override
    protected void run(ClientNode client) {
        List<T> all = fetch(client).stream()
                .filter(entry -> subject == null || subjectOf(entry).equals(subject))
                .toList();
        List<T> latest = all.subList(Math.max(0, all.size() - limit), all.size());
        output.print(latest, () -> table(latest).print(output.out()));
    }
}
