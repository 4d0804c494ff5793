package dev.hopmail.bridges;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the records of agents that take no mail on disk, so that they hold up no others, and sends them on in order. */
final class Sidings implements AutoCloseable {
    private static final long MOST_BYTES = 1L << 30;
    private static final long LEAST_FREE_BYTES = 256 << 20;
    private static final String SUFFIX = ".jsonl";

    private final Path folder;
    private final FileChannel lock;
    private final BiConsumer<Siding.Line, Runnable> send;
    /** The first of each agent's is being sent, or is due. */
    private final Map<String, Deque<Siding>> byAgent = new HashMap<>();

    private final Set<Siding> unsynced = new LinkedHashSet<>();
    private final Queue<String> due = new ArrayDeque<>();
    private final Queue<String> delivered = new ArrayDeque<>();
    private long lastNumber;
    private long bytes;
    private boolean full;

    private Sidings(Path folder, FileChannel lock, BiConsumer<Siding.Line, Runnable> send) {
        this.folder = folder;
        this.lock = lock;
        this.send = send;
    }

    /**
     * Takes the first folder with that prefix which no other bridge has.
     *
     * @param resumes whether what an earlier run left there is sent, and not dropped
     * @param send is given what to run once the record is settled
     */
    static Sidings open(Path prefix, boolean resumes, BiConsumer<Siding.Line, Runnable> send) throws IOException {
        for (int number = 0; ; number++) {
            Path folder = Files.createDirectories(Path.of(prefix + "-" + number));
            FileChannel lock =
                    FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (lock.tryLock() != null) {
                Sidings sidings = new Sidings(folder, lock, send);
                Notebook.syncNames(folder.resolve(".."));
                sidings.takeOver(resumes);
                return sidings;
            }
            lock.close();
        }
    }

    private void takeOver(boolean resumes) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            for (Path path : files.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted()
                    .toList()) {
                lastNumber = Long.parseLong(path.getFileName().toString().replace(SUFFIX, ""));
                Siding siding = new Siding(path);
                List<Siding.Line> lines = resumes ? siding.read() : List.of();
                if (lines.isEmpty()) {
                    Files.delete(path);
                } else {
                    bytes += Files.size(path);
                    of(lines.getFirst().agent()).add(siding);
                }
            }
        }
    }

    private Deque<Siding> of(String agent) {
        if (!has(agent)) {
            due.add(agent);
        }
        return byAgent.computeIfAbsent(agent, _ -> new ArrayDeque<>());
    }

    boolean has(String agent) {
        return byAgent.containsKey(agent);
    }

    /**
     * Says whether the record counts as settled after the next {@link #sync}. If not, {@code onSettled} runs once it is
     * delivered. That is so for enough of a {@code keeper}'s records that its oldest unsettled one is never passed.
     */
    boolean add(Siding.Line line, @Nullable Object keeper, Runnable onSettled) {
        Deque<Siding> queue = of(line.agent());
        if (queue.isEmpty() || !queue.getLast().hasRoom()) {
            queue.add(new Siding(folder.resolve(String.format(Locale.ROOT, "%019d%s", ++lastNumber, SUFFIX))));
            full = bytes > MOST_BYTES || folder.toFile().getUsableSpace() < LEAST_FREE_BYTES;
        }
        Siding last = queue.getLast();
        last.add(line);
        unsynced.add(last);
        if (queue.size() == 1) {
            // The first is in memory for as long as the agent refuses it.
            last.seal();
        }
        if ((keeper != null && last.meets(keeper)) || full) {
            last.whenDelivered(onSettled);
            return false;
        }
        return true;
    }

    /** Syncs what was added, and deletes what was delivered. */
    void sync() {
        try {
            if (!unsynced.isEmpty() || !delivered.isEmpty()) {
                write();
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    void sendNext() {
        sync();
        try {
            for (String agent = due.poll(); agent != null; agent = due.poll()) {
                sendFirst(agent);
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** For when nothing that was sent will be settled. */
    void sendAgain() {
        sync();
        due.clear();
        due.addAll(byAgent.keySet());
    }

    private UncheckedIOException failure(IOException cause) {
        return new UncheckedIOException(
                new IOException("cannot keep waiting records in " + folder + ": " + cause.getMessage(), cause));
    }

    private void write() throws IOException {
        for (Siding siding : unsynced) {
            bytes += siding.sync();
        }
        unsynced.clear();
        for (String agent = delivered.poll(); agent != null; agent = delivered.poll()) {
            Deque<Siding> queue = Objects.requireNonNull(byAgent.get(agent));
            bytes -= queue.remove().delivered();
            if (queue.isEmpty()) {
                byAgent.remove(agent);
            } else {
                due.add(agent);
            }
        }
        Notebook.syncNames(folder);
    }

    private void sendFirst(String agent) throws IOException {
        List<Siding.Line> lines = of(agent).element().read();
        AtomicInteger unsettled = new AtomicInteger(lines.size());
        for (Siding.Line line : lines) {
            send.accept(line, () -> {
                if (unsettled.decrementAndGet() == 0) {
                    delivered.add(agent);
                }
            });
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
