package dev.hopmail.runtime.fault;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * One memory-mapped file of a trace. The kernel keeps its pages when the writer is killed.
 *
 * <pre>
 * int     the record's length: 0 if none is there yet, -1 if the writer has moved to another file
 * bytes   micros, agent, incarnation, turn, host and note, as {@code Out} writes them
 * bytes   padding to a multiple of four
 * </pre>
 *
 * <p>The length is written last, so a reader never sees half a record.
 */
final class TraceFile implements AutoCloseable {
    static final String SUFFIX = ".trace1";

    private static final int FINISHED = -1;
    private static final VarHandle LENGTH = ValueLayout.JAVA_INT.varHandle().withInvokeExactBehavior();

    private final Arena arena;
    private final MemorySegment memory;
    private long position;

    TraceFile(Path path, long bytes, Arena arena) {
        this.arena = arena;
        try (FileChannel file =
                FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            memory = file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot map the trace file " + path, e);
        }
    }

    private static long span(int length) {
        return Integer.BYTES + ((length + 3L) & ~3L);
    }

    /** Returns false, and finishes the file, if the record does not fit. */
    boolean append(Out record) {
        if (position + span(record.size()) + Integer.BYTES > memory.byteSize()) {
            LENGTH.setRelease(memory, position, FINISHED);
            return false;
        }
        MemorySegment.copy(record.array(), 0, memory, ValueLayout.JAVA_BYTE, position + Integer.BYTES, record.size());
        LENGTH.setRelease(memory, position, record.size());
        position += span(record.size());
        return true;
    }

    /** The next record, or null if there is none yet. */
    @Nullable
    In next() {
        int length = (int) LENGTH.getAcquire(memory, position);
        if (length <= 0) {
            return null;
        }
        byte[] record = new byte[length];
        MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, position + Integer.BYTES, record, 0, length);
        position += span(length);
        return new In(record);
    }

    boolean isReadToItsEnd() {
        return (int) LENGTH.getAcquire(memory, position) == FINISHED;
    }

    @Override
    public void close() {
        arena.close();
    }
}
