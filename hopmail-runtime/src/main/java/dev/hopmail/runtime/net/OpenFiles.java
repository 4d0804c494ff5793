package dev.hopmail.runtime.net;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The process's limit on open files. A class of its own, since finding that out is slow and few clients need to. */
final class OpenFiles {
    private static final int USUAL_LIMIT = 1024;

    // A user's own runtime may lack that module.
    static final long LIMIT = ModuleLayer.boot().findModule("jdk.management").isPresent()
                    && ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : USUAL_LIMIT;

    private OpenFiles() {}
}
