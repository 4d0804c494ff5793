package dev.hopmail.runtime.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** Keeps the events that can never be delivered in a host's folder, in the form of a bridge's dead letters. */
final class DeadEvents {
    static final String FILE = "dead-letters.jsonl";

    private static final Logger LOG = LoggerFactory.getLogger(DeadEvents.class);

    record Mail(
            String source,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String epoch,
            String agent,
            long position,
            @Nullable String time,
            String kind) {}

    record Line(String time, String code, String acted, String detail, Mail mail, byte[] base64) {}

    private final @Nullable Path folder;
    private boolean failing;

    /** With no folder it keeps nothing. */
    DeadEvents(@Nullable Path folder) {
        this.folder = folder;
    }

    /** The receipt for its connector. It settles a dead letter only once that is synced, since the device then forgets it. */
    Receipt review(String source, String epoch, SourceRecord event, Receipt receipt) {
        return folder == null || receipt.acknowledged() || !Source.settles(receipt)
                ? receipt
                : keep(folder, lineOf(source, epoch, event, receipt), receipt);
    }

    private synchronized Receipt keep(Path in, Line line, Receipt receipt) {
        try {
            append(in, JsonMapper.shared().writeValueAsBytes(line));
            failing = false;
            return receipt;
        } catch (IOException e) {
            if (!failing) {
                LOG.warn("Cannot keep dead letters, so their events stay unsettled: {}", e.toString());
            }
            failing = true;
            return new Receipt(
                    receipt.status(),
                    receipt.number(),
                    Problem.OVERLOADED,
                    receipt.detail() + "; and this host cannot keep it as a dead letter: " + e.getMessage());
        }
    }

    private static Line lineOf(String source, String epoch, SourceRecord event, Receipt receipt) {
        return new Line(
                Instant.now().toString(),
                String.valueOf(receipt.problem()).toLowerCase(Locale.ROOT).replace('_', '-'),
                receipt.status() == Receipt.Status.UNKNOWN ? "maybe" : "never",
                receipt.detail(),
                new Mail(
                        source,
                        epoch,
                        event.agent(),
                        event.position(),
                        Objects.toString(event.time(), null),
                        event.payload().kind()),
                event.payload().bytes());
    }

    /** It opens the file each time, so that an operator can move it away. */
    private static void append(Path folder, byte[] line) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(folder.resolve(FILE).toFile(), "rw");
                FileChannel names = FileChannel.open(folder)) {
            file.seek(Math.max(0, file.length() - 1));
            int last = file.read();
            if (last < 0) {
                names.force(true);
            } else if (last != '\n') {
                // A power cut has torn that line, and its event comes again.
                file.write('\n');
            }
            file.write(line);
            file.write('\n');
            file.getFD().sync();
        }
    }
}
