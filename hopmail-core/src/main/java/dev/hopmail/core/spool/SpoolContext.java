package dev.hopmail.core.spool;

import dev.hopmail.core.client.SourceWriters;
import dev.hopmail.core.node.Env;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * What a spool's queues share.
 *
 * @param thread the host's. It drops tasks once the host has ended
 * @param sources gives a device's source
 * @param warnings takes a subject and a text, and bounds their rate
 */
record SpoolContext(
        Env env,
        Executor thread,
        SpoolDisk disk,
        Usage usage,
        Function<String, SourceWriters.Handle> sources,
        BiConsumer<String, String> warnings) {
    /** After a disk has failed, or an event could not be settled. */
    static final long RETRY_NANOS = 2_000_000_000L;

    static final long NO_ERA = -1;

    /** Totals over all queues, and the era in which they are forwarded. */
    static final class Usage {
        long era = NO_ERA;
        long bytes;
        /** Events that were lost, and whose agents have no word of it in the spool yet. */
        long lost;
    }

    void warn(String subject, String text) {
        warnings.accept(subject, text);
    }
}
