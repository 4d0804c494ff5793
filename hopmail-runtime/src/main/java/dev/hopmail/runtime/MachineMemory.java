package dev.hopmail.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/** The memory of this machine or container. */
public final class MachineMemory {
    private static final long LARGE_HOST_HEAP_BYTES = 1 << 30;
    private static final long BESIDE_HEAP_BYTES = 256 << 20;

    private MachineMemory() {}

    /** {@code -XX:MaxRAM} overrides it, as for the JVM. */
    public static long bytes() {
        VMOption given = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxRAM");
        return given.getOrigin() == VMOption.Origin.VM_CREATION
                ? Long.parseLong(given.getValue())
                : ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getTotalMemorySize();
    }

    /** A host takes agents until its heap is full, so the system would kill one whose heap does not fit. */
    public static void requireRoomForLargeHost() {
        if (Boolean.getBoolean("hopmail.largeHost")
                && Runtime.getRuntime().maxMemory() >= LARGE_HOST_HEAP_BYTES
                && bytes() < LARGE_HOST_HEAP_BYTES + BESIDE_HEAP_BYTES) {
            throw new IllegalArgumentException("the large-host profile needs "
                    + ((LARGE_HOST_HEAP_BYTES + BESIDE_HEAP_BYTES) >> 20) + " MiB, and this machine or container has "
                    + (bytes() >> 20) + " MiB; use the default profile, or give it more memory");
        }
    }
}
