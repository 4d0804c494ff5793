package dev.hopmail.core.spool;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a queue leaves in its machine's memory. An image of the disk, or a disk that has turned read-only, shows nothing of
 * what it lacks, so only this note can vouch for it.
 *
 * <pre>device \0 agent \0 state</pre>
 *
 * The state is {@code lost}, or empty if all is forwarded, or else the last record's segment, boot and position.
 */
final class QueueNote {
    /** What an earlier process's note says of the disk. */
    enum Verdict {
        WHOLE,
        INCOMPLETE,
        /** There is no note, as after a reboot. */
        UNKNOWN
    }

    private static final String LOST = "lost";
    private static final String SEPARATOR = "\0";

    private final String id;
    private final SpoolDisk disk;
    private final QueueFiles files;
    private @Nullable String state;

    QueueNote(String id, SpoolDisk disk, QueueFiles files) {
        this.id = id;
        this.disk = disk;
        this.files = files;
    }

    /** Such a note alone keeps no queue, so deleting a spool's idle files frees their places. */
    static boolean saysAllIsForwarded(String text) {
        return text.endsWith(SEPARATOR);
    }

    /** Takes an earlier process's note, if there is one. */
    CompletableFuture<Verdict> load(@Nullable String text) {
        List<String> parts = text == null ? List.of() : List.of(text.split(SEPARATOR, -1));
        if (parts.size() != 3) {
            return CompletableFuture.completedFuture(Verdict.UNKNOWN);
        }
        files.name(new QueueName(parts.get(0), parts.get(1)));
        String found = parts.get(2);
        state = found;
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

    private static String stateOf(String file, SpooledEvent record) {
        return file + " " + record.boot() + " " + record.position();
    }

    /** Before that record is acknowledged. Nothing is lost that it or an earlier one does not tell of. */
    void synced(String file, SpooledEvent record) {
        write(stateOf(file, record));
    }

    /** Before that segment is deleted. */
    void forwarded(String file) {
        if (state != null && state.startsWith(file + " ")) {
            write("");
        }
    }

    void lost() {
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
