package dev.hopmail.runtime.disk;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file operations of a data folder. Every change passes through {@link DiskFaults}. */
final class Disk {
    /** Every write is of whole blocks, so one that is torn cannot harm an earlier one. */
    static final int BLOCK_BYTES = 4096;

    private static final Logger LOG = LoggerFactory.getLogger(Disk.class);
    private static final int READ_STEP_BYTES = 8 << 20;

    // More than a few bad sectors means that the device is gone. Its files may be whole, and must not be recycled.
    private static final int MOST_UNREADABLE_BLOCKS = 256;

    private static final byte[] ZEROS = new byte[BLOCK_BYTES];

    private final DiskFaults faults;
    private final Set<OpenOption> direct;

    private final boolean readOnly;

    Disk(Path existingFile, DiskFaults faults) {
        this(existingFile, faults, false);
    }

    /** One that renames and deletes nothing, so that a backup can be recovered where it lies. */
    static Disk readOnly(Path existingFile) {
        return new Disk(existingFile, new DiskFaults(), true);
    }

    private Disk(Path existingFile, DiskFaults faults, boolean readOnly) {
        this.readOnly = readOnly;
        this.faults = faults;
        this.direct = directOption(existingFile);
    }

    /** The option for direct I/O, if this file system has it. Its module, jdk.unsupported, is not in every runtime. */
    private static Set<OpenOption> directOption(Path file) {
        try {
            OpenOption option = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            FileChannel.open(file, StandardOpenOption.READ, option).close();
            return BLOCK_BYTES % Files.getFileStore(file).getBlockSize() == 0 ? Set.of(option) : Set.of();
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException e) {
            LOG.info("{} has no direct I/O, so synced writes will pass through the page cache", file.getParent());
            return Set.of();
        }
    }

    static long wholeBlocks(long bytes) {
        return (bytes + BLOCK_BYTES - 1) & -BLOCK_BYTES;
    }

    static ByteBuffer alignedBuffer(int bytes) {
        return ByteBuffer.allocateDirect((int) wholeBlocks(bytes) + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    }

    /** Fills the buffer's last block with zeros. */
    static void pad(ByteBuffer buffer) {
        buffer.put(ZEROS, 0, (int) wholeBlocks(buffer.position()) - buffer.position());
    }

    static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }

    /** Opens a file for whole, aligned blocks, past the page cache where the file system allows it. */
    FileChannel open(Path file, OpenOption... options) throws IOException {
        Set<OpenOption> all = new HashSet<>(List.of(options));
        all.addAll(direct);
        return FileChannel.open(file, all);
    }

    FileChannel create(Path file) throws IOException {
        faults.beforeWrite();
        return open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    void write(FileChannel channel, ByteBuffer blocks, long position) throws IOException {
        faults.beforeWrite();
        while (blocks.hasRemaining()) {
            position += channel.write(blocks, position);
        }
    }

    /** For a channel that was opened with {@code DSYNC}, where the write is also the sync. */
    void writeSynced(FileChannel channel, ByteBuffer blocks, long position) throws IOException {
        faults.beforeSync();
        write(channel, blocks, position);
    }

    void sync(FileChannel channel) throws IOException {
        faults.beforeSync();
        channel.force(true);
    }

    /** Syncs a file, or a folder's names. */
    void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            sync(channel);
        }
        faults.afterSync(path);
    }

    void rename(Path from, Path to) throws IOException {
        if (!readOnly) {
            faults.rename(from, to);
        }
    }

    /** Gives a file a second name, if the file system can. */
    void link(Path existing, Path name) throws IOException {
        faults.beforeChange();
        try {
            Files.createLink(name, existing);
        } catch (FileSystemException | UnsupportedOperationException e) {
            LOG.debug("Cannot link {}", name, e);
        }
    }

    void delete(Path file) throws IOException {
        faults.beforeChange();
        if (!readOnly) {
            Files.deleteIfExists(file);
        }
    }

    static ByteBuffer read(FileChannel channel, long position, int bytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(bytes);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, position + buffer.position()) < 0) {
                throw new EOFException("the file ends early");
            }
        }
        return buffer.flip();
    }

    /** Reads what is on the device, whatever the page cache holds, through a channel from {@link #open}. */
    ByteBuffer readBlocks(Path file, FileChannel channel, long position, int bytes) throws IOException {
        // For a buffer on the heap the JDK would take a native one from its cache, and it leaks unaligned ones.
        try (Arena arena = Arena.ofConfined()) {
            return ByteBuffer.wrap(
                    readBlocks(file, channel, position, bytes, arena).toArray(ValueLayout.JAVA_BYTE));
        }
    }

    /** The same, into native memory. */
    MemorySegment readBlocks(Path file, FileChannel channel, long position, int bytes, SegmentAllocator memory)
            throws IOException {
        int skipped = (int) (position % BLOCK_BYTES);
        MemorySegment blocks = memory.allocate(wholeBlocks((long) skipped + bytes), BLOCK_BYTES);
        if (read(file, channel, blocks, position - skipped) < skipped + bytes) {
            throw new EOFException("the file ends early");
        }
        return blocks.asSlice(skipped, bytes);
    }

    /** A file's bytes, with zeros for the blocks that could not be read. */
    record Contents(MemorySegment bytes, int unreadableBlocks) {}

    /**
     * Reads all of a file that way. A mapping would show what the cache holds, and would turn an unreadable sector into a
     * signal that can end the JVM.
     */
    Contents readUncached(Path file, SegmentAllocator memory) throws IOException {
        try (FileChannel channel = open(file, StandardOpenOption.READ)) {
            long size = channel.size();
            MemorySegment blocks = memory.allocate(wholeBlocks(size), BLOCK_BYTES);
            int unreadable = 0;
            long stepBytes = READ_STEP_BYTES;
            for (long at = 0; at < size; ) {
                MemorySegment step = blocks.asSlice(at, Math.min(stepBytes, blocks.byteSize() - at));
                int count = BLOCK_BYTES;
                try {
                    count = read(file, channel, step, at);
                } catch (IOException e) {
                    if (stepBytes > BLOCK_BYTES) {
                        stepBytes = BLOCK_BYTES;
                        continue;
                    } else if (++unreadable > MOST_UNREADABLE_BLOCKS) {
                        throw e;
                    }
                    step.fill((byte) 0);
                }
                if (count < 0) {
                    throw new EOFException("the file ends early");
                }
                at += count;
            }
            return new Contents(blocks.asSlice(0, size), unreadable);
        }
    }

    private int read(Path file, FileChannel channel, MemorySegment blocks, long position) throws IOException {
        faults.beforeRead(file, position, blocks.byteSize());
        return channel.read(blocks.asByteBuffer(), position);
    }

    long freeBytes(Path folder) {
        return freeBytes(folder, faults);
    }

    /** A file system that does not say counts as having room. */
    static long freeBytes(Path folder, DiskFaults faults) {
        long real = folder.toFile().getTotalSpace() == 0
                ? Long.MAX_VALUE
                : folder.toFile().getUsableSpace();
        return Math.min(faults.freeBytes(), real);
    }
}
