package dev.hopmail.cli.bridge;

import dev.hopmail.bridges.Bridge;
import dev.hopmail.cli.Connection;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.runtime.log.ProcessLog;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.file.Path;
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
            required = true,
            paramLabel = "FILE",
            description =
                    "Where records that cannot be delivered are appended. Keep it, and the folder FILE.state, on a lasting disk.")
    private Path deadLetters = Path.of("");

    @Option(
            names = "--source-prefix",
            paramLabel = "NAME",
            description =
                    "What its sources' names begin with. Keep it when the client is renamed. Default: the client's name.")
    private @Nullable String prefix;

    @Option(
            names = "--take-over",
            paramLabel = "ID",
            description = "Go on from the progress of a bridge that this one replaces. A refusal gives the id.")
    private @Nullable String takeOver;

    @Option(names = "--allow-cleartext", description = "Send the broker a password or token without TLS.")
    boolean allowsCleartext;

    @Mixin
    private final Connection connection = new Connection();

    /** A connected bridge. A signal interrupts the thread that opened it, and waits a little for it to close. */
    final class Running implements AutoCloseable {
        final Bridge bridge;
        private final ClientNode client;
        private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

        private final Pulse pulse;

        /** {@code progress} names its group or client id. */
        Running(String progress) throws IOException {
            if (raw == (kind != null)) {
                throw new IllegalArgumentException("give --kind with the class of the messages, or else --raw");
            }
            if (skipsUnknown && createAs != null) {
                throw new IllegalArgumentException("with --create no agent is unknown, so leave out --skip-unknown");
            }
            client = connection.open();
            // A bridge bounds what waits by reading less.
            client.limitWaitingMail(Long.MAX_VALUE / 2);
            try {
                String cluster = cluster();

                String name = prefix == null ? connection.identity().name() : prefix;
                pulse = new Pulse(this::swapNote, name, progress);
                bridge = new Bridge(
                        client,
                        new Bridge.Internals(client.ownSources()::withdraw, this::swapNote, cluster),
                        new Bridge.Settings(
                                name, prefix != null, agent, kind, createAs, skipsUnknown, deadLetters, takeOver));
            } catch (IOException | RuntimeException e) {
                client.close();
                throw e;
            }
            Thread reader = Thread.currentThread();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                if (!closed.isDone()) {
                    pulse.stop();
                }
                reader.interrupt();
                closed.completeOnTimeout(false, 3, TimeUnit.SECONDS).join();
                ProcessLog.flush();
            }));
        }

        /** From now on its silence raises an alert, unless a signal stops it. */
        void ready(String text) {
            pulse.beat();
            System.out.println(text);
        }

        /** A drill has the authority of the cluster that it copies, and must not take that one's records. */
        private String cluster() {
            boolean drill = client.topology().join().map().drill();
            return Credentials.load(connection.credentials()).authorityId() + (drill ? " drill" : "");
        }

        private CompletableFuture<String> swapNote(String key, String expected, String next) {
            return client.call(ClusterMap.ROSTER, new RosterRequest.SwapBridgeNote(key, expected, next))
                    .thenApply(answer -> ((RosterAnswer.BridgeNote) answer).text());
        }

        @Override
        public void close() throws IOException {
            client.close();
            bridge.close();
            closed.complete(true);
        }
    }
}
