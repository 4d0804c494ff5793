package dev.hopmail.core.spool;

import dev.hopmail.core.client.SourceWriters;
import dev.hopmail.core.node.Env;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What a spool's queues share.
 *
 * @param thread the host's. It drops tasks once the host has ended
 * @param process tells this one from any other
 * @param room for records that are being forwarded, which may keep it throughout a cut
 * @param loadRoom for the files that a start reads
 * @param sources gives a device's source
 * @param withdraw ends a queue's records that are under way, at their next failure
 * @param warnings takes a subject and a text, and bounds their rate
 */
record SpoolContext(
        Env env,
        Executor thread,
        SpoolDisk disk,
        SpoolHost host,
        SpoolClock clock,
        long process,
        Usage usage,
        HeapRoom room,
        HeapRoom loadRoom,
        Function<String, SourceWriters.Handle> sources,
        Consumer<QueueName> withdraw,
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
        /** The level that its files name. */
        int savedLevel;
    }

    /** The cluster's. A host that starts while it is cut off has only its files to go by. */
    int level() {
        int known = env.levels().known();
        return known == 0 ? usage.savedLevel : known;
    }

    long micros() {
        return Math.max(0, host.micros());
    }

    void warn(String subject, String text) {
        warnings.accept(subject, text);
    }
}
