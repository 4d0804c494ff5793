package dev.hopmail.core.spool;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of one queue. {@code ID.NUMBER.events} are its segments, and {@code ID.head} has its name and the digests of its
 * latest unique events. {@code ID.whole} is deleted when an event is lost, which works on a full disk too. Its lines are the
 * era, and the names of the oldest and the newest segment that must exist.
 */
final class QueueFiles {
    static final Pattern FILE = Pattern.compile("([0-9a-f]{32})\\.(?:([0-9]{1,18})\\.events|head|whole)");
    // A station's usual window holds 264 events, all of which it may repeat.
    private static final int RECENT = 1_024;
    private static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(true);

    /** {@code bytes} counts only what is synced. */
    static final class Segment {
        final String file;
        long bytes;

        Segment(String file, long bytes) {
            this.file = file;
            this.bytes = bytes;
        }
    }

    private record Head(QueueName name, List<Long> digests) {}

    /** Oldest first. */
    final Deque<Segment> segments = new ArrayDeque<>();

    private final String id;
    private final SpoolDisk disk;
    private final Executor thread;
    /** Only of events that are synced, or a repeat could be left out for one that a crash has lost. */
    private final SequencedSet<Long> recent = new LinkedHashSet<>();

    private @Nullable QueueName name;
    private long nextNumber;
    /** Whether the marker may exist. */
    private boolean whole;
    /** What the marker says, or null if that is in doubt. */
    private @Nullable String marked;
    /** That in which its events were last forwarded, or empty. */
    private String era = "";

    private boolean named;
    private boolean recentSaved = true;

    QueueFiles(String id, SpoolDisk disk, Executor thread) {
        this.id = id;
        this.disk = disk;
        this.thread = thread;
    }

    /** Null while no sound file and no event has said. */
    @Nullable
    QueueName name() {
        return name;
    }

    void name(QueueName given) {
        name = given;
    }

    boolean whole() {
        return whole;
    }

    /** Gives whether its events were last forwarded in another era. */
    boolean enterEra(long number) {
        String before = era;
        era = Long.toString(number);
        return !before.isEmpty() && !before.equals(era);
    }

    /** Takes the files that earlier processes left, with their sizes. Gives whether nothing is missing. */
    CompletableFuture<Boolean> load(Map<String, Long> sizes) {
        TreeMap<Long, Segment> found = new TreeMap<>();
        sizes.forEach((file, bytes) -> {
            Matcher parts = FILE.matcher(file);
            if (parts.matches() && parts.group(2) != null) {
                found.put(Long.valueOf(parts.group(2)), new Segment(file, bytes));
            }
        });
        segments.addAll(found.values());
        nextNumber = found.isEmpty() ? 0 : found.lastKey() + 1;
        boolean contiguous = found.isEmpty() || nextNumber - found.firstKey() == found.size();
        whole = sizes.containsKey(id + SpoolDisk.WHOLE);
        return loadHead()
                .thenCompose(_ -> readOrEmpty(id + SpoolDisk.WHOLE))
                .thenApplyAsync(
                        bytes -> {
                            marked = new String(bytes, StandardCharsets.UTF_8);
                            List<String> lines = marked.lines().toList();
                            era = lines.isEmpty() ? "" : lines.getFirst();
                            return contiguous
                                    && !lines.isEmpty()
                                    && lines.stream().skip(1).allMatch(sizes::containsKey);
                        },
                        thread);
    }

    private CompletableFuture<?> loadHead() {
        return readOrEmpty(headFile())
                .thenComposeAsync(
                        bytes -> {
                            List<Head> heads = Blocks.scan(headFile(), bytes, QueueFiles::decodeHead)
                                    .items();
                            named = !heads.isEmpty();
                            heads.forEach(head -> name = head.name());
                            return recall(new ArrayList<>(segments), 0)
                                    .thenRun(() -> heads.forEach(head -> recallEarlier(head.digests())));
                        },
                        thread);
    }

    private CompletableFuture<byte[]> readOrEmpty(String file) {
        return disk.read(file, 0).exceptionally(_ -> new byte[0]);
    }

    /** The sound ones of that segment, if it exists. */
    CompletableFuture<List<SpooledEvent>> recordsOf(String file) {
        return readOrEmpty(file)
                .thenApply(
                        bytes -> Blocks.scan(file, bytes, SpooledEvent::decode).items());
    }

