package dev.hopmail.cli.agent;

import dev.hopmail.cli.Table;
import dev.hopmail.core.client.ClientNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that lists the latest entries of a history. */
abstract class HistoryCommand<T> extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "SUBJECT", description = "Only those about this agent, host or server.")
    private @Nullable String subject;

    @Mixin
    private final LimitOption limit = new LimitOption();

    /** Oldest first. */
    abstract List<T> fetch(ClientNode client);

    abstract boolean concerns(T entry, String subject);

    abstract Table table(List<T> entries);

    final boolean hasSubject() {
        return subject != null;
    }

    final int limit() {
        return limit.value();
    }

    @Override
    protected void prepare() {
        limit.check();
    }

    @Override
    protected void run(ClientNode client) {
        List<T> all = fetch(client).stream()
                .filter(entry -> subject == null || concerns(entry, subject))
                .toList();
        List<T> latest = all.subList(Math.max(0, all.size() - limit.value()), all.size());
        output.print(latest, () -> table(latest).print(output.out()));
    }
}
