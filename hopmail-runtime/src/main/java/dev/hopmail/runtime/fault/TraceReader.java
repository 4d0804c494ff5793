package dev.hopmail.runtime.fault;

import dev.hopmail.core.codec.In;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Follows all that {@link TraceWriter}s put in a folder, and deletes each file that it has read to its end. One
 * writing thread's records come in order; different threads' are interleaved anyhow. For one thread at a time.
 */
public final class TraceReader implements AutoCloseable {
    /** Takes the records. */
    @FunctionalInterface
    public interface Sink {
        void turn(long micros, String agent, long incarnation, long turn, String host, byte[] note);
    }

    private final Path folder;
    private final Map<String, TraceFile> files = new TreeMap<>();

    public TraceReader(Path folder) {
        this.folder = folder;
    }

    /** Passes on every record written since the last call, and returns how many there were. */
    public int poll(Sink sink) {
        openNewFiles();
        int count = 0;
        for (var entries = files.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<String, TraceFile> entry = entries.next();
            TraceFile file = entry.getValue();
            for (In in = file.next(); in != null; in = file.next()) {
                sink.turn(
                        in.readLong(), in.readString(), in.readLong(), in.readLong(), in.readString(), in.readBytes());
                count++;
            }
            if (file.isReadToItsEnd()) {
                file.close();
                delete(entry.getKey());
                entries.remove();
            }
        }
        return count;
    }

    @SuppressWarnings("MustBeClosedChecker") // The file closes its arena.
    private void openNewFiles() {
        String[] names = folder.toFile().list((_, name) -> name.endsWith(TraceFile.SUFFIX) && !files.containsKey(name));
        for (String name : Objects.requireNonNullElse(names, new String[0])) {
            long bytes = folder.resolve(name).toFile().length();
            // A file is empty for a moment, between its creation and its mapping.
            if (bytes > 0) {
                files.put(name, new TraceFile(folder.resolve(name), bytes, Arena.ofShared()));
            }
        }
    }

    private void delete(String name) {
        try {
            Files.delete(folder.resolve(name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        files.values().forEach(TraceFile::close);
        files.clear();
    }
}
