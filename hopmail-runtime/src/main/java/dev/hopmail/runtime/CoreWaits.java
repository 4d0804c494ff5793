package dev.hopmail.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How long threads have waited for a core, as Linux's scheduler counts it. Elsewhere that is always 0. Thread-safe. */
public final class CoreWaits {
    /** A thread's time on a core, and waiting for one. */
    public record Times(long runNanos, long waitNanos) {
        public static final Times NONE = new Times(0, 0);

        public Times since(Times earlier) {
            return new Times(runNanos - earlier.runNanos, waitNanos - earlier.waitNanos);
        }
    }

    private static final Path OWN_THREAD = Path.of("/proc/thread-self");
    private static final ThreadLocal<Long> ASKED = ThreadLocal.withInitial(() -> 0L);
    private static final Logger LOG = LoggerFactory.getLogger(CoreWaits.class);

    private final Map<Thread, Path> files = Collections.synchronizedMap(new WeakHashMap<>());

    /** Only a thread itself can learn the kernel's number for it. */
    public void enrol() {
        try {
            files.put(Thread.currentThread(), OWN_THREAD.toRealPath().resolve("schedstat"));
        } catch (IOException e) {
            LOG.debug("This system does not say how long a thread waits for a core", e);
        }
    }

    public long nanos(Thread thread) {
        return of(thread).waitNanos();
    }

    /** How long the calling thread has waited since it last asked. */
    public long ownSinceAsked() {
        long total = nanos(Thread.currentThread());
        long before = ASKED.get();
        ASKED.set(total);
        return Math.max(0, total - before);
    }

    /** Whether it is on a core or waits for one, and does not sleep. Elsewhere that is never known. */
    public boolean wantsCore(Thread thread) {
        Path file = files.get(thread);
        try {
            return file != null
                    && Files.readString(file.resolveSibling("status")).contains("\nState:\tR");
        } catch (IOException e) {
            return false;
        }
    }

    public Times of(Thread thread) {
        Path file = files.get(thread);
        if (file == null) {
            return Times.NONE;
        }
        try {
            String[] fields = Files.readString(file).split(" ", -1);
            return new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        } catch (IOException e) {
            return Times.NONE;
        }
    }
}
