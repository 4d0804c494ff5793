package dev.hopmail.cli.agent;

import dev.hopmail.cli.Table;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.client.ClientNode;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code hopmail audit}. */
@Command(name = "audit", description = "List operators' latest actions, oldest first.")
public final class AuditCommand extends HistoryCommand<AuditEntry> {
    @Override
    List<AuditEntry> fetch(ClientNode client) {
        return client.audit().join();
    }

    @Override
    boolean concerns(AuditEntry entry, String subject) {
        return entry.subject().equals(subject);
    }

    @Override
    Table table(List<AuditEntry> entries) {
        Table table = new Table("TIME", "OPERATOR", "ACTION", "SUBJECT", "DETAIL");
        entries.forEach(entry -> table.row(
                Words.time(entry.micros()), entry.operator(), entry.action(), entry.subject(), entry.detail()));
        return table;
    }
}
