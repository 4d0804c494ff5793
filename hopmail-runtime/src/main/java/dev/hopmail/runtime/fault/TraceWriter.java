package dev.hopmail.runtime.fault;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.node.Observer;
import dev.hopmail.runtime.Clocks;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Records each committed turn that has a note, with the true time. Each thread has files of its own. */
public final class TraceWriter implements Observer {
    private static final int FILE_BYTES = 16 << 20;
    private static final AtomicLong FILES = new AtomicLong();

    private static final class Pen {
        final Out record = new Out(256);

        @Nullable
        TraceFile file;
    }

    private final Path folder;
    private final String prefix =
            "%016x-%d-".formatted(Clocks.trueMicros(), ProcessHandle.current().pid());

    @SuppressWarnings("ThreadLocalUsage") // A process has one trace.
    private final ThreadLocal<Pen> pens = ThreadLocal.withInitial(Pen::new);

    public TraceWriter(Path folder) {
        this.folder = folder;
        try {
            Files.createDirectories(folder);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot make the trace folder " + folder + ": " + e, e);
        }
    }

    @Override
    @SuppressWarnings("MustBeClosedChecker") // The file closes its arena.
    public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] note) {
        if (note.length == 0) {
            return;
        }
        Pen pen = pens.get();
        Out record = pen.record;
        record.clear();
        record.writeLong(Clocks.trueMicros());
        record.writeString(agent);
        record.writeLong(incarnation);
        record.writeLong(turn);
        record.writeString(host);
        record.writeBytes(note);
        while (pen.file == null || !pen.file.append(record)) {
            if (pen.file != null) {
                pen.file.close();
            }
            Path path = folder.resolve(prefix + "%08d".formatted(FILES.incrementAndGet()) + TraceFile.SUFFIX);
            pen.file = new TraceFile(path, Math.max(FILE_BYTES, 2L * record.size()), Arena.ofConfined());
        }
    }
}
