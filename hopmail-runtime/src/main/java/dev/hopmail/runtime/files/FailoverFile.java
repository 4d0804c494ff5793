package dev.hopmail.runtime.files;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Versioned;
import dev.hopmail.core.node.Canvass;
import dev.hopmail.core.node.FailoverHistory;
import dev.hopmail.core.node.Failovers;
import dev.hopmail.core.node.Pledges;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failovers that a process has heard of: in a server's data folder, and beside a host's or a client's credentials. A host's
 * data folder has its last pledge.
 *
 * <pre>failovers: CRC32C of the rest (4 bytes) | a {@link Versioned} {@link FailoverHistory}
 * pledge:    the same, with a {@link Canvass}</pre>
 */
public final class FailoverFile {
    private static final Logger LOG = LoggerFactory.getLogger(FailoverFile.class);
    private static final Codec<FailoverHistory> STORED = new Versioned<>(FailoverHistory.class);
    private static final Codec<Canvass> PLEDGE = new Versioned<>(Canvass.class);

    private final Path file;

    public FailoverFile(Path folder) {
        file = folder.resolve("failovers");
    }

    /** Has a server start from this file, and sync each change to it before it acts on that. */
    public void keep(Failovers failovers) {
        failovers.resume(read(), this::write);
    }

    /** The same for a host or a client, which need not wait for its disk. */
    public void keep(Failovers failovers, Executor writes) {
        failovers.resume(read(), history -> {
            writes.execute(() -> write(history));
            return true;
        });
    }

    /** Has a host go on from the pledge in that folder, and sync each new one off its own thread. */
    public static void keepPledges(Path folder, Pledges pledges) {
        Path file = folder.resolve("pledge");
        Executor writes = new PatientWrites(Duration.ZERO);
        pledges.resume(
                read(file, PLEDGE, Canvass.NONE),
                pledge -> CompletableFuture.supplyAsync(() -> write(file, PLEDGE.encode(pledge)), writes));
    }

    /** None if it is damaged. The process's peers then tell it again. */
    FailoverHistory read() {
        return read(file, STORED, FailoverHistory.NONE);
    }

    private static <T> T read(Path file, Codec<T> codec, T none) {
        try {
            if (Files.notExists(file)) {
                return none;
            }
            byte[] bytes = Files.readAllBytes(file);
            byte[] body = Arrays.copyOfRange(bytes, Math.min(Integer.BYTES, bytes.length), bytes.length);
            if (body.length == 0 || ByteBuffer.wrap(bytes).getInt() != checksum(body)) {
                throw new IOException("it is damaged");
            }
            return codec.decode(body);
        } catch (IOException | MalformedException e) {
            LOG.warn("ignoring {}: {}", file, e.toString());
            return none;
        }
    }

    boolean write(FailoverHistory history) {
        return write(file, STORED.encode(history));
    }

    private static boolean write(Path file, byte[] body) {
        try {
            PrivateFiles.replace(
                    file,
                    ByteBuffer.allocate(Integer.BYTES + body.length)
                            .putInt(checksum(body))
                            .put(body)
                            .array());
            return true;
        } catch (IOException e) {
            LOG.warn("cannot note a failover in {}, so a restart forgets it: {}", file, e.toString());
            return false;
        }
    }

    private static int checksum(byte[] body) {
        CRC32C crc = new CRC32C();
        crc.update(body);
        return (int) crc.getValue();
    }
}
