package dev.hopmail.runtime.net;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;

/** How busy the machine has been lately, with all its programs. Measured only while somebody asks. */
final class MachineLoad {
    private static final long SAMPLE_NANOS = 200_000_000;
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private static final AtomicLong SAMPLED_AT = new AtomicLong(System.nanoTime() - SAMPLE_NANOS);
    private static volatile double load;

    private MachineLoad() {}

    /** One caller reads the system's counters, and the others do not wait for it. */
    static double latest() {
        long sampledAt = SAMPLED_AT.get();
        long now = System.nanoTime();
        if (now - sampledAt >= SAMPLE_NANOS && SAMPLED_AT.compareAndSet(sampledAt, now)) {
            double sample = SYSTEM.getCpuLoad();
            // Negative or not a number if the system cannot tell.
            load = sample >= 0 ? sample : 0;
        }
        return load;
    }
}
