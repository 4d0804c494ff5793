package dev.hopmail.bridges;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The file of what a bridge could not deliver: a line of JSON for each record, and for each gap in its input. */
final class DeadLetters implements AutoCloseable {
    record Line(String time, String code, String origin, String detail, byte @Nullable [] base64) {}

    private final Path path;
    private final FileOutputStream file;
    private final Warnings warnings;
    private boolean unsynced;

    DeadLetters(Path path, Warnings warnings) throws IOException {
        this.path = path;
        this.file = new FileOutputStream(path.toFile(), true);
        this.warnings = warnings;
        endTornLine();
    }

    /** A full disk or a power cut may have left one, whose record comes again. */
    private void endTornLine() throws IOException {
        long size = Files.size(path);
        if (size > 0) {
            try (InputStream in = Files.newInputStream(path)) {
                in.skipNBytes(size - 1);
                if (in.read() != '\n') {
                    file.write('\n');
                }
            }
        }
    }

    void add(String code, Inbound record, String detail) {
        write(code, record.origin(), detail, record.bytes());
    }

    /** Some records may never reach the bridge. */
    void gap(String origin, String detail) {
        write("gap", origin, detail, null);
        sync();
    }

    private void write(String code, String origin, String detail, byte @Nullable [] content) {
        Line line = new Line(Instant.now().toString(), code, origin, detail, content);
        try {
            file.write((JsonMapper.shared().writeValueAsString(line) + "\n").getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw failure(e);
        }
        unsynced = true;
        warnings.add(code, "Not delivered: " + origin + ": " + detail + ". See " + path);
    }

    /** Before the broker may forget any record that is here. */
    void sync() {
        try {
            if (unsynced) {
                file.getFD().sync();
                unsynced = false;
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private UncheckedIOException failure(IOException cause) {
        return new UncheckedIOException(
                new IOException("cannot keep a dead letter in " + path + ": " + cause.getMessage(), cause));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
