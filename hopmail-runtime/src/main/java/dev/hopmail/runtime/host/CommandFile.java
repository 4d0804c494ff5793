package dev.hopmail.runtime.host;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.host.CommandStore;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A host's record of commands: the file {@code commands} in its data folder. Each write adds one block.
 *
 * <pre>
 * length of the body (4 bytes) | CRC32C of the rest (4 bytes) | format (4 bytes) | a {@link Block}
 * </pre>
 */
final class CommandFile extends CommandStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CommandFile.class);
    private static final Codec<Block> BLOCK = Codec.of(Block.class);
    private static final int HEADER_BYTES = 12;
    private static final int CHECKED_FROM = 8;

    private final Path file;
    private final String owner;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("commands").factory());
    // The rest is for that thread.
    private @Nullable FileChannel open;

    /** {@code owner} is empty but in the first, where it keeps another cluster's record from passing for this one's. */
    public record Block(String owner, List<Line> lines) {}

    CommandFile(Path folder, String owner) {
        this.file = folder.resolve("commands");
        this.owner = owner;
    }

    @Override
    public List<Line> load() {
        return CompletableFuture.supplyAsync(this::read, thread).join();
    }

    private List<Line> read() {
        List<Line> lines = new ArrayList<>();
        try {
            byte[] all = Files.readAllBytes(file);
            ByteBuffer bytes = ByteBuffer.wrap(all);
            while (bytes.hasRemaining()) {
                boolean first = bytes.position() == 0;
                Block block = next(all, bytes);
                if (first && !block.owner().equals(owner)) {
                    return List.of();
                }
                lines.addAll(block.lines());
            }
        } catch (NoSuchFileException first) {
            return List.of();
        } catch (IOException | MalformedException e) {
            LOG.warn(
                    "{} is damaged, so restoring an earlier backup may not list all this host's lost commands: {}",
                    file,
                    e.toString());
        }
        return lines;
    }

    /** A torn end counts as damage too, since it looks just like a last block that has rotted. */
    private static Block next(byte[] all, ByteBuffer bytes) {
        int at = bytes.position();
        int length = bytes.remaining() < HEADER_BYTES ? -1 : bytes.getInt(at);
        if (length < 0
                || length > bytes.remaining() - HEADER_BYTES
                || bytes.getInt(at + 4) != checksum(all, at, length)) {
            throw new MalformedException("the block at byte " + at + " is not whole");
        }
        int format = bytes.getInt(at + CHECKED_FROM);
        if (format > Codec.FORMAT) {
            throw new MalformedException("a later release wrote it");
        }
        bytes.position(at + HEADER_BYTES + length);
        return BLOCK.decode(new Slice(all, at + HEADER_BYTES, length), format);
    }

    private static int checksum(byte[] bytes, int at, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, at + CHECKED_FROM, HEADER_BYTES - CHECKED_FROM + length);
        return (int) crc.getValue();
    }

    private static byte[] encode(Block block) {
        Out encoded = new Out(256);
        int format = BLOCK.writeLowest(encoded, block);
        byte[] body = encoded.toBytes();
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(body.length)
                .putInt(0)
                .putInt(format)
                .put(body);
        return out.putInt(4, checksum(out.array(), 0, body.length)).array();
    }

    @Override
    public CompletableFuture<?> write(List<Line> lines, boolean replacing) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        if (replacing) {
                            closeFile();
                            PrivateFiles.replace(file, encode(new Block(owner, lines)));
                        } else {
                            append(encode(new Block("", lines)));
                        }
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                thread);
    }

    private void append(byte[] block) throws IOException {
        if (open == null) {
            open = FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.APPEND);
        }
        for (ByteBuffer rest = ByteBuffer.wrap(block); rest.hasRemaining(); ) {
            open.write(rest);
        }
        open.force(false);
    }

    private void closeFile() throws IOException {
        FileChannel was = open;
        open = null;
        if (was != null) {
            was.close();
        }
    }

    @Override
    public void close() {
        if (!thread.isShutdown()) {
            thread.execute(() -> {
                try {
                    closeFile();
                } catch (IOException e) {
                    LOG.debug("cannot close {}", file, e);
                }
            });
            thread.shutdown();
        }
    }
}
