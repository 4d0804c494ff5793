package dev.hopmail.bridges;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * One file of records that wait for one agent, a line of JSON for each. They are sent together, and it is then deleted. Its
 * name has its number and how many lines were synced, which tells a torn write from a loss.
 */
final class Siding {
    private static final Pattern NAME = Pattern.compile("(\\d{19})-(\\d{1,9})\\.jsonl");
    private static final int DIGEST_CHARS = withDigest(new byte[0]).length() - 1;
    private static final int ENOUGH_WEIGHT = 256 << 10;

    /** A record, with what the templates made of it when it came. */
    record Line(
            String agent,
            String kind,
            Place place,
            String origin,
            @Nullable String traceparent,
            byte[] base64) {
        /** Of what its agent would get. */
        UUID digest() {
            String facts = agent + "\n" + kind + "\n" + place.series() + "\n" + place.position() + "\n" + place.time();
            return UUID.nameUUIDFromBytes((facts + UUID.nameUUIDFromBytes(base64)).getBytes(StandardCharsets.UTF_8));
        }
    }

    final long number;
    /** By their places in the file. A later turn leaves them out. */
    final BitSet settled = new BitSet(0);

    private final Set<Object> keepers = new HashSet<>(0);
    private final List<Runnable> onDelivered = new ArrayList<>(0);
    private final List<Runnable> onRoom = new ArrayList<>(0);
    private final List<Runnable> onKept = new ArrayList<>(0);
    private final Path folder;
    private int syncedLines;
    private long syncedBytes;
    private int unwrittenLines;
    private ByteArrayOutputStream unwritten = new ByteArrayOutputStream(0);
    private long weight;
    private boolean sealed;

    Siding(Path folder, long number) {
        this.folder = folder;
        this.number = number;
    }

    static Siding found(Path folder, Path file) throws IOException {
        Matcher name = NAME.matcher(file.getFileName().toString());
        if (!name.matches()) {
            throw new IOException(file + " is not named as a bridge's files are; move it away");
        }
        Siding siding = new Siding(folder, Long.parseLong(name.group(1)));
        siding.syncedLines = Integer.parseInt(name.group(2));
        siding.syncedBytes = Files.size(file);
        return siding;
    }

    Path path() {
        return pathWith(syncedLines);
    }

    private Path pathWith(int lines) {
        return folder.resolve(String.format(Locale.ROOT, "%019d-%d.jsonl", number, lines));
    }

    private void noteSynced(int lines) throws IOException {
        Files.move(path(), pathWith(lines), StandardCopyOption.ATOMIC_MOVE);
        syncedLines = lines;
    }

    long syncedBytes() {
        return syncedBytes;
    }

    boolean hasRoom() {
        return !sealed && weight < ENOUGH_WEIGHT;
    }

    void seal() {
        sealed = true;
    }

    void add(Line line) {
        unwritten.writeBytes(
                withDigest(JsonMapper.shared().writeValueAsBytes(line)).getBytes(StandardCharsets.UTF_8));
        unwrittenLines++;
        unwritten.write('\n');
        weight += weightOf(line);
    }

    private static String withDigest(byte[] line) {
        return "{\"digest\":\"" + UUID.nameUUIDFromBytes(line) + "\",\"line\":"
                + new String(line, StandardCharsets.UTF_8) + "}";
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

    /** Once all that it has now would outlast a crash, or is delivered. */
    void whenKept(Runnable step) {
        onKept.add(step);
    }

    void kept() {
        onKept.forEach(Runnable::run);
        onKept.clear();
    }

    /** At the latest when it is delivered. */
    void whenThereIsRoom(Runnable step) {
        onRoom.add(step);
    }

    /** Those who waited for it now wait only until it is {@link #kept}. */
    void roomCame() {
        onKept.addAll(onRoom);
        onRoom.clear();
    }

    /** Gives the bytes that it wrote. After a failure it can be tried again. */
    int sync() throws IOException {
        int bytes = unwritten.size();
        if (bytes == 0) {
            return 0;
        }
        try (RandomAccessFile file = new RandomAccessFile(path().toFile(), "rw")) {
            file.setLength(Math.min(file.length(), syncedBytes));
            file.seek(file.length());
            file.write(unwritten.toByteArray());
            file.getFD().sync();
        }
        noteSynced(syncedLines + unwrittenLines);
        syncedBytes += bytes;
        unwrittenLines = 0;
        unwritten = new ByteArrayOutputStream(0);
        return bytes;
    }

    /** {@code gaps} gets the origin and the detail of a loss. */
    List<Line> read(BiConsumer<String, String> gaps) throws IOException {
        seal();
        List<String> texts = new ArrayList<>(readSynced(gaps));
        texts.addAll(unwritten.toString(StandardCharsets.UTF_8).lines().toList());
        List<Line> lines = new ArrayList<>();
        for (String json : texts) {
            lines.add(parse(json, lines.size() + 1));
        }
        return lines;
    }

    /** What an earlier run did not sync was never acknowledged, and comes again. */
    private List<String> readSynced(BiConsumer<String, String> gaps) throws IOException {
        boolean none = syncedLines == 0 || Files.notExists(path());
        String text = none ? "" : new String(Files.readAllBytes(path()), StandardCharsets.UTF_8);
        List<String> lines = text.lines().limit(syncedLines).toList();
        if (lines.size() < syncedLines) {
            gaps.accept(
                    path().toString(),
                    "the file has lost " + (syncedLines - lines.size()) + " of its " + syncedLines
                            + " waiting records");
            settled.clear(lines.size(), Integer.MAX_VALUE);
            if (none) {
                // Or the next run would tell of it again.
                Files.createFile(path());
            }
            noteSynced(lines.size());
        }
        return lines;
    }

    private Line parse(String json, int lineNumber) throws IOException {
        if (json.length() > DIGEST_CHARS) {
            byte[] line = json.substring(DIGEST_CHARS, json.length() - 1).getBytes(StandardCharsets.UTF_8);
            if (withDigest(line).equals(json)) {
                return JsonMapper.shared().readValue(line, Line.class);
            }
        }
        throw new IOException(path() + " is damaged; mend or remove its line " + lineNumber);
    }

    void delivered() {
        roomCame();
        kept();
        onDelivered.forEach(Runnable::run);
    }
}
