package dev.hopmail.cli.bridge;

import dev.hopmail.api.Connector;
import dev.hopmail.client.Source;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A connector at one host, whose device keeps its events until they are acknowledged. It notes only every 500th acknowledgment. */
public final class EventBuffer implements Connector {
    static final int EVENTS = 1_200;

    private final Path acknowledged;
    private final String host;

    public EventBuffer(Map<String, String> settings) {
        acknowledged = Path.of(settings.get("file"));
        host = settings.get("host");
    }

    @Override
    public void start(Inlet inlet) {
        if (inlet.host().equals(host)) {
            var _ = inlet.source("wrapped").neverRestarts().send("f-relay", Short.MIN_VALUE, new Sequence.Event(0, ""));
            report(
                    inlet.source("relay").neverRestarts().creating("Sequence"),
                    500 * acknowledged.toFile().length());
        }
    }

    private void report(Source source, long seq) {
        var _ = source.send("f-relay", seq, new Sequence.Event(seq, "")).thenAccept(receipt -> {
            if (Source.settles(receipt) && seq + 1 < EVENTS) {
                acknowledge(seq);
                report(source, seq + 1);
            }
        });
    }

    private void acknowledge(long seq) {
        try (RandomAccessFile file = new RandomAccessFile(acknowledged.toFile(), "rw")) {
            file.setLength(seq / 500);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean storesIds() {
        return false;
    }

    @Override
    public CompletableFuture<Result> perform(Command command) {
        return CompletableFuture.completedFuture(new Result(false, "it takes no commands"));
    }
}
