package dev.hopmail.bench.check;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps chunks of rows in one file until they are checked, so that a long run needs no more heap than a short one. */
public final class Spool implements Rows.Sink, AutoCloseable {
    private record Extent(long position, int length) {}

    private final FileChannel file;
    private final Map<Integer, List<Extent>> extents = new HashMap<>();

    public Spool(Path path) throws IOException {
        file = FileChannel.open(
                path,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    @Override
    public synchronized void accept(int bucket, byte[] chunk) {
        try {
            Extent extent = new Extent(file.position(), chunk.length);
            for (ByteBuffer left = ByteBuffer.wrap(chunk); left.hasRemaining(); ) {
                file.write(left);
            }
            extents.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(extent);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot keep the record of the run: " + e.getMessage(), e);
        }
    }

    byte[] read(int bucket) {
        List<Extent> parts;
        synchronized (this) {
            parts = List.copyOf(extents.getOrDefault(bucket, List.of()));
        }
        ByteBuffer all = ByteBuffer.allocate(
                Math.toIntExact(parts.stream().mapToLong(Extent::length).sum()));
        try {
            all.limit(0);
            for (Extent part : parts) {
                int start = all.position();
                all.limit(start + part.length());
                while (all.hasRemaining()) {
                    if (file.read(all, part.position() + all.position() - start) < 0) {
                        throw new EOFException("the file is too short");
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the record of the run: " + e.getMessage(), e);
        }
        return all.array();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
