package dev.hopmail.cli.agent;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.cli.Failures;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Names;
import java.io.IOException;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code hopmail send}. */
@Command(
        name = "send",
        description = "Send an agent a message, and perhaps wait for its reply.",
        footer = {
            "",
            "Each run sends a new message. To make a script safe to run again, give --lane and --number:",
            "a number that was saved already is reported as a duplicate, and is not applied twice."
        })
public final class SendCommand extends AgentCommand {
    @Parameters(index = "1", paramLabel = "KIND", description = MessageArguments.KIND)
    private String kind = "";

    @Parameters(index = "2", arity = "0..1", paramLabel = "JSON", description = MessageArguments.FIELDS)
    private @Nullable String fields;

    @Option(
            names = {"-w", "--wait"},
            description = "Wait until it has been handled, and print the reply.")
    private boolean wait;

    @ArgGroup(exclusive = false)
    private @Nullable Numbering given;

    @Mixin
    private final MessageArguments message = new MessageArguments();

    private Payload payload = Payload.EMPTY;

    private static final class Numbering {
        @Option(names = "--lane", required = true, paramLabel = "NAME", description = "A name for this stream of mail.")
        String lane = Names.ONE_RUNS_LANE + UUID.randomUUID().toString().substring(0, 13);

        @Option(names = "--number", required = true, paramLabel = "N", description = "Its place in the lane, from 1.")
        long number = 1;

        String flags() {
            return "--lane " + Words.quoted(lane) + " --number " + number;
        }
    }

    record Reply(String kind, JsonNode value) {}

    /** {@code lane} is given only if running again with it is safe, so not once it has been closed. */
    record Sent(
            String agent,
            String status,
            @Nullable String lane,
            long number,
            boolean handled,
            @Nullable Reply reply) {}

    @Override
    protected void prepare() throws IOException {
        payload = message.payload(kind, fields);
        if (given != null && given.number < 1) {
            throw new IllegalArgumentException("--number counts from 1");
        }
    }

    @Override
    protected void run(ClientNode client) {
        Numbering numbering = Objects.requireNonNullElseGet(given, Numbering::new);
        String sender = Limits.checkName("a sender's", connection.identity().name() + "/" + numbering.lane);
        Lane lane = client.openLane(sender, agent).join();
        Receipt receipt = client.post(lane, numbering.number, payload, newTrace())
                .exceptionally(Receipt::of)
                .join();
        Sent sent = new Sent(agent, Words.of(receipt.status()), numbering.lane, numbering.number, false, null);
        if (!receipt.acknowledged()) {
            if (given == null && receipt.status() == Receipt.Status.REFUSED) {
                forget(client, lane);
                output.print(new Sent(agent, sent.status(), null, sent.number(), false, null), () -> {});
                throw new HopmailException(Objects.requireNonNull(receipt.problem()), "not saved: " + receipt.detail());
            }
            output.print(sent, () -> {});
            throw failure(receipt, lane, numbering);
        }
        if (!output.json()) {
            output.line(receipt.status() == Receipt.Status.SAVED ? "Saved." : "Saved earlier; not applied again.");
        }
        Reply reply = wait ? awaitReply(client, lane, sent, numbering) : null;
        output.print(
                new Sent(agent, sent.status(), given == null ? null : given.lane, sent.number(), wait, reply), () -> {
                    if (wait) {
                        output.line(
                                reply == null
                                        ? "Handled, with no reply."
                                        : (reply.kind() + " " + reply.value()).strip());
                    }
                });
        if (given == null) {
            forget(client, lane);
        }
    }

    /** So that {@code hopmail why} can trace a command back to the operator's message. */
    private static String newTrace() {
        String id = UUID.randomUUID().toString().replace("-", "");
        return "00-" + id + "-" + id.substring(0, 16) + "-00";
    }

    /** Nobody will retry on a lane made for this run, and an agent holds only so many. A failure changes no message's fate. */
    private static void forget(ClientNode client, Lane lane) {
        client.forgetLane(lane).handle((_, _) -> true).join();
    }

    private static HopmailException failure(Receipt receipt, Lane lane, Numbering numbering) {
        Problem problem = Objects.requireNonNullElse(receipt.problem(), Problem.TIMEOUT);
        if (problem == Problem.TOO_OLD) {
            return new HopmailException(
                    problem, "not applied again: " + receipt.detail() + "; this lane's next is " + (lane.last() + 1));
        }
        if (problem == Problem.NUMBER_REUSED && receipt.status() == Receipt.Status.UNKNOWN) {
            return new HopmailException(Problem.TOO_OLD, "not applied again: " + receipt.detail());
        }
        String retry = "; to retry without sending it twice, add " + numbering.flags();
        return new HopmailException(
                problem,
                receipt.status() == Receipt.Status.UNKNOWN
                        ? "it may or may not be saved: " + receipt.detail() + retry
                        : switch (problem) {
                            case OUT_OF_ORDER -> "not saved: this lane's next number is " + (lane.last() + 1);
                            case OVERLOADED, TIMEOUT, FENCED -> "not saved: " + receipt.detail() + retry;
                            default -> receipt.detail();
                        });
    }

    private @Nullable Reply awaitReply(ClientNode client, Lane lane, Sent sent, Numbering numbering) {
        try {
            return client.awaitReply(lane, sent.number())
                    .join()
                    .map(answer -> new Reply(answer.kind(), PayloadJson.of(answer)))
                    .orElse(null);
        } catch (CompletionException e) {
            output.print(sent, () -> {});
            if (Failures.unwrap(e) instanceof HopmailException end
                    && (end.problem() == Problem.SKIPPED || end.problem() == Problem.REJECTED)) {
                if (given == null) {
                    forget(client, lane);
                }
                throw end;
            }
            output.progress("To see why it has not been handled: hopmail inspect " + Words.quoted(agent));
            output.progress("To wait again without sending it twice, add: " + numbering.flags());
            throw new HopmailException(
                    Problem.CONFLICT, "saved, but no reply: " + Words.firstLine(Failures.describe(e)));
        }
    }
}
