package dev.hopmail.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.LoggerFactory;

/**
 * Has Linux map the heap's memory a little ahead of its use. G1 fills its old regions from the bottom up, inside its
 * pauses, and on a virtual machine a first touch can cost several milliseconds a megabyte. Touching all of it at the
 * start would instead delay every restart.
 */
public final class HeapWarmer {
    private static final int MADV_POPULATE_WRITE = 23;
    private static final long STEP_BYTES = 2 << 20;
    private static final long LEAD_BYTES = 96 << 20;
    private static final long LOOK_MILLIS = 100;
    private static final Pattern G1_BOTTOM = Pattern.compile("garbage-first[^\\[]*\\[0x(\\p{XDigit}+)");

    private HeapWarmer() {}

    /** Does nothing unless the JVM's profile asks for it. */
    public static void start() {
        if (Boolean.getBoolean("hopmail.warmHeap")) {
            Thread.ofPlatform().daemon().name("heap-warmer").start(HeapWarmer::run);
        }
    }

    private static void run() {
        try {
            Matcher bottom = G1_BOTTOM.matcher(describeHeap());
            if (bottom.find()) {
                keepAhead(Long.parseUnsignedLong(bottom.group(1), 16));
            }
        } catch (Throwable e) {
            LoggerFactory.getLogger(HeapWarmer.class).info("The heap will be mapped as it is used: {}", e.toString());
        }
    }

    private static String describeHeap() throws JMException {
        return (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null);
    }

    @SuppressWarnings("restricted") // This advice changes no byte, whatever the address.
    private static void keepAhead(long bottom) throws Throwable {
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        Runtime jvm = Runtime.getRuntime();
        for (long mapped = 0; ; Thread.sleep(LOOK_MILLIS)) {
            long wanted = Math.min(jvm.totalMemory(), jvm.totalMemory() - jvm.freeMemory() + LEAD_BYTES);
            for (mapped = Math.min(mapped, jvm.totalMemory()); mapped < wanted; mapped += STEP_BYTES) {
                // It fails on a region that the JVM has given back, which is then rightly left alone.
                int _ = (int) madvise.invokeExact(bottom + mapped, STEP_BYTES, MADV_POPULATE_WRITE);
            }
        }
    }
}
