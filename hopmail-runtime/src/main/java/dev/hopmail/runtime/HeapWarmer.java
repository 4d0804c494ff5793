package dev.hopmail.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.LoggerFactory;

/**
 * Has Linux map the heap's memory a little ahead of its use. On a virtual machine a first touch can cost 15 ms a
 * megabyte, and much of it would fall inside the collector's pauses. Touching all of it at the start would instead delay
 * every restart.
 */
public final class HeapWarmer {
    private static final int MADV_POPULATE_WRITE = 23;
    private static final long PAGE_BYTES = 2 << 20;
    private static final long LEAD_BYTES = 96 << 20;
    private static final long LOOK_MILLIS = 100;
    private static final Pattern G1_BOTTOM = Pattern.compile("garbage-first[^\\[]*\\[0x(\\p{XDigit}+)");

    private final long bottom;
    private final MethodHandle madvise;
    private final BitSet mapped = new BitSet();

    @SuppressWarnings("restricted") // This advice changes no byte, whatever the address.
    private HeapWarmer(long bottom) {
        this.bottom = bottom;
        Linker linker = Linker.nativeLinker();
        madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    }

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
                new HeapWarmer(Long.parseUnsignedLong(bottom.group(1), 16)).keepAhead();
            }
        } catch (Throwable e) {
            LoggerFactory.getLogger(HeapWarmer.class).info("The heap will be mapped as it is used: {}", e.toString());
        }
    }

    private static String describeHeap() throws JMException {
        return (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null);
    }

    /** G1 takes its young regions from the top of the heap, and all others from the bottom. */
    private void keepAhead() throws Throwable {
        MemoryPoolMXBean eden = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("G1 Eden Space"))
                .findFirst()
                .orElseThrow();
        for (Runtime jvm = Runtime.getRuntime(); ; Thread.sleep(LOOK_MILLIS)) {
            long top = jvm.totalMemory();
            long used = top - jvm.freeMemory();
            map(0, Math.min(top, used + used / 8 + LEAD_BYTES));
            map(Math.max(top / 2, top - eden.getUsage().getCommitted()), top);
        }
    }

    private void map(long from, long to) throws Throwable {
        for (int page = mapped.nextClearBit((int) (from / PAGE_BYTES));
                page < to / PAGE_BYTES;
                page = mapped.nextClearBit(page)) {
            // Where it fails, the page is mapped when it is used, as without this.
            int _ = (int) madvise.invokeExact(bottom + page * PAGE_BYTES, PAGE_BYTES, MADV_POPULATE_WRITE);
            mapped.set(page);
        }
    }
}
