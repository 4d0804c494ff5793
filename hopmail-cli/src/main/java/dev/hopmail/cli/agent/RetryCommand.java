package dev.hopmail.cli.agent;

import dev.hopmail.cli.Failures;
import dev.hopmail.cli.Table;
import dev.hopmail.client.Failure;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.runtime.operate.Retries;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail retry}. */
@Command(
        name = "retry",
        description = "Run paused agents' failed turns again, and say whether they passed.",
        footer = {"", "Name one agent, or give --all or filters. These leave out agents that an operator paused."})
public final class RetryCommand extends ClientCommand {
    private static final int SHOWN = 20;

    @Parameters(arity = "0..1", paramLabel = "AGENT", description = "The agent's name.")
    private @Nullable String agent;

    @Option(names = "--all", description = "Every agent that a failure has paused.")
    private boolean all;

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Those whose name starts with this.")
    private String prefix = "";

    @Option(names = "--type", paramLabel = "TYPE", description = "Those of this type.")
    private String type = "";

    @Option(names = "--host", paramLabel = "HOST", description = "Those on this host.")
    private String host = "";

    @Option(names = "--error", paramLabel = "TEXT", description = "Those whose error contains this.")
    private String error = "";

    @Override
    protected void prepare() {
        if ((agent != null) == (all || !(prefix + type + host + error).isEmpty())) {
            throw new IllegalArgumentException(
                    "name one agent, or else give --all, --prefix, --type, --host or --error");
        }
    }

    @Override
    protected void run(ClientNode client) {
        if (agent == null) {
            retryMany(client);
        } else {
            retryOne(client, agent);
        }
    }

    private void retryOne(ClientNode client, String name) {
        Failure failure = client.diagnose(name).join().failure();
        try {
            if (!client.retryTurn(name).join()) {
                output.print(
                        new AgentCommand.Done(name, "resumed"), "Resumed " + name + ", but " + Retries.OVERTAKEN + ".");
                return;
            }
        } catch (CompletionException e) {
            Failure again =
                    Failures.unwrap(e) instanceof HopmailException refusal && refusal.problem() == Problem.CONFLICT
                            ? client.diagnose(name).join().failure()
                            : null;
            if (again == null) {
                throw e;
            }
            throw new HopmailException(
                    Problem.CONFLICT,
                    name + " failed again (" + Words.firstLine(again.error())
                            + "); deploy a fix and retry, or drop it with: " + Orders.Skip.command(name, again));
        }
        output.print(
                new AgentCommand.Done(name, failure == null ? "resumed" : "passed"),
                failure == null
                        ? "Resumed " + name + ", which had not failed."
                        : "The turn passed, and " + name + " is resumed.");
    }

    private void retryMany(ClientNode client) {
        List<Retries.Retried> retried = new ArrayList<>();
        String unlisted = "";
        try {
            for (String after = ""; after != null; ) {
                Retries.Page page = Retries.run(client, new Retries.Filter(prefix, type, host, "", error), after);
                retried.addAll(page.agents());
                after = page.next();
            }
        } catch (HopmailException e) {
            if (retried.isEmpty()) {
                throw e;
            }
            unlisted = String.valueOf(e.getMessage());
        }
        List<Retries.Retried> rest = Retries.unlessAllDenied(retried).stream()
                .filter(each -> each.outcome() != Retries.Outcome.PASSED)
                .toList();
        output.print(retried, () -> {
            output.line(
                    retried.isEmpty()
                            ? "No agent that a failure has paused matches."
                            : (retried.size() - rest.size()) + " of " + retried.size() + " passed.");
            Table table = new Table("AGENT", "OUTCOME", "DETAIL");
            rest.stream()
                    .limit(SHOWN)
                    .forEach(each ->
                            table.row(each.agent(), Words.of(each.outcome()), Words.shortened(each.detail(), 160)));
            if (!rest.isEmpty()) {
                table.print(output.out());
            }
        });
        if (!unlisted.isEmpty()) {
            throw new HopmailException(Problem.CONFLICT, "only those were retried, since then: " + unlisted);
        } else if (!rest.isEmpty()) {
            throw new HopmailException(
                    Problem.CONFLICT, rest.size() + " did not pass; list them with: hopmail agents --phase paused");
        }
    }
}
