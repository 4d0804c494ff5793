package dev.hopmail.runtime.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps a {@link ProcessGroup} running until this process is told to stop. It restarts whatever ends, and follows the
 * cluster file as servers and hosts are added and removed.
 */
public final class Supervisor implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

    private final ProcessGroup<ChildProcess> cluster;
    private final Consumer<String> say;
    private final FileChannel lock;
    private final Map<String, Comeback> comebacks = new HashMap<>();
    private List<Long> seen = List.of();
    private volatile boolean stopping;

    /** A process's latest restart, and how long it waited for that. */
    private record Comeback(long dueNanos, Duration pause, boolean pending) {}

    /**
     * Claims that share of the folder.
     *
     * @param patience how long the processes get to end by themselves when this one is told to stop
     */
    public Supervisor(ProcessGroup<ChildProcess> cluster, String share, Duration patience, Consumer<String> say)
            throws IOException {
        this.cluster = cluster;
        this.say = say;
        Path folder = cluster.folder().path();
        lock = FileChannel.open(
                folder.resolve("." + share + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new IOException("another hopmail is running the cluster in " + folder
                    + "; stop it, or choose another folder with --dir");
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stopping = true;
            cluster.stop(patience);
        }));
    }

    /** Starts everything. A server that cannot start is an error, but hosts may wait for other machines. */
    public void startWithoutWaiting() throws IOException {
        cluster.startPaced(cluster.servers());
        cluster.awaitReady(
                cluster.servers(), System.nanoTime() + Duration.ofMinutes(10).toNanos());
        cluster.startPaced(cluster.hosts());
    }

    /** Returns only when this process is stopping. Call it once everything has been started. */
    public void run() throws InterruptedException {
        while (!stopping) {
            followFolder();
            for (ChildProcess process : cluster.processes()) {
                if (!process.running() && !stopping) {
                    bringBack(process);
                }
            }
            Thread.sleep(POLL);
        }
    }

    private void followFolder() {
        ClusterFolder folder = cluster.folder();
        List<Long> now = Stream.of(folder.clusterFile(), folder.path().resolve(ClusterFolder.CREDENTIALS))
                .map(path -> path.toFile().lastModified())
                .toList();
        // Credentials are written file by file, so a fresh change is looked at again.
        if (now.equals(seen)) {
            return;
        }
        if (System.currentTimeMillis() - Collections.max(now) > 2_000) {
            seen = now;
        }
        try {
            cluster.reread().forEach(process -> start(process, "started "));
        } catch (IllegalArgumentException | UncheckedIOException e) {
            seen = now;
            say.accept("ignoring a change: " + e.getMessage());
        }
    }

    private void bringBack(ChildProcess process) {
        long now = System.nanoTime();
        Comeback last = comebacks.get(process.name());
        if (last == null || !last.pending()) {
            boolean looping = last != null
                    && now - last.dueNanos() < LONGEST_PAUSE.toNanos()
                    && process.ready().isCompletedExceptionally();
            Duration pause = looping && last != null
                    ? Collections.min(List.of(last.pause().multipliedBy(2), LONGEST_PAUSE))
                    : FIRST_PAUSE;
            comebacks.put(process.name(), new Comeback(now + pause.toNanos(), pause, true));
            int status = process.exited().join();
            // Above 128 a signal ended it, and its last line says nothing of why.
            String cause = status > 128 ? "" : ": " + ProcessGroup.lastWords(process);
            say.accept(process.name() + " ended with status " + status + ", and restarts in " + pause.toSeconds() + " s"
                    + cause);
        } else if (now - last.dueNanos() >= 0) {
            comebacks.put(process.name(), new Comeback(now, last.pause(), false));
            start(process, "restarted ");
        }
    }

    private void start(ChildProcess process, String verb) {
        cluster.startPaced(List.of(process));
        if (process.running()) {
            say.accept(verb + process.name() + " as process " + process.pid());
        }
    }

    /** Frees the folder. The processes stop as this one does. */
    @Override
    public void close() throws IOException {
        if (!stopping) {
            cluster.close();
        }
        lock.close();
    }
}
