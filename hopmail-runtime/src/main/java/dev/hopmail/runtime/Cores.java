package dev.hopmail.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Which cores this process's threads run on. Linux only. */
public final class Cores {
    /** How long a thread has run, and how long it has been ready to run without a core. */
    public record Time(long runningNanos, long waitingNanos) {}

    public static final int MOST = 4096;

    private static final Path THREADS = Path.of("/proc/self/task");
    private static final long MASK_BYTES = MOST / Byte.SIZE;

    private final MethodHandle get = function("sched_getaffinity");
    private final MethodHandle set = function("sched_setaffinity");

    public static boolean supported() {
        return Files.isDirectory(THREADS);
    }

    @SuppressWarnings("restricted") // Each call is given a mask of the size that it is told.
    private static MethodHandle function(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    }

    /** Those of the calling thread, in order. */
    public List<Integer> allowed() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
            call(get, 0, mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().boxed().toList();
        }
    }

    /** Moves the calling thread there, and says whether the system lets it use any of them. */
    public boolean moveTo(Collection<Integer> cores) {
        return move(0, cores);
    }

    /** Moves each thread to the cores for its name, which Linux cuts to 15 bytes. What it starts will inherit them. */
    public void moveAll(Function<String, ? extends Collection<Integer>> coresByName) {
        readAll("comm", (thread, name) -> move(thread, coresByName.apply(name)));
    }

    /** By thread. Empty if the kernel keeps no such statistics. */
    public Map<Integer, Time> times() {
        Map<Integer, Time> times = new HashMap<>();
        readAll("schedstat", (thread, line) -> {
            String[] fields = line.split(" ", -1);
            times.put(thread, new Time(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
        });
        return times;
    }

    private static void readAll(String file, BiConsumer<Integer, String> reader) {
        for (File thread : Objects.requireNonNull(THREADS.toFile().listFiles())) {
            try {
                String text = Files.readString(thread.toPath().resolve(file), StandardCharsets.ISO_8859_1);
                reader.accept(Integer.parseInt(thread.getName()), text.strip());
            } catch (IOException _) {
                // The thread has ended.
            }
        }
    }

    private boolean move(int thread, Collection<Integer> cores) {
        BitSet bits = new BitSet();
        cores.forEach(bits::set);
        try (Arena arena = Arena.ofConfined()) {
            return call(
                    set,
                    thread,
                    arena.allocate(MASK_BYTES, Long.BYTES).copyFrom(MemorySegment.ofArray(bits.toLongArray())));
        }
    }

    private static boolean call(MethodHandle function, int thread, MemorySegment mask) {
        try {
            return (int) function.invokeExact(thread, MASK_BYTES, mask) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
