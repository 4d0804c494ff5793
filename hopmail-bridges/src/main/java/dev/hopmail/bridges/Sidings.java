package dev.hopmail.bridges;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the records of agents that take no mail on disk, so that they hold up no others, and sends them on in order. */
final class Sidings implements AutoCloseable {
    private static final long LEAST_FREE_BYTES = 256 << 20;
    private static final long MOST_LOADED_WEIGHT = 16 << 20;
    /** Each takes some memory, however small its records are. */
    private static final int MOST_AGENTS = 50_000;

    private static final Duration LOCK_PAUSE = Duration.ofMillis(100);
    private static final String SUFFIX = ".jsonl";

    long mostBytes = 1L << 30;

    private final Path folder;
    private final BiConsumer<String, String> gaps;
    private final FileChannel lock;
    private final BiConsumer<Siding.Line, Runnable> send;
    /** The first of each agent's is being sent, or is due. */
    private final Map<String, Deque<Siding>> byAgent = new HashMap<>();

    private final Set<Siding> unsynced = new LinkedHashSet<>();
    /** The weight of what is being sent to each agent. */
    private final Map<String, Long> loaded = new HashMap<>();

    private final Deque<String> due = new ArrayDeque<>();
    private final Queue<String> delivered = new ArrayDeque<>();
    private final Set<Siding> awaitingRoom = new LinkedHashSet<>();
    private SidingIndex index = new SidingIndex();
    private long lastNumber;
    private long bytes;
    private long loadedWeight;
    private boolean full;

    private Sidings(
            Path folder, FileChannel lock, BiConsumer<String, String> gaps, BiConsumer<Siding.Line, Runnable> send) {
        this.folder = folder;
        this.lock = lock;
        this.gaps = gaps;
        this.send = send;
    }

    /**
     * Takes the first folder with that prefix which no other bridge has.
     *
     * @param resumes whether what an earlier run left there is sent, and not dropped. Nothing may pass that, so it then
     *     waits for the very first folder
     * @param gaps as {@link Siding#read} has it
     * @param send is given what to run once the record is settled
     */
    static Sidings open(
            Path prefix,
            boolean resumes,
            Warnings warnings,
            BiConsumer<String, String> gaps,
            BiConsumer<Siding.Line, Runnable> send)
            throws IOException, InterruptedException {
        for (int number = 0; ; number++) {
            Path folder = Files.createDirectories(Path.of(prefix + "-" + number));
            FileChannel lock =
                    FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            boolean locked = tryLock(lock);
            while (resumes && !locked) {
                warnings.add("lock", "Waiting for the other bridge with this client id to end: it has " + folder);
                Thread.sleep(LOCK_PAUSE);
                locked = tryLock(lock);
            }
            if (locked) {
                Sidings sidings = new Sidings(folder, lock, gaps, send);
                Notebook.syncNames(folder.resolve(".."));
                sidings.takeOver(resumes);
                return sidings;
            }
            lock.close();
        }
    }

    private static boolean tryLock(FileChannel lock) throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private void takeOver(boolean resumes) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            for (Path path : files.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted()
                    .toList()) {
                Siding siding = Siding.found(folder, path);
                lastNumber = siding.number;
                List<Siding.Line> lines = resumes ? siding.read(gaps) : List.of();
                if (lines.isEmpty()) {
                    Files.delete(siding.path());
                } else {
                    bytes += Files.size(siding.path());
                    siding.perhapsSent = !has(lines.getFirst().agent());
                    of(lines.getFirst().agent()).add(siding);
                    lines.forEach(index::add);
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

    int agents() {
        return byAgent.size();
    }

    boolean has(String agent) {
        return byAgent.containsKey(agent);
    }

    /**
     * Gives what to run after the next {@link #sync}. That leaves out {@code onSettled} until there is room for more, and the
     * release of each keeper's first hold in a file until that is delivered.
     */
    List<Runnable> add(Siding.Line line, @Nullable Hold hold, Runnable onSettled) {
        Deque<Siding> queue = of(line.agent());
        if (queue.isEmpty() || !index.has(line)) {
            append(queue, line);
        }
        Siding last = queue.getLast();
        List<Runnable> onSynced = new ArrayList<>(2);
        if (hold != null && last.meets(hold.keeper())) {
            last.whenDelivered(hold.release());
        } else if (hold != null) {
            onSynced.add(hold.release());
        }
        if (full) {
            last.whenThereIsRoom(onSettled);
            awaitingRoom.add(last);
        } else {
            onSynced.add(onSettled);
        }
        return onSynced;
    }

    private void append(Deque<Siding> queue, Siding.Line line) {
        if (queue.isEmpty() || !queue.getLast().hasRoom()) {
            queue.add(new Siding(folder, ++lastNumber));
            measure();
        }
        Siding last = queue.getLast();
        last.add(line);
        index.add(line);
        unsynced.add(last);
        if (queue.size() == 1) {
            // The first is sent again and again while the agent refuses it.
            last.seal();
        }
    }

    private void measure() {
        full = bytes > mostBytes
                || byAgent.size() > MOST_AGENTS
                || folder.toFile().getUsableSpace() < LEAST_FREE_BYTES;
    }

    /** Whether some agent's records wait for the memory that others have. */
    boolean crowded() {
        return loadedWeight >= MOST_LOADED_WEIGHT && !due.isEmpty();
    }

    /** For when the agent's unsettled records have all been taken back. */
    void endTurn(String agent) {
        unload(agent);
        due.add(agent);
    }

    private void unload(String agent) {
        loadedWeight -= Objects.requireNonNull(loaded.remove(agent));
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
        if (full) {
            measure();
        }
        if (!full) {
            awaitingRoom.forEach(Siding::roomCame);
            awaitingRoom.clear();
        }
        try {
            while (!due.isEmpty() && !crowded()) {
                sendFirst(due.remove());
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** For when nothing that was sent will be settled. */
    void sendAgain() {
        sync();
        index = new SidingIndex();
        loaded.clear();
        loadedWeight = 0;
        byAgent.values().forEach(queue -> queue.element().settled.clear());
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
            unload(agent);
            bytes -= queue.remove().delivered();
            if (queue.isEmpty()) {
                byAgent.remove(agent);
            } else {
                // An agent that takes mail keeps its turn.
                due.addFirst(agent);
            }
        }
        Notebook.syncNames(folder);
    }

    private void sendFirst(String agent) throws IOException {
        Siding first = of(agent).element();
        List<Siding.Line> lines = first.read(gaps);
        int count = lines.size();
        if (first.settled.nextClearBit(0) >= count) {
            delivered.add(agent);
        }
        long weight = 0;
        for (int i = first.settled.nextClearBit(0); i < count; i = first.settled.nextClearBit(i + 1)) {
            int index = i;
            weight += Siding.weightOf(lines.get(index));
            send.accept(lines.get(index), () -> {
                first.settled.set(index);
                if (first.settled.nextClearBit(0) >= count) {
                    delivered.add(agent);
                }
            });
        }
        loaded.put(agent, weight);
        loadedWeight += weight;
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
