package dev.hopmail.runtime.host;

import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.spool.SpoolDisk;
import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder {@code spool} of a host. Each process that uses it makes an empty file, its anchor, whose name has that file's inode
 * and time of birth. If those do not match, the folder is a copy, and the original may have had later events.
 */
final class SpoolFolder implements SpoolDisk {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolFolder.class);
    private static final String ANCHOR = "anchor-";

    private interface Step<T> {
        T run(Path folder) throws IOException;
    }

    private final @Nullable Path folder;
    private final long limitBytes;
    private final DeadEvents deadEvents;
    private final SpoolNotes notes;
    /** In order, on a thread that ends when it is idle. */
    private final Executor thread = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("spool").factory());

    private volatile boolean anchored;

    /** A host with no data folder can spool nothing. */
    SpoolFolder(@Nullable Path dataFolder, long limitBytes, DeadEvents deadEvents) {
        this.folder = dataFolder == null ? null : dataFolder.resolve("spool");
        this.limitBytes = limitBytes;
        this.deadEvents = deadEvents;
        this.notes = new SpoolNotes(dataFolder);
    }

    @Override
    public long limitBytes() {
        return limitBytes;
    }

    private <T> CompletableFuture<T> inTurn(Step<T> step) {
        CompletableFuture<T> done = new CompletableFuture<>();
        thread.execute(() -> {
            try {
                if (folder == null) {
                    throw new IOException("this host has no data folder");
                }
                done.complete(step.run(folder));
            } catch (IOException | RuntimeException e) {
                done.completeExceptionally(e);
            }
        });
        return done;
    }

    @Override
    public CompletableFuture<Map<String, Long>> list() {
        return folder == null ? CompletableFuture.completedFuture(Map.of()) : inTurn(this::list);
    }

    private Map<String, Long> list(Path in) throws IOException {
        Map<String, Long> sizes = new TreeMap<>();
        if (Files.notExists(in)) {
            return sizes;
        }
        trySync(in);
        boolean copy = isCopy(in);
        if (copy) {
            LOG.warn("{} is a copy, so agents are told that they may have missed events", in);
        }
        for (Path file : filesOf(in)) {
            String name = file.getFileName().toString();
            if ((copy && name.endsWith(WHOLE)) || name.endsWith(".new")) {
                tryDelete(file);
            } else {
                sizes.put(name, Files.size(file));
            }
        }
        return sizes;
    }

    /** On a read-only disk it stays, and must not hide the events. */
    private static void tryDelete(Path file) {
        try {
            Files.delete(file);
        } catch (IOException e) {
            LOG.debug("Cannot delete {}", file, e);
        }
    }

    private static List<Path> filesOf(Path in) throws IOException {
        try (Stream<Path> files = Files.list(in)) {
            return files.toList();
        }
    }

    private static List<Path> anchorsOf(Path in) throws IOException {
        return filesOf(in).stream()
                .filter(file -> file.getFileName().toString().startsWith(ANCHOR))
                .toList();
    }

    private static boolean isCopy(Path in) throws IOException {
        List<Path> anchors = anchorsOf(in);
        for (Path anchor : anchors) {
            if (!anchor.getFileName().toString().equals(anchorName(anchor))) {
                return true;
            }
        }
        return anchors.isEmpty();
    }

    private static String anchorName(Path file) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(file, "unix:ino,creationTime");
        return ANCHOR + attributes.get("ino") + "-" + attributes.get("creationTime");
    }

    /** Before its first write, so that a host that spools nothing leaves no folder. */
    private Path anchored(Path in) throws IOException {
        if (!anchored || Files.notExists(in)) {
            List<Path> earlier = anchorsOf(PrivateFiles.folder(in));
            Path anchor = Files.createFile(in.resolve(UUID.randomUUID() + ".new"));
            Files.move(anchor, in.resolve(anchorName(anchor)));
            PrivateFiles.sync(in);
            for (Path old : earlier) {
                Files.delete(old);
            }
            anchored = true;
        }
        return in;
    }

    @Override
    public CompletableFuture<byte[]> read(String file, long offset) {
        return inTurn(in -> {
            try (FileChannel channel = FileChannel.open(in.resolve(file))) {
                if (offset == 0) {
                    trySync(in.resolve(file));
                }
                return Channels.newInputStream(channel.position(offset)).readAllBytes();
            } catch (NoSuchFileException gone) {
                return new byte[0];
            }
        });
    }

    /** A process that was killed may have left it unsynced. If the disk fails, its events are safer with their agent. */
    private static void trySync(Path path) {
        try {
            PrivateFiles.sync(path);
        } catch (IOException e) {
            LOG.debug("Cannot sync {}", path, e);
        }
    }

    @Override
    public CompletableFuture<?> append(String file, byte[] bytes) {
        return inTurn(in -> {
            Path path = anchored(in).resolve(file);
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
                long before = channel.size();
                try {
                    ByteBuffer rest = ByteBuffer.wrap(bytes);
                    while (rest.hasRemaining()) {
                        channel.write(rest);
                    }
                    channel.force(false);
                    if (before == 0) {
                        PrivateFiles.sync(in);
                    }
                } catch (IOException failure) {
                    cutBack(channel, before, failure);
                    throw failure;
                }
            }
            return path;
        });
    }

    /** Otherwise a restart would forward events that were refused, and that their device has sent again. */
    private static void cutBack(FileChannel channel, long bytes, IOException failure) {
        try {
            channel.truncate(bytes).force(false);
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
    }

    @Override
    public CompletableFuture<?> replace(String file, byte[] bytes) {
        return inTurn(in -> {
            PrivateFiles.replace(anchored(in).resolve(file), bytes);
            return in;
        });
    }

    @Override
    public CompletableFuture<?> delete(String file) {
        return inTurn(in -> {
            if (Files.deleteIfExists(in.resolve(file))) {
                PrivateFiles.sync(in);
            }
            return in;
        });
    }

    @Override
    public Map<String, String> notes() {
        return notes.all();
    }

    @Override
    public void note(String queue, String text) {
        notes.write(queue, text);
    }

    @Override
    public CompletableFuture<?> keepDeadLetter(String source, String epoch, SourceRecord event, Receipt receipt) {
        return inTurn(_ -> {
            Receipt kept = deadEvents.review(source, epoch, event, receipt);
            if (!Source.settles(kept)) {
                throw new IOException(kept.detail());
            }
            return kept;
        });
    }
}
