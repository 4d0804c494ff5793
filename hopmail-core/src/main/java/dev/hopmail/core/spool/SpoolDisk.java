package dev.hopmail.core.spool;

import dev.hopmail.client.Receipt;
import dev.hopmail.client.SourceRecord;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The folder of a host's spool. Calls are carried out in order, and complete on any thread once their changes are synced. */
public interface SpoolDisk {
    /** Ends the name of a file which says that its queue has lost nothing. A folder that is a copy must not list those. */
    String WHOLE = ".whole";

    /** The most that the spool's events may take. */
    long limitBytes();

    /** Each file's size, by its name. */
    CompletableFuture<Map<String, Long>> list();

    /** All from that offset on, which is synced first if that can be done. It is empty if there is no such file. */
    CompletableFuture<byte[]> read(String file, long offset);

    /** After a failure the file is cut back if that can be done. Otherwise it may have any part of those bytes. */
    CompletableFuture<?> append(String file, byte[] bytes);

    /** At one stroke. */
    CompletableFuture<?> replace(String file, byte[] bytes);

    CompletableFuture<?> delete(String file);

    /** By queue, the notes that are left in its machine's memory. A reboot loses them, and no image of the disk has them. */
    Map<String, String> notes();

    /** At once, and without the disk. If that fails, or the text is empty, the queue has no note. */
    void note(String queue, String text);

    /** Keeps an event that can never be delivered, for an operator. */
    CompletableFuture<?> keepDeadLetter(String source, String epoch, SourceRecord event, Receipt receipt);
}
