package dev.hopmail.cli.agent;

import dev.hopmail.client.FeedRecord;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.gateway.api.FeedViews;
import dev.hopmail.runtime.operate.History;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code hopmail history}. */
@Command(name = "history", description = "List what an agent has done, oldest first, even after it has retired.")
public final class AgentHistoryCommand extends AgentCommand {
    @Mixin
    private final LimitOption limit = new LimitOption();

    @Override
    protected void prepare() {
        limit.check();
    }

    @Override
    protected void run(ClientNode client) {
        History.Found<FeedRecord> found = History.of(client, agent, limit.value());
        output.print(FeedViews.history(found), () -> {
            found.items().forEach(record -> output.line(FeedText.time(record.time()) + "  " + FeedText.of(record)));
            if (found.items().isEmpty()) {
                output.line("No record is of " + agent + ".");
            }
            found.notes().forEach(output::line);
        });
    }
}
