package dev.hopmail.cli.agent;

import dev.hopmail.client.ApprovalRequest;
import dev.hopmail.client.ApprovalRequests;
import dev.hopmail.core.client.ClientNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code hopmail approvals}. */
@Command(name = "approvals", description = "List the commands that wait for an approval which you may give.")
public final class ApprovalsCommand extends ClientCommand {
    @Override
    protected void run(ClientNode client) {
        ApprovalRequests waiting = client.approvals().join();
        output.print(waiting, () -> {
            waiting.requests().forEach(this::show);
            if (!waiting.complete()) {
                output.line("There may be more: a depot did not answer, or has more than one list holds.");
            } else if (waiting.requests().isEmpty()) {
                output.line("No command waits for approval.");
            }
        });
    }

    private void show(ApprovalRequest request) {
        output.line(request.device() + " at " + (request.host().isEmpty() ? "any host" : request.host()) + ": "
                + request.command());
        output.line("  recorded by " + request.agent() + " on " + request.cause());
        output.line("  needs " + request.missing() + " more by " + request.deadline()
                + (request.approvers().isEmpty() ? "" : ", after " + String.join(", ", request.approvers())));
        output.line("  hopmail approve " + Words.quoted(request.agent()) + " " + Words.quoted(request.effect()));
    }

    /** {@code hopmail approve}. */
    @Command(name = "approve", description = "Approve one command that someone else asked for. Its deadline stays.")
    public static final class Approve extends AgentCommand {
        @Parameters(
                index = "1",
                paramLabel = "EFFECT",
                description = "The command's id, as hopmail approvals shows it.")
        private String effect = "";

        @Override
        protected void run(ClientNode client) {
            client.approve(agent, effect).join();
            done(
                    "approved",
                    "Approved " + effect + ". If it needs another person too, hopmail approvals still lists it.");
        }
    }
}
