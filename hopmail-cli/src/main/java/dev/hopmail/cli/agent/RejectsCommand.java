package dev.hopmail.cli.agent;

import dev.hopmail.client.FeedRecord;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.gateway.api.FeedViews;
import dev.hopmail.runtime.operate.History;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hopmail rejects}. */
@Command(name = "rejects", description = "List the latest messages that agents have rejected, oldest first.")
public final class RejectsCommand extends ClientCommand {
    @Mixin
    private final LimitOption limit = new LimitOption();

    @Option(names = "--agent", paramLabel = "NAME", description = "Only this agent's.")
    private String agent = "";

    @Override
    protected void prepare() {
        limit.check();
    }

    @Override
    protected void run(ClientNode client) {
        History.Found<FeedRecord> found = History.rejects(client, agent, limit.value());
        output.print(FeedViews.history(found), () -> {
            found.items()
                    .forEach(record -> output.line(
                            FeedText.time(record.time()) + "  " + record.agent() + " " + FeedText.of(record)));
            if (found.items().isEmpty()) {
                output.line("No rejected message is on record.");
            }
            found.notes().forEach(output::line);
        });
    }
}
