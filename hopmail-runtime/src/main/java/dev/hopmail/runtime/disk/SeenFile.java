package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.Seen;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a host's or a server's landmarks, in a slot for each group at 64 times its number.
 *
 * <pre>
 * era | index | term | boot | seal (8 bytes each) | CRC32C of the group's number and those and any digest (4 bytes) | digest | its seal
 * </pre>
 *
 * <p>It is synced within two seconds of a write, which spares small disks. An older landmark is as true as the last, and a slot lies within a sector, so no power cut tears it.
 */
public final class SeenFile {
    private static final Logger LOG = LoggerFactory.getLogger(SeenFile.class);
    private static final int SLOT_BYTES = 64;
    private static final int FIELD_BYTES = 5 * Long.BYTES;
    private static final int DIGEST_AT = FIELD_BYTES + Integer.BYTES;

    private static final Executor SOON =
            CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS, Thread::startVirtualThread);

    private final Path file;
    private final Map<Integer, Seen.Kept> unwritten = new ConcurrentHashMap<>();
    private final AtomicBoolean syncDue = new AtomicBoolean();
    private boolean warned;

    private SeenFile(Path file) {
        this.file = file;
    }

    /** What cannot be read or written there is kept only in memory. */
    public static Seen open(Path folder) {
        SeenFile seen = new SeenFile(folder.resolve("seen"));
        return new Seen(seen.read(), seen::save);
    }

    private Map<Integer, Seen.Kept> read() {
        Map<Integer, Seen.Kept> found = new HashMap<>();
        try {
            ByteBuffer all = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
            for (int group = 0; group < all.limit() / SLOT_BYTES; group++) {
                ByteBuffer slot = all.slice(group * SLOT_BYTES, SLOT_BYTES);
                if (slot.getInt(FIELD_BYTES) == checksum(group, slot)) {
                    long era = slot.getLong();
                    LogPosition position = new LogPosition(slot.getLong(), slot.getLong());
                    found.put(
                            group,
                            new Seen.Kept(
                                    era,
                                    new Landmark(
                                            position,
                                            slot.getLong(),
                                            slot.getLong(),
                                            slot.getLong(DIGEST_AT),
                                            slot.getLong(DIGEST_AT + Long.BYTES))));
                }
            }
        } catch (IOException e) {
            warn(e);
        }
        return found;
    }

    /** On another thread, since even a write that is not synced can wait for a busy disk. */
    private void save(int group, Seen.Kept kept) {
        if (unwritten.put(group, kept) == null) {
            Thread.startVirtualThread(() -> write(group));
        }
    }

    private synchronized void write(int group) {
        Seen.Kept kept = Objects.requireNonNull(unwritten.remove(group));
        Landmark landmark = kept.landmark();
        ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES)
                .putLong(kept.era())
                .putLong(landmark.position().index())
                .putLong(landmark.position().term())
                .putLong(landmark.boot())
                .putLong(landmark.seal())
                .putLong(DIGEST_AT, landmark.digest())
                .putLong(DIGEST_AT + Long.BYTES, landmark.digestSeal());
        slot.putInt(checksum(group, slot)).clear();
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.write(slot, (long) group * SLOT_BYTES);
            if (syncDue.compareAndSet(false, true)) {
                SOON.execute(this::sync);
            }
        } catch (IOException e) {
            warn(e);
        }
    }

    private void sync() {
        syncDue.set(false);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.force(false);
        } catch (NoSuchFileException e) {
            // A restore has set it aside with its era.
        } catch (IOException e) {
            warn(e);
        }
    }

    private static int checksum(int group, ByteBuffer slot) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(group).array());
        crc.update(slot.slice(0, FIELD_BYTES));
        if (slot.getLong(DIGEST_AT) != 0) {
            crc.update(slot.slice(DIGEST_AT, 2 * Long.BYTES));
        }
        return (int) crc.getValue();
    }

    private synchronized void warn(IOException cause) {
        if (!warned) {
            warned = true;
            LOG.warn("cannot use {}, so a restart forgets how far the logs had got: {}", file, cause.toString());
        }
    }
}
