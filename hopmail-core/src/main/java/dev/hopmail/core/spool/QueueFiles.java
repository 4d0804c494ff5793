package dev.hopmail.core.spool;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of one queue. {@code ID.NUMBER.events} are its segments, and {@code ID.head} is its
 * {@link Head}. {@code ID.whole} is deleted when an event is lost, which works on a full disk too. Its lines are the
 * era, and the names of the oldest and the newest segment that must exist.
 */
final class QueueFiles {
    static final Pattern FILE = Pattern.compile("([0-9a-f]{32})\\.(?:([0-9]{1,18})\\.events|head|whole)");
    /** The head is saved after so many segments, so that a start need read no more. */
    private static final int SEGMENTS_A_HEAD = 4;
    /** Where it was not, as under release 0.7.0. */
    private static final int MOST_RECALLED = 256;

    private static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(true);

    /** {@code bytes} counts only what is synced. */
    static final class Segment {
        final long number;
        final String file;
        /** Whether this process writes it. */
        final boolean own;

        long bytes;

        Segment(long number, String file, long bytes, boolean own) {
            this.own = own;
            this.number = number;
            this.file = file;
            this.bytes = bytes;
        }
    }

    /** Oldest first. */
    final Deque<Segment> segments = new ArrayDeque<>();

    final Repeats repeats = new Repeats();

    private final String id;
    private final SpoolContext context;
    private final SpoolDisk disk;
    private final Executor thread;

    private @Nullable QueueName name;
    private long nextNumber;
    /** Whether the marker may exist. */
    private boolean whole;
    /** What the marker says, or null if that is in doubt. */
    private @Nullable String marked;
    /** That in which its events were last forwarded, or empty. */
    private String era = "";

    /** The type with which its latest event would create the agent, or empty. */
    private String createAs = "";
    /** That which follows the last record that an earlier process left. */
    private @Nullable Counter afterFound;

    private boolean readFailed;
    /** Whether the disk is known to have a head. */
    private boolean headExists;
    /** Whether the head lacks nothing, or is being saved. */
    private boolean headCurrent;

    private long headSegment;
    /** Segments that it has forgotten, and that may still be on the disk. */
    private int undeleted;

    QueueFiles(String id, SpoolContext context) {
        this.id = id;
        this.context = context;
        disk = context.disk();
        thread = context.thread();
    }

    /** Null while no sound file and no event has said. */
    @Nullable
    QueueName name() {
        return name;
    }

    void name(QueueName given) {
        name = given;
    }

    String createAs() {
        return createAs;
    }

    /** Learns from its latest event. */
    void saw(SpooledEvent event) {
        name = event.name();
        if (!(event.isNotice() && event.createAs().isEmpty())
                && !event.createAs().equals(createAs)) {
            createAs = event.createAs();
            headCurrent = false;
        }
    }

    @Nullable
    Counter afterFound() {
        return afterFound;
    }

    /** Whether a host that has rebooted would know of this queue. */
    boolean leavesTrace() {
        return headExists || (!segments.isEmpty() && segments.getFirst().bytes > 0);
    }

    boolean holdsNothing() {
        return segments.isEmpty() && undeleted == 0;
    }

    boolean whole() {
        return whole;
    }

    /** Gives whether its events were last forwarded in another era. */
    boolean enterEra(long number) {
        if (headExists && context.usage().savedLevel < context.level()) {
            saveHead();
        }
        String before = era;
        era = Long.toString(number);
        return !before.isEmpty() && !before.equals(era);
    }

    /** So that the next {@link #enterEra} finds a change, even after a restart. */
    void leaveEra() {
        era = Long.toString(SpoolContext.NO_ERA);
        updateMarker();
    }

    /** Takes the files that earlier processes left, with their sizes. Gives whether nothing is missing. */
    CompletableFuture<Boolean> load(Map<String, Long> sizes) {
        TreeMap<Long, Segment> found = new TreeMap<>();
        sizes.forEach((file, bytes) -> {
            Matcher parts = FILE.matcher(file);
            if (parts.matches() && parts.group(2) != null) {
                long number = Long.parseLong(parts.group(2));
                found.put(number, new Segment(number, file, bytes, false));
            }
        });
        segments.addAll(found.values());
        nextNumber = found.isEmpty() ? 0 : found.lastKey() + 1;
        boolean contiguous = found.isEmpty() || nextNumber - found.firstKey() == found.size();
        whole = sizes.containsKey(id + SpoolDisk.WHOLE);
        return loadHead()
                .thenComposeAsync(_ -> readOrEmpty(id + SpoolDisk.WHOLE), thread)
                .thenApplyAsync(
                        bytes -> {
                            marked = new String(bytes, StandardCharsets.UTF_8);
                            List<String> lines = marked.lines().toList();
                            era = lines.isEmpty() ? "" : lines.getFirst();
                            repeats.loaded();
                            return contiguous
                                    && !readFailed
                                    && !lines.isEmpty()
                                    && lines.stream().skip(1).allMatch(sizes::containsKey);
                        },
                        thread);
    }

    private CompletableFuture<?> loadHead() {
        return readOrEmpty(headFile())
                .thenComposeAsync(
                        bytes -> {
                            Head head = Head.decode(headFile(), bytes);
                            Head.More more = head == null ? null : head.more();
                            if (head != null) {
                                take(head);
                            }
                            long from = Math.max(more == null ? 0 : more.segment(), nextNumber - MOST_RECALLED);
                            Segment newest = segments.peekLast();
                            List<Segment> unread = segments.stream()
                                    .filter(segment -> segment.number >= from || segment == newest)
                                    .toList();
                            // So that the head never seems to cover a later segment.
                            if (more != null) {
                                nextNumber = Math.max(nextNumber, more.segment() + (more.bytes() == 0 ? 0 : 1));
                            }
                            return recall(unread.iterator(), more);
                        },
                        thread);
    }

