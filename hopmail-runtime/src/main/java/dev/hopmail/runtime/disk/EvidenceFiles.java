package dev.hopmail.runtime.disk;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.log.Ballot;
import dev.hopmail.core.log.ClockNotes;
import dev.hopmail.core.log.RestartEvidence;
import dev.hopmail.runtime.files.MachineMemory;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A data folder's restart evidence: a small file for each group in Linux's shared memory, which no backup or disk image
 * includes. Each group's is used from one thread at a time.
 */
final class EvidenceFiles {
    private static final Logger LOG = LoggerFactory.getLogger(EvidenceFiles.class);
    private static final String OWNER = "owner-";
    private static final Codec<ClockNotes> CLOCKS = Codec.of(ClockNotes.class);
    private static final int BYTES = 5 * Long.BYTES;
    private static final long INDEX_AT = 3 * Long.BYTES;
    private static final VarHandle NUMBER =
            ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN).varHandle();

    private final @Nullable Path folder;
    private final Map<Integer, Open> open = new ConcurrentHashMap<>();

    /** A file, mapped, with the last evidence that was written whole. */
    private record Open(MemorySegment bytes, RestartEvidence written) {
        boolean differsOnlyInIndex(RestartEvidence other) {
            return other.boot() == written.boot()
                    && other.term() == written.term()
                    && other.ballot().equals(written.ballot())
                    && other.earlier().equals(written.earlier());
        }
    }

    EvidenceFiles(Path data, IdentityFile owner, boolean rebooted) {
        Path found = null;
        try {
            found = folderFor(data, owner, rebooted);
        } catch (IOException e) {
            LOG.info(
                    "Cannot use {}, so a restart of this process will count as one of its machine: {}",
                    MachineMemory.ROOT,
                    e.toString());
        }
        folder = found;
    }

    private static Path folderFor(Path data, IdentityFile owner, boolean rebooted) throws IOException {
        // Containers that share this memory may each have a different folder at one path.
        String identity = data + " "
                + Files.readAttributes(data, BasicFileAttributes.class).fileKey();
        // A restore leaves the folder in its place, with other logs.
        Path own = MachineMemory.locate(
                owner.era().restored() ? identity + " " + owner.era().number() : identity);
        String tag = OWNER + MachineMemory.hash(owner.owner());
        if (rebooted && Files.exists(own)) {
            PrivateFiles.deleteTree(own);
        }
        // This boot may promise more than its earlier folder has, and after trust-disk no majority would know.
        MachineMemory.claim(own, data, other -> Files.exists(other.resolve(tag)));
        Files.write(own.resolve(tag), new byte[0]);
        return own;
    }

    @Nullable
    RestartEvidence read(int group) {
        if (folder == null) {
            return null;
        }
        try {
            ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(fileIn(folder, group)));
            return in.remaining() == BYTES
                    ? new RestartEvidence(
                            in.getLong(),
                            new Ballot(in.getLong(), in.getLong()),
                            in.getLong(),
                            in.getLong(),
                            earlier(folder, group, in.getLong(0)))
                    : null;
        } catch (IOException none) {
            return null;
        }
    }

    /** The list's first number is the boot that it is about, since a kill can come between the two files. */
    private static List<Long> earlier(Path folder, int group, long boot) throws IOException {
        Path file = bootsIn(folder, group);
        List<Long> boots = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
                in.remaining() >= Long.BYTES; ) {
            boots.add(in.getLong());
        }
        return boots.indexOf(boot) == 0 ? boots.subList(1, boots.size()) : List.of();
    }

    private static void writeEarlier(Path folder, int group, RestartEvidence evidence) throws IOException {
        ByteBuffer out = ByteBuffer.allocate((1 + evidence.earlier().size()) * Long.BYTES)
                .putLong(evidence.boot());
        evidence.earlier().forEach(out::putLong);
        Files.write(bootsIn(folder, group), out.array());
    }

    /** A file of their own, since release 0.5.0 takes no evidence of another length. */
    private static Path bootsIn(Path folder, int group) {
        return folder.resolve(group + "-boots");
    }

    /** One store, or else one write within a page. A kill can tear neither. */
    void write(int group, RestartEvidence evidence) {
        if (folder == null) {
            return;
        }
        Open mapped = open.get(group);
        if (mapped != null && mapped.differsOnlyInIndex(evidence)) {
            // This follows every sync, so it is spared a system call.
            NUMBER.setVolatile(mapped.bytes(), INDEX_AT, evidence.index());
            return;
        }
        ByteBuffer out = ByteBuffer.allocate(BYTES)
                .putLong(evidence.boot())
                .putLong(evidence.ballot().term())
                .putLong(evidence.ballot().votedForBoot())
                .putLong(evidence.index())
                .putLong(evidence.term());
        try (FileChannel file = FileChannel.open(
                fileIn(folder, group), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            writeEarlier(folder, group, evidence);
            file.write(out.flip(), 0);
            open.put(group, new Open(file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES, Arena.ofAuto()), evidence));
        } catch (IOException e) {
            // Older evidence would vouch for an old disk.
            delete(group);
        }
    }

    /** By a rename, so that a kill leaves the last notes whole. */
    void writeClocks(int group, ClockNotes notes) {
        if (folder == null) {
            return;
        }
        try {
            Path draft = Files.write(folder.resolve(group + "-draft"), CLOCKS.encode(notes));
            Files.move(draft, clocksIn(folder, group), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.debug("Cannot keep the clocks of group {}, so its next process knows only older ones", group, e);
        }
    }

    @Nullable
    ClockNotes readClocks(int group) {
        try {
            return folder == null ? null : CLOCKS.decode(Files.readAllBytes(clocksIn(folder, group)));
        } catch (IOException | MalformedException none) {
            return null;
        }
    }

    private static Path clocksIn(Path folder, int group) {
        return folder.resolve(group + "-clocks");
    }

    void delete(int group) {
        open.remove(group);
        if (folder != null) {
            try {
                Files.deleteIfExists(fileIn(folder, group));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static Path fileIn(Path folder, int group) {
        return folder.resolve(Integer.toString(group));
    }

    void close() {
        open.clear();
    }
}
