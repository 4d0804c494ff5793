package dev.hopmail.connectors;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps answers while they arrive: in the heap up to a budget, and then in temporary files. None waits for another, since
 * any may stall. When the files have their most, the answer that has been silent longest is given up. Thread-safe, if each body has one user at a time.
 */
final class Spool {
    static final int SMALL_BYTES = 64 << 10;
    static final Spool SHARED =
            new Spool(Runtime.getRuntime().maxMemory() / 32, Path.of(System.getProperty("java.io.tmpdir")), 1L << 30);

    private final long mostHeapBytes;
    private final Path folder;
    private final long mostFileBytes;
    /** Those in files that have yet to end. The one that grew longest ago is first. */
    private final SequencedSet<Body> arriving = new LinkedHashSet<>();

    private long heapBytes;
    private long fileBytes;

    Spool(long mostHeapBytes, Path folder, long mostFileBytes) {
        this.mostHeapBytes = mostHeapBytes;
        this.folder = folder;
        this.mostFileBytes = mostFileBytes;
    }

    /** One answer's bytes. It must be cleared in the end. */
    final class Body {
        private ByteArrayOutputStream heap = new ByteArrayOutputStream();
        private @Nullable FileChannel file;
        private Consumer<String> giveUp = _ -> {};
        private int size;

        int size() {
            return size;
        }

        /** {@code onLoss} hears why, if it is cleared now or later for want of room. */
        void add(byte[] more, Consumer<String> onLoss) {
            synchronized (Spool.this) {
                giveUp = onLoss;
                try {
                    write(more);
                } catch (IOException e) {
                    lose("its answer cannot be kept in " + folder + ": " + e);
                }
                while (fileBytes > mostFileBytes && !arriving.isEmpty()) {
                    arriving.getFirst().lose("answers that are arriving have reached " + mostFileBytes + " bytes");
                }
            }
        }

        private void write(byte[] more) throws IOException {
            if (file == null && size + more.length > SMALL_BYTES && heapBytes + more.length > mostHeapBytes) {
                file = FileChannel.open(
                        Files.createTempFile(folder, "hopmail-answer", ""), READ, WRITE, DELETE_ON_CLOSE);
                heapBytes -= size;
                fileBytes += size;
                heap.writeTo(Channels.newOutputStream(file));
                heap = new ByteArrayOutputStream();
            }
            size += more.length;
            if (file == null) {
                heapBytes += more.length;
                heap.writeBytes(more);
            } else {
                fileBytes += more.length;
                arriving.addLast(this);
                Channels.newOutputStream(file).write(more);
            }
        }

        private void lose(String why) {
            clear();
            giveUp.accept(why);
        }

        /** It is whole, and so is never given up. */
        void end() {
            synchronized (Spool.this) {
                arriving.remove(this);
            }
        }

        byte[] bytes() throws IOException {
            if (file == null) {
                return heap.toByteArray();
            }
            byte[] all = new byte[size];
            new DataInputStream(Channels.newInputStream(file.position(0))).readFully(all);
            return all;
        }

        void clear() {
            synchronized (Spool.this) {
                end();
                if (file == null) {
                    heapBytes -= size;
                } else {
                    fileBytes -= size;
                    try {
                        file.close();
                    } catch (IOException e) {
                        // Nothing in it is wanted.
                    }
                }
                heap = new ByteArrayOutputStream();
                file = null;
                size = 0;
            }
        }
    }
}