    private void take(Head head) {
        name = head.name();
        headExists = true;
        for (long digest : head.timed()) {
            repeats.timed.add(digest);
        }
        Head.More more = head.more();
        if (more != null) {
            headCurrent = true;
            headSegment = more.segment();
            createAs = more.createAs();
            repeats.lastMicros = more.lastMicros();
            repeats.kept = more.kept();
            for (long digest : more.untimed()) {
                repeats.untimed.add(digest);
            }
            for (long digest : more.passed()) {
                repeats.passed.add(digest);
            }
            repeats.passed.synced();
            context.usage().savedLevel = Math.max(context.usage().savedLevel, more.level());
        }
        repeats.synced();
    }

    private CompletableFuture<byte[]> readOrEmpty(String file) {
        return disk.read(file, 0)
                .exceptionallyAsync(
                        _ -> {
                            readFailed = true;
                            return new byte[0];
                        },
                        thread);
    }

    /** The sound ones of that segment, if it exists. */
    CompletableFuture<List<SpooledEvent>> recordsOf(String file) {
        return readOrEmpty(file).thenApply(bytes -> recordsIn(file, bytes, 0));
    }

    private static List<SpooledEvent> recordsIn(String file, byte[] bytes, long from) {
        byte[] rest = Arrays.copyOfRange(bytes, (int) Math.min(from, bytes.length), bytes.length);
        return SpooledEvent.scan(file, rest).items();
    }

    /** Reads the events that came after the head was saved. */
    private CompletableFuture<?> recall(Iterator<Segment> unread, Head.@Nullable More saved) {
        if (!unread.hasNext()) {
            return DONE;
        }
        Segment segment = unread.next();
        long covered = saved == null || segment.number > saved.segment()
                ? 0
                : segment.number == saved.segment() ? saved.bytes() : segment.bytes;
        return readOrEmpty(segment.file)
                .thenComposeAsync(
                        bytes -> {
                            List<SpooledEvent> all = recordsIn(segment.file, bytes, 0);
                            afterFound = all.isEmpty() ? null : Counter.after(all.getLast());
                            for (SpooledEvent record : covered == 0 ? all : recordsIn(segment.file, bytes, covered)) {
                                saw(record);
                                headCurrent = false;
                                // A head of release 0.7.0 does not say which records it covers.
                                if (saved != null || !headExists || repeats.lacks(record)) {
                                    repeats.add(record);
                                }
                            }
                            repeats.synced();
                            return recall(unread, saved);
                        },
                        thread);
    }

    /** Its file is made by the first append. */
    Segment nextSegment() {
        return new Segment(nextNumber, id + "." + nextNumber + ".events", 0, true);
    }

    CompletableFuture<?> append(Segment segment, byte[] bytes) {
        boolean begins = segments.peekLast() != segment;
        if (repeats.takePassed() || !headExists || (begins && segment.number > headSegment + SEGMENTS_A_HEAD)) {
            saveHead();
        }
        if (begins) {
            segments.add(segment);
            nextNumber++;
        }
        return disk.append(segment.file, bytes);
    }

    /** So many more bytes of that segment are synced. */
    void synced(Segment segment, int bytes) {
        segment.bytes += bytes;
        repeats.synced();
        headCurrent = false;
        if (repeats.takeWithheld()) {
            saveHead();
        }
    }

    void deleteOldest() {
        if (!headCurrent && segments.element().number >= headSegment) {
            saveHead();
        }
        String file = segments.remove().file;
        // First, or a crash could make the segment pass for lost. Again afterwards, since a full disk may then have
        // room.
        updateMarker();
        var _ = delete(file).thenRun(this::updateMarker);
    }

    private CompletableFuture<?> delete(String segment) {
        undeleted++;
        return disk.delete(segment).thenRunAsync(() -> undeleted--, thread);
    }

    /** Forgets the newest, whose first append has failed. Its number is used again only once its file has gone. */
    void discardNewest() {
        long number = nextNumber;
        var _ = delete(segments.removeLast().file).thenRun(() -> nextNumber -= nextNumber == number ? 1 : 0);
    }

    /** Of a queue that {@link #holdsNothing}. The head goes first, since without its marker it would show a loss. */
    void deleteAll() {
        name = null;
        whole = false;
        var _ = disk.delete(headFile());
        var _ = disk.delete(id + SpoolDisk.WHOLE);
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

    void saveHead() {
        if (name == null) {
            return;
        }
        Segment newest = segments.peekLast();
        Head.More more = new Head.More(
                newest == null ? nextNumber : newest.number,
                newest == null ? 0 : newest.bytes,
                repeats.lastMicros,
                repeats.kept,
                context.level(),
                createAs,
                repeats.passed.toSave(),
                repeats.untimed.toSave());
        headCurrent = true;
        headSegment = more.segment();
        context.usage().savedLevel = more.level();
        var _ = disk.replace(headFile(), new Head(name, repeats.timed.toSave(), more).encode(headFile()))
                .whenCompleteAsync(
                        (_, failure) -> {
                            headExists |= failure == null;
                            if (failure != null) {
                                headCurrent = false;
                                headSegment = -1;
                            }
                        },
                        thread);
    }
}
