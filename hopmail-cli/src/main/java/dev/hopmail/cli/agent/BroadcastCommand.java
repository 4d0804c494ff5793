package dev.hopmail.cli.agent;

import dev.hopmail.api.Payload;
import dev.hopmail.cli.Failures;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.Broadcast;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Names;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail broadcast}. */
@Command(
        name = "broadcast",
        description = {
            "Send one message to each agent that matches.",
            "With only --id, show how far that broadcast has got."
        })
public final class BroadcastCommand extends ClientCommand {
    private static final Duration POLL = Duration.ofMillis(200);

    @Option(
            names = "--id",
            required = true,
            paramLabel = "ID",
            description = "Names the broadcast, such as storm-7. A repeat with the same id sends nothing more.")
    private String id = "";

    @Parameters(index = "0", arity = "0..1", paramLabel = "KIND", description = MessageArguments.KIND)
    private @Nullable String kind;

    @Parameters(index = "1", arity = "0..1", paramLabel = "JSON", description = MessageArguments.FIELDS)
    private @Nullable String fields;

    @Mixin
    private final MessageArguments message = new MessageArguments();

    @Mixin
    private final FilterOptions options = new FilterOptions();

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only names that start with this.")
    private @Nullable String prefix;

    @Option(names = "--all", description = "Every agent, in place of a filter.")
    private boolean all;

    @Option(names = "--wait", description = "Return only when every message is in its receiver's mailbox.")
    private boolean waits;

    private AgentFilter filter = AgentFilter.all();
    private @Nullable Payload payload;

    @Override
    protected void prepare() throws IOException {
        filter = options.filter(prefix);
        boolean filtered = !filter.equals(AgentFilter.all());
        if (kind == null) {
            if (filtered || all || message.hasFile()) {
                throw new IllegalArgumentException("give the message's KIND; to see who matches, use: hopmail agents");
            }
        } else if (filtered == all) {
            throw new IllegalArgumentException(
                    "choose the receivers either with --tag, --region, --type, --host and --prefix, or with --all");
        } else {
            payload = message.payload(kind, fields);
        }
    }

    @Override
    protected void run(ClientNode client) {
        Broadcast broadcast = payload == null ? client.broadcastStatus(id).join() : send(client, payload);
        while (waits && !broadcast.done()) {
            LockSupport.parkNanos(POLL.toNanos());
            broadcast = progress(client);
        }
        output.print(broadcast, describe(broadcast));
    }

    private Broadcast progress(ClientNode client) {
        try {
            return client.broadcastStatus(id).join();
        } catch (CompletionException e) {
            throw new HopmailException(
                    Problem.TIMEOUT,
                    "the broadcast " + id + " is saved, but waiting for it failed: " + Failures.describe(e));
        }
    }

    private Broadcast send(ClientNode client, Payload content) {

        try {
            return client.broadcast(id, filter, content).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof HopmailException failure && failure.problem() == Problem.TIMEOUT) {
                throw new HopmailException(
                        Problem.TIMEOUT, failure.getMessage() + "; it is safe to repeat it with the same --id");
            }
            throw e;
        }
    }

    private static String describe(Broadcast broadcast) {
        if (broadcast.done()) {
            long reached = broadcast.sent() - broadcast.returned();
            return "Broadcast %s is done: it reached %d of %d agents."
                    .formatted(broadcast.id(), reached, broadcast.receivers());
        }
        return "Broadcast %s is saved, and has been sent to %d of %d agents. Still at work: %s"
                .formatted(
                        broadcast.id(), broadcast.sent(), broadcast.receivers(), Names.summary(broadcast.couriers()));
    }
}
