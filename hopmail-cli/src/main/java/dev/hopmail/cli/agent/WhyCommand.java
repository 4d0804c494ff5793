package dev.hopmail.cli.agent;

import dev.hopmail.client.Cause;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.gateway.api.FeedViews;
import dev.hopmail.runtime.operate.History;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hopmail why}. */
@Command(
        name = "why",
        description = "Explain the latest commands to a device: who gave each, what led to it, and how it ended.")
public final class WhyCommand extends ClientCommand {
    @Option(names = "--device", paramLabel = "NAME", description = "Only commands to this device.")
    private String device = "";

    @Option(names = "--agent", paramLabel = "NAME", description = "Only this agent's commands.")
    private String agent = "";

    @Option(names = "--limit", paramLabel = "N", description = "The most to explain. Default: ${DEFAULT-VALUE}")
    private int limit = 5;

    @Override
    protected void prepare() {
        if (limit < 1) {
            throw new IllegalArgumentException("--limit must be at least 1");
        }
    }

    @Override
    protected void run(ClientNode client) {
        History.Found<History.Command> found = History.why(client, device, agent, limit);
        output.print(FeedViews.why(found), () -> {
            found.items().forEach(this::explain);
            if (found.items().isEmpty()) {
                output.line("No such command is on record.");
            }
            found.notes().forEach(output::line);
        });
    }

    private void explain(History.Command command) {
        FeedRecord recorded = command.recorded();
        String host = recorded.detail("host");
        output.line(FeedText.time(recorded.time()) + "  " + recorded.agent() + " told " + recorded.device() + ": "
                + FeedText.command(recorded));
        fact("handling", recorded.detail("input"));
        if (recorded.cause() != null) {
            explain(recorded.cause());
        }
        fact(
                "effect",
                recorded.detail("id") + ", by " + recorded.detail("connector") + (host.isEmpty() ? "" : " on " + host)
                        + ", from bundle " + recorded.detail("bundle"));
        command.outcomes().forEach(end -> fact(end.topic(), FeedText.time(end.time()) + "  " + FeedText.outcome(end)));
        if (command.outcomes().isEmpty()) {
            fact("ended", "not yet");
        }
        output.line("");
    }

    private void explain(Cause cause) {
        long last = 0;
        for (Cause.Step step : cause.steps()) {
            if (step.number() > last + 1) {
                fact("", "(" + (step.number() - last - 1) + " more)");
            }
            fact(
                    last == 0 ? "because" : "",
                    FeedText.time(step.time()) + "  " + step.agent() + " handled " + step.input()
                            + (step.reason().isEmpty() ? "" : ": " + step.reason()));
            last = step.number();
        }
        if (cause.traceparent() != null) {
            fact("trace", cause.traceparent());
        }
    }

    private void fact(String label, String text) {
        output.line("  %-9s %s".formatted(label, text));
    }
}
