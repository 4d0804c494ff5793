package dev.hopmail.runtime.net;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The process's limit on open files. A class of its own, since finding that out is slow and few clients need to. */
public final class OpenFiles {
    private static final int USUAL_LIMIT = 1024;

    public static final long LIMIT = limit();

    private OpenFiles() {}

    private static long limit() {
        try {
            // A user's own runtime may lack that module.
            return ModuleLayer.boot().findModule("jdk.management").isPresent()
                            && ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                    ? system.getMaxFileDescriptorCount()
                    : USUAL_LIMIT;
        } catch (LinkageError _) {
            // Its native library takes a descriptor to load, and there may be none left.
            return USUAL_LIMIT;
        }
    }
}
