package dev.hopmail.cli.agent;

import dev.hopmail.core.client.ClientNode;
import picocli.CommandLine.Command;

/** {@code hopmail purge}. */
@Command(name = "purge", description = "Drop all the messages in a paused agent's mailbox, for good.")
public final class PurgeCommand extends AgentCommand {
    @Override
    protected void run(ClientNode client) {
        client.purge(agent).join();
        done(
                "purged",
                "Dropped the mail of " + agent + ". The audit trail records this. Let it run with: hopmail resume "
                        + Words.quoted(agent));
    }
}
