package dev.hopmail.bridges;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The file of what a bridge could not deliver: a line of JSON for each record, and for each gap in its input. */
final class DeadLetters implements AutoCloseable {
    static final String UNKNOWN_AGENT = "unknown-agent";

    /** All that is needed to send a record again as the same one. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Mail(
            String source,
            @Nullable String boot,
            @Nullable Long epoch,
            String agent,
            long position,
            @Nullable String time) {
        String series() {
            return Place.series(source, boot, epoch);
        }
    }

    /** Its {@code acted} is "never" or "maybe". */
    record Line(
            String time,
            String code,
            String acted,
            String origin,
            String detail,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Mail mail,

            byte @Nullable [] base64) {}

    private final Path path;
    private final Warnings warnings;
    /** The highest position that the file lists for lack of its agent. */
    private final Positions skipped = new Positions();

    private long readBytes;
    private long written;
    /** Open only from a write to its sync, so that an operator can move the file away. */
    private @Nullable FileOutputStream unsynced;

    DeadLetters(Path path, Warnings warnings) throws IOException {
        this.path = path;
        this.warnings = warnings;
        if (Files.exists(path) && !Files.isRegularFile(path)) {
            throw new IllegalArgumentException("--dead-letters must name a regular file, and " + path + " is none");
        }
        open().close();
        PrivateFiles.closeToOthers(path);
        catchUp();
    }

    private FileOutputStream open() throws IOException {
        PrivateFiles.makeFile(path);
        return new FileOutputStream(path.toFile(), true);
    }

    private void append(byte[] bytes) throws IOException {
        if (unsynced == null) {
            unsynced = open();
        }
        unsynced.write(bytes);
    }

    /** For when this bridge takes over from another, which may have written to the same file. */
    void catchUp() throws IOException {
        // It is 0 if an operator has moved the file away.
        long size = path.toFile().length();
        if (size > 0 && size != readBytes) {
            endTornLine();
            readSkips(size > readBytes ? readBytes : 0);
            readBytes = size;
        }
    }

    private void readSkips(long fromByte) throws IOException {
        try (InputStream in = Files.newInputStream(path)) {
            in.skipNBytes(fromByte);
            BufferedReader lines = new BufferedReader(new InputStreamReader(in, StandardCharsets.UTF_8));
            lines.lines().filter(line -> line.contains(UNKNOWN_AGENT)).forEach(line -> {
                try {
                    noteSkip(JsonMapper.shared().readValue(line, Line.class));
                } catch (JacksonException _) {
                    // It is torn, so its record was never settled.
                }
            });
        }
    }

    private void noteSkip(Line line) {
        Mail mail = line.mail();
        if (mail != null && UNKNOWN_AGENT.equals(line.code()) && !hasSkipped(mail)) {
            skipped.put(mail.series(), mail.agent(), mail.position());
        }
    }

    /** Whoever reads the file may have delivered such a record in another way. The lines of release 0.6.0 name no epoch. */
    boolean hasSkipped(Mail mail) {
        return Stream.of(mail.series(), Place.series(mail.source(), mail.boot(), null))
                .anyMatch(series -> mail.position() <= skipped.getOr(series, mail.agent(), Long.MIN_VALUE));
    }

    /** A full disk or a power cut may have left one, whose record comes again. */
    private void endTornLine() throws IOException {
        try (InputStream in = Files.newInputStream(path)) {
            in.skipNBytes(Files.size(path) - 1);
            if (in.read() != '\n') {
                append(new byte[] {'\n'});
            }
        }
    }

    void add(String code, boolean mayHaveActed, Inbound record, @Nullable Mail mail, String detail) {
        write(code, mayHaveActed, record.origin(), detail, mail, record.bytes());
    }

    /** Its publisher's counter has jumped over that many positions just before that one. */
    void jump(Inbound record, Mail mail, long missed) {
        String detail = mail.source() + " has jumped to position " + mail.position() + ", so " + mail.agent()
                + " has missed " + (missed == 1 ? "position " : "positions " + (mail.position() - missed) + " to ")
                + (mail.position() - 1);
        write("gap", true, record.origin(), detail, null, null);
    }

    /** Some records may never reach the bridge. */
    void gap(String origin, String detail) {
        write("gap", true, origin, detail, null, null);
        sync();
    }

    private void write(
            String code,
            boolean mayHaveActed,
            String origin,
            String detail,
            @Nullable Mail mail,
            byte @Nullable [] content) {
        Line line = new Line(
                Instant.now().toString(), code, mayHaveActed ? "maybe" : "never", origin, detail, mail, content);
        noteSkip(line);
        written++;
        try {
            append((JsonMapper.shared().writeValueAsString(line) + "\n").getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw failure(e);
        }
        warnings.add(
                code,
                (mayHaveActed ? "Perhaps not delivered: " : "Not delivered: ") + origin + ": " + detail + ". See "
                        + path);
    }

    /** How many lines this run has written. */
    long written() {
        return written;
    }

    /** Before the broker may forget any record that is here. */
    void sync() {
        try {
            if (unsynced != null) {
                unsynced.getFD().sync();
                close();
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
        if (unsynced != null) {
            unsynced.close();
            unsynced = null;
        }
    }
}
