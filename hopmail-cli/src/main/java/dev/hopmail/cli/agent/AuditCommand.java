package dev.hopmail.cli.agent;

import dev.hopmail.cli.Table;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.client.ClientNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail audit}. */
@Command(name = "audit", description = "List operators' latest actions, oldest first.")
public final class AuditCommand extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "SUBJECT", description = "Only actions on this agent, host or server.")
    private @Nullable String subject;

    @Option(names = "--limit", paramLabel = "N", description = "The most to list. Default: ${DEFAULT-VALUE}")
    private int limit = 50;

    @Override
    protected void prepare() {
        if (limit < 1) {
            throw new IllegalArgumentException("--limit must be at least 1");
        }
    }

    @Override
    protected void run(ClientNode client) {
        List<AuditEntry> all = client.audit().join().stream()
                .filter(entry -> subject == null || entry.subject().equals(subject))
                .toList();
        List<AuditEntry> latest = all.subList(Math.max(0, all.size() - limit), all.size());
        Table table = new Table("TIME", "OPERATOR", "ACTION", "SUBJECT", "DETAIL");
        latest.forEach(entry -> table.row(
                Words.time(entry.micros()), entry.operator(), entry.action(), entry.subject(), entry.detail()));
        output.print(latest, () -> table.print(output.out()));
    }
}
