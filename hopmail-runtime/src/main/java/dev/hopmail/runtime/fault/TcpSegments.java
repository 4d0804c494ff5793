package dev.hopmail.runtime.fault;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Counts the TCP segments that this process's sockets send and receive, as Linux tells them. For one thread. */
final class TcpSegments {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;
    // Where struct tcp_info has tcpi_segs_out and tcpi_segs_in.
    private static final int SEGMENTS_OUT_AT = 136;
    private static final int SEGMENTS_IN_AT = 140;
    private static final int INFO_BYTES = 144;
    private static final String TABLE_SIZE = "FDSize:";

    @SuppressWarnings("restricted")
    private static final MethodHandle GETSOCKOPT = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("getsockopt"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

    private final MemorySegment info = Arena.ofAuto().allocate(INFO_BYTES, Long.BYTES);
    private final MemorySegment length = Arena.ofAuto().allocate(JAVA_INT);
    private long[] byDescriptor = {};
    private long total;

    /** Since the process started, less what each closed socket carried after the last call. 0 without {@code /proc}. */
    long count() {
        byDescriptor = Arrays.copyOf(byDescriptor, descriptors());
        for (int descriptor = 0; descriptor < byDescriptor.length; descriptor++) {
            long now = of(descriptor);
            // A count that has fallen is that of a new socket with the old one's number.
            total += now >= byDescriptor[descriptor] ? now - byDescriptor[descriptor] : now;
            byDescriptor[descriptor] = now;
        }
        return total;
    }

    private static int descriptors() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1).stream()
                    .filter(line -> line.startsWith(TABLE_SIZE))
                    .mapToInt(line ->
                            Integer.parseInt(line.substring(TABLE_SIZE.length()).strip()))
                    .sum();
        } catch (IOException e) {
            return 0;
        }
    }

    /** 0 for anything but a TCP socket. */
    private long of(int descriptor) {
        length.set(JAVA_INT, 0, INFO_BYTES);
        try {
            if ((int) GETSOCKOPT.invokeExact(descriptor, IPPROTO_TCP, TCP_INFO, info, length) != 0) {
                return 0;
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call getsockopt", e);
        }
        return Integer.toUnsignedLong(info.get(JAVA_INT, SEGMENTS_OUT_AT))
                + Integer.toUnsignedLong(info.get(JAVA_INT, SEGMENTS_IN_AT));
    }
}
