package dev.hopmail.runtime.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How long threads have waited for a core, as Linux's scheduler counts it. Elsewhere that is always 0. Thread-safe. */
final class CoreWaits {
    private static final Path OWN_THREAD = Path.of("/proc/thread-self");
    private static final Logger LOG = LoggerFactory.getLogger(CoreWaits.class);

    private final Map<Thread, Path> files = Collections.synchronizedMap(new WeakHashMap<>());

    /** Only a thread itself can learn the kernel's number for it. */
    void enrol() {
        try {
            files.put(Thread.currentThread(), OWN_THREAD.toRealPath().resolve("schedstat"));
        } catch (IOException e) {
            LOG.debug("This system does not say how long a thread waits for a core", e);
        }
    }

    long nanos(Thread thread) {
        Path file = files.get(thread);
        try {
            // Time on a core, time waiting for one, and turns on one.
            return file == null ? 0 : Long.parseLong(Files.readString(file).split(" ", -1)[1]);
        } catch (IOException e) {
            return 0;
        }
    }
}
