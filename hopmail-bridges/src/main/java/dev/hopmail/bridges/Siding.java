package dev.hopmail.bridges;

import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** One file of records that wait for one agent, a line of JSON for each. They are sent together, and it is then deleted. */
final class Siding {
    private static final int ENOUGH_WEIGHT = 256 << 10;

    /** A record, with what the templates made of it when it came. */
    record Line(
            String agent,
            String kind,
            Place place,
            String origin,
            @Nullable String traceparent,
            byte[] base64) {}

    final Path path;
    /** By their places in the file. A later turn leaves them out. */
    final BitSet settled = new BitSet(0);

    private final Set<Object> keepers = new HashSet<>(0);
    private final List<Runnable> onDelivered = new ArrayList<>(0);
    private ByteArrayOutputStream unwritten = new ByteArrayOutputStream(0);
    private long weight;
    private boolean sealed;

    Siding(Path path) {
        this.path = path;
    }

    boolean hasRoom() {
        return !sealed && weight < ENOUGH_WEIGHT;
    }

    void seal() {
        sealed = true;
    }

    void add(Line line) {
        unwritten.writeBytes(JsonMapper.shared().writeValueAsBytes(line));
        unwritten.write('\n');
        weight += weightOf(line);
    }

    static long weightOf(Line line) {
        return (long) Bridge.RECORD_BYTES + line.base64().length;
    }

    /** Says whether this is the first of that keeper's records here. */
    boolean meets(Object keeper) {
        return keepers.add(keeper);
    }

    void whenDelivered(Runnable step) {
        onDelivered.add(step);
    }

    /** Gives the bytes that it wrote. */
    int sync() throws IOException {
        int bytes = unwritten.size();
        try (FileOutputStream file = new FileOutputStream(path.toFile(), true)) {
            unwritten.writeTo(file);
            file.getFD().sync();
        }
        unwritten = new ByteArrayOutputStream(0);
        return bytes;
    }

    /** A torn last line was never acknowledged, so its record comes again. */
    List<Line> read() throws IOException {
        seal();
        String text = new String(Files.readAllBytes(path), StandardCharsets.UTF_8);
        try {
            return text.substring(0, text.lastIndexOf('\n') + 1)
                    .lines()
                    .map(line -> JsonMapper.shared().readValue(line, Line.class))
                    .toList();
        } catch (JacksonException e) {
            throw new IOException(path + " is damaged; mend or remove its bad line: " + e.getOriginalMessage(), e);
        }
    }

    /** Gives the bytes that it freed. */
    long delivered() throws IOException {
        long bytes = Files.size(path);
        Files.delete(path);
        onDelivered.forEach(Runnable::run);
        return bytes;
    }
}
