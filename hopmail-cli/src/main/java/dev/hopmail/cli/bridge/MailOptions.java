package dev.hopmail.cli.bridge;

import dev.hopmail.bridges.Bridge;
import dev.hopmail.cli.Connection;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.runtime.log.ProcessLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin for how a bridge's records become mail. */
final class MailOptions {
    @Option(
            names = "--agent",
            required = true,
            paramLabel = "TEMPLATE",
            description = "The agent that gets each record, such as 'f-{feeder}'.")
    private String agent = "";

    @Option(
            names = "--kind",
            paramLabel = "TEMPLATE",
            description = "The simple name of the message's class, such as Alarm. The record is its JSON.")
    private @Nullable String kind;

    @Option(names = "--raw", description = "Deliver each record as a byte[] instead.")
    private boolean raw;

    @Option(
            names = "--create",
            paramLabel = "TYPE",
            description = "Create agents that do not exist. See: hopmail allow")
    private @Nullable String createAs;

    @Option(
            names = "--skip-unknown",
            description = "Make a record for an agent that does not exist a dead letter. Default: it waits.")
    private boolean skipsUnknown;

    @Option(
            names = "--dead-letters",
            paramLabel = "FILE",
            description = "Where records that cannot be delivered are appended. Default: dead-letters.jsonl")
    private Path deadLetters = Path.of("dead-letters.jsonl");

    @Mixin
    private final Connection connection = new Connection();

    /** A connected bridge. A signal interrupts the thread that opened it, and waits a little for it to close. */
    final class Running implements AutoCloseable {
        final Bridge bridge;
        private final ClientNode client;
        private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

        /** {@code lull} is how long the broker may pause in the middle of a replay. */
        Running(Duration lull) throws IOException {
            if (raw == (kind != null)) {
                throw new IllegalArgumentException("give --kind with the class of the messages, or else --raw");
            }
            client = connection.open();
            // A bridge bounds what waits by reading less.
            client.limitWaitingMail(Long.MAX_VALUE / 2);
            try {
                bridge = new Bridge(
                        client,
                        new Bridge.Internals(
                                client.ownSources()::withdraw,
                                client.env().levels()::current,
                                () -> client.confirmedTopology()
                                        .handle((_, failure) -> failure == null)
                                        .join(),
                                _ -> false),
                        new Bridge.Settings(
                                connection.identity().name(), agent, kind, createAs, skipsUnknown, deadLetters));
            } catch (IOException | RuntimeException e) {
                client.close();
                throw e;
            }
            Thread reader = Thread.currentThread();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                reader.interrupt();
                closed.completeOnTimeout(false, 3, TimeUnit.SECONDS).join();
                ProcessLog.flush();
            }));
        }

        @Override
        public void close() throws IOException {
            client.close();
            bridge.close();
            closed.complete(true);
        }
    }
}
