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
    private final boolean resumes;
    private final Warnings warnings;
    private final SidingCount count;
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
            Path folder,
            FileChannel lock,
            boolean resumes,
            Warnings warnings,
            BiConsumer<String, String> gaps,
            BiConsumer<Siding.Line, Runnable> send) {
        this.resumes = resumes;
        this.warnings = warnings;
        this.count = new SidingCount(folder, warnings);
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
            Path folder = PrivateFiles.makeFolder(Path.of(prefix + "-" + number));
            FileChannel lock =
                    FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            boolean locked = tryLock(lock);
            while (resumes && !locked) {
                warnings.add("lock", "Waiting for the other bridge with this client id to end: it has " + folder);
                Thread.sleep(LOCK_PAUSE);
                locked = tryLock(lock);
            }
            if (locked) {
                Sidings sidings = new Sidings(folder, lock, resumes, warnings, gaps, send);
                sidings.takeOver();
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

    private void takeOver() throws IOException {
        List<Siding> found = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path path : files.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted()
                    .toList()) {
                found.add(Siding.found(folder, path));
            }
        }
        count.check(found, gaps);
        List<Siding> spent = new ArrayList<>();
        for (Siding siding : found) {
            lastNumber = siding.number;
            List<Siding.Line> lines = resumes ? siding.read(gaps) : List.of();
            if (lines.isEmpty()) {
                spent.add(siding);
            } else {
                bytes += siding.syncedBytes();
                of(lines.getFirst().agent()).add(siding);
                lines.forEach(index::add);
            }
        }
        count.add(found);
        countWithout(spent);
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
     * Runs {@code onSettled} once the line is synced and there is room for more. Each keeper's first hold in a file lasts until
     * that is delivered.
     */
    void add(Siding.Line line, @Nullable Hold hold, Runnable onSettled) {
        Deque<Siding> queue = of(line.agent());
        if (queue.isEmpty() || !index.has(line)) {
            append(queue, line);
        }
        Siding last = queue.getLast();
        unsynced.add(last);
        if (hold != null && last.meets(hold.keeper())) {
            last.whenDelivered(hold.release());
        } else if (hold != null) {
            last.whenKept(hold.release());
        }
        if (full) {
            last.whenThereIsRoom(onSettled);
            awaitingRoom.add(last);
        } else {
            last.whenKept(onSettled);
        }
    }

    private void append(Deque<Siding> queue, Siding.Line line) {
        if (queue.isEmpty() || !queue.getLast().hasRoom()) {
            queue.add(new Siding(folder, ++lastNumber));
            measure();
        }
        Siding last = queue.getLast();
        last.add(line);
        index.add(line);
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
        if (full) {
            measure();
        }
        if (!full) {
            awaitingRoom.forEach(Siding::roomCame);
            unsynced.addAll(awaitingRoom);
            awaitingRoom.clear();
        }
        sync();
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
        boolean written = writeAdded();
        List<Siding> spent = new ArrayList<>();
        for (String agent = delivered.poll(); agent != null; agent = delivered.poll()) {
            spent.add(removeFirst(agent));
        }
        countWithout(spent);
        if (written) {
            unsynced.forEach(Siding::kept);
            unsynced.clear();
        }
        spent.forEach(Siding::delivered);
    }

    /** It stops at the first failure, so that no file passes an earlier one. The rest stays in memory, and with its broker. */
    private boolean writeAdded() {
        if (unsynced.isEmpty()) {
            return true;
        }
        try {
            for (Siding siding : unsynced) {
                bytes += siding.sync();
            }
            PrivateFiles.syncNames(folder);
        } catch (IOException e) {
            warn(e);
            return false;
        }
        count.add(unsynced);
        return true;
    }

    private void warn(IOException cause) {
        warnings.add("sidings", "Cannot write to " + folder + ", so one agent may hold up the others: " + cause);
    }

    private Siding removeFirst(String agent) {
        Deque<Siding> queue = Objects.requireNonNull(byAgent.get(agent));
        Siding first = queue.remove();
        unload(agent);
        unsynced.remove(first);
        awaitingRoom.remove(first);
        bytes -= first.syncedBytes();
        if (queue.isEmpty()) {
            byAgent.remove(agent);
        } else {
            // An agent that takes mail keeps its turn.
            due.addFirst(agent);
        }
        return first;
    }

    /** Notes which files the next run must find, and then deletes the others. */
    private void countWithout(List<Siding> spent) throws IOException {
        if (resumes) {
            count.note(spent);
        }
        try {
            boolean deleted = false;
            for (Siding siding : spent) {
                deleted |= Files.deleteIfExists(siding.path());
            }
            if (deleted) {
                PrivateFiles.syncNames(folder);
            }
        } catch (IOException e) {
            if (resumes) {
                // The next run sends again all that is left.
                throw e;
            }
            warn(e);
        }
    }

    private void sendFirst(String agent) throws IOException {
        Siding first = of(agent).element();
        List<Siding.Line> lines = first.read(gaps);
        int size = lines.size();
        if (first.settled.nextClearBit(0) >= size) {
            delivered.add(agent);
        }
        long weight = 0;
        for (int i = first.settled.nextClearBit(0); i < size; i = first.settled.nextClearBit(i + 1)) {
            int index = i;
            weight += Siding.weightOf(lines.get(index));
            send.accept(lines.get(index), () -> {
                first.settled.set(index);
                if (first.settled.nextClearBit(0) >= size) {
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
