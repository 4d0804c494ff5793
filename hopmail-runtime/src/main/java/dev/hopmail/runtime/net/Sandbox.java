package dev.hopmail.runtime.net;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/** Threads of low priority that log nothing, and whose failures never {@linkplain Halt halt} the process. The threads that they start are its too. */
public final class Sandbox {
    /** Not the lowest, since each collection waits for every running thread to get a core. */
    private static final int NICE = 10;

    private final Group group = new Group();
    private final Map<Long, Long> cpuNanos = new HashMap<>();

    private static final class Group extends ThreadGroup {
        final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

        Group() {
            super("sandbox");
        }

        @Override
        public void uncaughtException(Thread thread, Throwable bug) {
            failure.compareAndSet(null, bug);
        }
    }

    private static final class Silence extends TurboFilter {
        @Override
        public FilterReply decide(
                Marker marker, Logger logger, Level level, String format, Object[] values, Throwable cause) {
            return here() == null ? FilterReply.NEUTRAL : FilterReply.DENY;
        }
    }

    public Sandbox() {
        if (LoggerFactory.getILoggerFactory() instanceof LoggerContext logs
                && logs.getTurboFilterList().stream().noneMatch(Silence.class::isInstance)) {
            logs.addTurboFilter(new Silence());
        }
        // The JDK's one thread for timeouts joins the group of whoever first needs it, and then runs everyone's work.
        new CompletableFuture<>()
                .completeOnTimeout(true, 0, TimeUnit.NANOSECONDS)
                .join();
    }

    private static @Nullable Group here() {
        return Thread.currentThread().getThreadGroup() instanceof Group own ? own : null;
    }

    /** Says whether this thread has a sandbox, which has then failed. */
    static boolean failHere(Throwable bug) {
        Group own = here();
        if (own != null) {
            own.uncaughtException(Thread.currentThread(), bug);
        }
        return own != null;
    }

    static boolean hasFailedHere() {
        Group own = here();
        return own != null && own.failure.get() != null;
    }

    public Thread start(String name, Runnable task) {
        boolean fromOutside = here() == null;
        return Thread.ofPlatform().group(group).name(name).daemon().start(() -> {
            if (fromOutside) {
                lowerPriority();
            }
            task.run();
        });
    }

    /** On Linux that is this thread's alone, and the threads that it starts inherit it. Elsewhere it is the whole process's. */
    @SuppressWarnings("restricted") // It takes a number, and no address.
    private static void lowerPriority() {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        try {
            int _ = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("nice"),
                            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT))
                    .invokeExact(NICE);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot lower a thread's priority", e);
        }
    }

    /** The first, if any of its threads has had one. */
    public @Nullable Throwable failure() {
        return group.failure.get();
    }

    public List<Thread> threads() {
        Thread[] all = new Thread[2 * group.activeCount() + 16];
        return Arrays.asList(all).subList(0, group.enumerate(all));
    }

    /** Of all its threads. One that has ended counts as it was at the last call. From one thread. */
    public Duration cpuTime() {
        for (Thread thread : threads()) {
            cpuNanos.merge(
                    thread.threadId(),
                    Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId())),
                    Math::max);
        }
        return Duration.ofNanos(
                cpuNanos.values().stream().mapToLong(nanos -> nanos).sum());
    }
}
