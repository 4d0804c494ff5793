package dev.hopmail.cli.agent;

import dev.hopmail.core.client.ClientNode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hopmail recall}. */
@Command(name = "recall", description = "Return to an agent the mail that waits in its outbox.")
public final class RecallCommand extends AgentCommand {
    @Option(names = "--to", paramLabel = "RECEIVER", description = "Only the mail for this receiver. Default: all.")
    private @Nullable String receiver;

    @Option(names = "--discard", description = "Drop the mail, and do not tell the agent.")
    private boolean discard;

    @Override
    protected void run(ClientNode client) {
        client.recall(agent, receiver, discard).join();
        done("recalling", "Mail that its receivers had not saved has been " + (discard ? "dropped" : "returned") + ".");
    }
}