    /** Reads back through the segments for the latest unique events. */
    private CompletableFuture<?> recall(List<Segment> unread, int eventsSeen) {
        if (unread.isEmpty() || recent.size() >= RECENT || eventsSeen >= 4 * RECENT) {
            return DONE;
        }
        return recordsOf(unread.removeLast().file)
                .thenComposeAsync(
                        events -> {
                            events.forEach(event -> name = event.name());
                            recallEarlier(digestsOf(events));
                            recentSaved = recent.isEmpty();
                            return recall(unread, eventsSeen + events.size());
                        },
                        thread);
    }

    private static List<Long> digestsOf(List<SpooledEvent> events) {
        return events.stream()
                .filter(event -> event.kind() == SpooledEvent.Kind.UNIQUE_EVENT)
                .map(SpooledEvent::digest)
                .toList();
    }

    private void recallEarlier(List<Long> digests) {
        for (long digest : digests.reversed()) {
            if (recent.size() < RECENT && !recent.contains(digest)) {
                recent.addFirst(digest);
            }
        }
    }

    boolean hasLately(long digest) {
        return recent.contains(digest);
    }

    void synced(List<SpooledEvent> events) {
        for (long digest : digestsOf(events)) {
            recent.addLast(digest);
            recentSaved = false;
            if (recent.size() > RECENT) {
                recent.removeFirst();
            }
        }
    }

    /** Its file is made by the first append. */
    Segment nextSegment() {
        return new Segment(id + "." + nextNumber + ".events", 0);
    }

    CompletableFuture<?> append(Segment segment, byte[] bytes) {
        if (segments.peekLast() != segment) {
            segments.add(segment);
            nextNumber++;
        }
        if (!named) {
            saveHead();
        }
        return disk.append(segment.file, bytes);
    }

    CompletableFuture<?> deleteOldest() {
        if (!recentSaved) {
            saveHead();
        }
        String file = segments.remove().file;
        // First, or a crash could make the segment pass for lost. Again afterwards, since a full disk may then have
        // room.
        updateMarker();
        return disk.delete(file).thenRunAsync(this::updateMarker, thread);
    }

    /** Forgets the newest, whose first append has failed. Its number is used again only once its file has gone. */
    void discardNewest() {
        long number = nextNumber;
        var _ = disk.delete(segments.removeLast().file)
                .thenRunAsync(() -> nextNumber -= nextNumber == number ? 1 : 0, thread);
    }

    void updateMarker() {
        if (whole) {
            var _ = markWhole();
        }
    }

    CompletableFuture<?> markWhole() {
        String text = era + "\n" + lineForFirstSynced(segments) + lineForFirstSynced(segments.reversed());
        if (whole && text.equals(marked)) {
            return DONE;
        }
        whole = true;
        marked = text;
        return disk.replace(id + SpoolDisk.WHOLE, text.getBytes(StandardCharsets.UTF_8))
                .exceptionallyAsync(
                        _ -> {
                            marked = null;
                            return null;
                        },
                        thread);
    }

    private static String lineForFirstSynced(Deque<Segment> segments) {
        return segments.stream()
                .filter(segment -> segment.bytes > 0)
                .findFirst()
                .map(segment -> segment.file + "\n")
                .orElse("");
    }

    CompletableFuture<?> markIncomplete() {
        if (!whole) {
            return DONE;
        }
        whole = false;
        return disk.delete(id + SpoolDisk.WHOLE)
                .exceptionallyAsync(
                        _ -> {
                            whole = true;
                            return null;
                        },
                        thread);
    }

    private String headFile() {
        return id + ".head";
    }

    private void saveHead() {
        if (name == null) {
            return;
        }
        ByteBuffer body = ByteBuffer.allocate(Blocks.sizeOf(name.device(), name.agent()) + Long.BYTES * recent.size());
        Blocks.putTexts(body, name.device(), name.agent());
        recent.forEach(body::putLong);
        named = true;
        recentSaved = true;
        var _ = disk.replace(headFile(), Blocks.frame(headFile(), body))
                .exceptionallyAsync(
                        _ -> {
                            named = false;
                            recentSaved = false;
                            return null;
                        },
                        thread);
    }

    private static Head decodeHead(ByteBuffer body) {
        Head head = new Head(new QueueName(Blocks.getText(body), Blocks.getText(body)), new ArrayList<>());
        while (body.hasRemaining()) {
            head.digests().add(body.getLong());
        }
        return head;
    }
}
