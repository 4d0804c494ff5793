package dev.hopmail.core.spool;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a queue leaves in its machine's memory. An image of the disk, or a disk that has turned read-only, shows nothing of
 * what it lacks, so only this note can vouch for it.
 *
 * <pre>device \0 agent \0 state</pre>
 *
 * The state is {@code lost}, or empty if all is forwarded, or else the last record's segment, boot and position.
 * While it is empty, a second note has that boot and position.
 */
final class QueueNote {
    /** What an earlier process's note says of the disk. */
    enum Verdict {
        WHOLE,
        INCOMPLETE,
        /** There is no note, as after a reboot. */
        UNKNOWN
    }

    static final String NEXT = "-next";

    private static final String LOST = "lost";
    private static final String SEPARATOR = "\0";
    private static final Pattern NUMBERS = Pattern.compile(" (-?[0-9]+) ([0-9]+)\0?$");

    private final String id;
    private final SpoolDisk disk;
    private final QueueFiles files;
    private @Nullable String state;
    private @Nullable Counter noted;

    QueueNote(String id, SpoolDisk disk, QueueFiles files) {
        this.id = id;
        this.disk = disk;
        this.files = files;
    }

    /** Such a note alone keeps no queue, so deleting a spool's idle files frees their places. */
    static boolean saysAllIsForwarded(String text) {
        return text.endsWith(SEPARATOR);
    }

    /** Takes an earlier process's notes, if there are any. */
    CompletableFuture<Verdict> load(@Nullable String text, @Nullable String next) {
        List<String> parts = text == null ? List.of() : List.of(text.split(SEPARATOR, -1));
        if (parts.size() != 3) {
            return CompletableFuture.completedFuture(Verdict.UNKNOWN);
        }
        files.name(new QueueName(parts.get(0), parts.get(1)));
        String found = parts.get(2);
        state = found;
        noted = counterIn(found.isEmpty() ? next : found);
        String file = found.split(" ", 2)[0];
        if (!QueueFiles.FILE.matcher(file).matches()) {
            return CompletableFuture.completedFuture(found.isEmpty() ? Verdict.WHOLE : Verdict.INCOMPLETE);
        }
        return files.recordsOf(file)
                .thenApply(records -> records.stream()
                                .anyMatch(record -> stateOf(file, record).equals(found))
                        ? Verdict.WHOLE
                        : Verdict.INCOMPLETE);
    }

    /** The counter that follows the boot and position with which that text ends. */
    private static @Nullable Counter counterIn(@Nullable String text) {
        Matcher numbers = NUMBERS.matcher(text == null ? "" : text);
        return numbers.find()
                ? new Counter(Long.parseLong(numbers.group(1)), Long.parseLong(numbers.group(2)) + 1)
                : null;
    }

    /**
     * Where a queue whose disk is whole goes on, so that a crash loop does not use up its agent's boots. Null if that is in doubt.
     */
    @Nullable
    Counter resume() {
        Counter found = files.segments.isEmpty() ? noted : files.afterFound();
        return noted != null && found != null && found.boot() == noted.boot() && found.position() >= noted.position()
                ? found
                : null;
    }

    private static String stateOf(String file, SpooledEvent record) {
        return file + " " + record.boot() + " " + record.position();
    }

    /** Before that record is acknowledged. Nothing is lost that it or an earlier one does not tell of. */
    void synced(String file, SpooledEvent record) {
        synced(file, Counter.after(record));
    }

    /** The same, for the record before that one. */
    void synced(String file, Counter next) {
        if (state == null || !state.contains(" ")) {
            // Release 0.7.0 would leave it, and later make it count again.
            disk.note(id + NEXT, "");
        }
        write(file + " " + next.boot() + " " + (next.position() - 1));
    }

    /** Before that segment is deleted. */
    void forwarded(String file) {
        if (state != null && state.startsWith(file + " ")) {
            disk.note(id + NEXT, state + SEPARATOR);
            write("");
        }
    }

    void delete() {
        disk.note(id + NEXT, "");
        disk.note(id, "");
    }

    void lost() {
        if (!LOST.equals(state)) {
            disk.note(id + NEXT, "");
        }
        write(LOST);
    }

    private void write(String next) {
        QueueName name = files.name();
        if (name != null && !next.equals(state)) {
            state = next;
            disk.note(id, String.join(SEPARATOR, name.device(), name.agent(), next));
        }
    }
}
