package dev.hopmail.runtime.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.hopmail.core.host.BlackBox;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.runtime.net.Halt;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a host's {@link BlackBox} if its process ends itself. A kill or a power cut saves nothing, which tells them apart.
 *
 * <p>No Java code runs then, so a shell copies the memory. The C library starts it on {@code Runtime.halt}, and the JVM on a
 * full heap or a crash, by the flags in the host profiles. A mapped file would need no copy, but a slow disk would stall turns.
 */
public final class CrashFile {
    private static final int MFD_CLOEXEC = 1;
    private static final Logger LOG = LoggerFactory.getLogger(CrashFile.class);

    private CrashFile() {}

    /** Once in a process, which must have locked that data folder. */
    public static BlackBox open(Path folder) {
        Path file = folder.resolve("crash").toAbsolutePath();
        List<HostFrame.Crashed> last = take(file);
        try {
            return new BlackBox(arm(file), last);
        } catch (Throwable e) {
            LOG.warn("an agent that crashes this host will be slowed, but not paused: {}", e.toString());
            return BlackBox.none();
        }
    }

    private static List<HostFrame.Crashed> take(Path file) {
        try {
            List<HostFrame.Crashed> last = BlackBox.read(ByteBuffer.wrap(Files.readAllBytes(file)));
            Files.delete(file);
            if (!last.isEmpty()) {
                LOG.warn(
                        "this host's last process ended itself while it worked for {}",
                        last.stream().map(HostFrame.Crashed::agent).toList());
            }
            return last;
        } catch (NoSuchFileException none) {
            return List.of();
        } catch (IOException e) {
            LOG.warn("cannot read {}: {}", file, e.toString());
            return List.of();
        }
    }

    private static ByteBuffer arm(Path file) throws Throwable {
        Arena forEver = Arena.global();
        int descriptor = (int)
                function("memfd_create", ADDRESS, JAVA_INT).invokeExact(forEver.allocateFrom("black-box"), MFD_CLOEXEC);
        Path source = Path.of("/proc/self").toRealPath().resolve("fd/" + descriptor);
        ByteBuffer memory;
        try (FileChannel channel = FileChannel.open(source, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, BlackBox.BYTES);
        }
        // With eval, since the shell does not parse what a variable expands to.
        String save = "eval umask 077; cat " + source + " >\"$HOPMAIL_CRASH_FILE\"";
        export("HOPMAIL_CRASH_FILE", file.toString());
        export("HOPMAIL_ON_CRASH", save);
        MemorySegment command = forEver.allocateFrom(save);
        var _ = (int) function("__cxa_atexit", ADDRESS, ADDRESS, ADDRESS)
                .invokeExact(symbol("system"), command, MemorySegment.NULL);
        Halt.onOrderlyEnd(() -> command.setString(0, ""));
        return memory;
    }

    private static void export(String name, String value) throws Throwable {
        try (Arena arena = Arena.ofConfined()) {
            var _ = (int) function("setenv", ADDRESS, ADDRESS, JAVA_INT)
                    .invokeExact(arena.allocateFrom(name), arena.allocateFrom(value), 1);
        }
    }

    @SuppressWarnings("restricted") // Each signature is the C library's.
    private static MethodHandle function(String name, MemoryLayout... arguments) {
        return Linker.nativeLinker().downcallHandle(symbol(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }

    private static MemorySegment symbol(String name) {
        return Linker.nativeLinker().defaultLookup().findOrThrow(name);
    }
}
