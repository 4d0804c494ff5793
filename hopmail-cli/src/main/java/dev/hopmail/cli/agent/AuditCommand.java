package dev.hopmail.cli.agent;

import dev.hopmail.cli.Table;
import dev.hopmail.client.FeedPage;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.AuditPage;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.ClientNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hopmail audit}. */
@Command(name = "audit", description = "List operators' latest actions, oldest first.")
public final class AuditCommand extends HistoryCommand<AuditEntry> {
    @Option(
            names = "--after",
            paramLabel = "CURSOR",
            description = "Read the trail as a feed: the entries after that cursor, any gaps, and the next cursor."
                    + " The first is: " + FeedPage.START)
    private @Nullable String after;

    @Override
    protected void prepare() {
        super.prepare();
        if (after != null && hasSubject()) {
            throw new IllegalArgumentException("the feed has every subject's entries, so name none with --after");
        }
    }

    @Override
    protected void run(ClientNode client) {
        if (after == null) {
            super.run(client);
            return;
        }
        AuditPage page = client.auditFeed(after, limit()).join();
        output.print(page, () -> {
            page.gaps().forEach(gap -> output.line("GAP: " + gap.detail() + "."));
            table(page.entries()).print(output.out());
            output.line((page.more() ? "There are more. Go on" : "That is all. Go on later") + " with: --after "
                    + page.cursor());
        });
    }

    @Override
    List<AuditEntry> fetch(ClientNode client) {
        ServerAnswer.Audit trail = client.auditTrail().join();
        if (trail.dropped() > 0) {
            output.progress(trail.dropped() + " older entries are no longer kept. To keep all, read with --after.");
        }
        return trail.entries();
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
