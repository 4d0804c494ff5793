package dev.hopmail.runtime.net;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How busy the machine has been lately, with all its programs. Measured only while somebody asks. */
final class MachineLoad {
    private static final double CROWDED = 0.7;
    private static final long SAMPLE_NANOS = 200_000_000;
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private static long sampledAt = System.nanoTime() - SAMPLE_NANOS;
    private static double load;

    private MachineLoad() {}

    static synchronized boolean crowded() {
        if (System.nanoTime() - sampledAt >= SAMPLE_NANOS) {
            sampledAt = System.nanoTime();
            load = SYSTEM.getCpuLoad();
        }
        return load > CROWDED;
    }
}
