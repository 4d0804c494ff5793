package dev.hopmail.runtime.cluster;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A server or a host that this process runs, across all its restarts. It dies with this process. Safe for any thread. */
public class ChildProcess implements AutoCloseable {
    private static final Path SETPRIV = Path.of("/usr/bin/setpriv");

    /** As a shell says that it could not run a command. */
    private static final int NOT_LAUNCHED = 127;

    /** {@code process} is null if it could not be launched. */
    private record Run(@Nullable Process process, CompletableFuture<Void> ready, CompletableFuture<Integer> exited) {}

    private final String name;
    private final Supplier<List<String>> command;
    private final Path log;
    private volatile @Nullable Run latest;

    /** The command is made for each start. The child's output is appended to {@code log}. */
    public ChildProcess(String name, Supplier<List<String>> command, Path log) {
        this.name = name;
        this.command = command;
        this.log = log;
    }

    public final String name() {
        return name;
    }

    public final Path log() {
        return log;
    }

    /** Starts the process, unless it is running. A launch that fails looks like a process that ended at once. */
    public synchronized void start() {
        if (running()) {
            return;
        }
        try {
            launch(_ -> false);
        } catch (IllegalStateException | OutOfMemoryError e) {
            // The latter is how the JVM says that the system allows it no more threads.
            latest = new Run(null, CompletableFuture.failedFuture(e), CompletableFuture.completedFuture(NOT_LAUNCHED));
            note(String.valueOf(e.getMessage()));
        }
    }

    /** Starts a run. Each line that it prints goes to the log, unless {@code reports} takes it. */
    protected final Process launch(Predicate<String> reports) {
        CompletableFuture<Run> started = new CompletableFuture<>();
        Thread.ofPlatform()
                .daemon()
                .name(name + "-reports")
                .stackSize(256 << 10)
                .start(() -> watch(started, reports));
        try {
            latest = started.join();
        } catch (CompletionException e) {
            throw new IllegalStateException("cannot start " + name + ": " + e.getCause(), e);
        }
        return process();
    }

    /** The kernel kills the child when the thread that started it ends, so that thread is this one. */
    private void watch(CompletableFuture<Run> started, Predicate<String> reports) {
        List<String> line = new ArrayList<>();
        if (Files.isExecutable(SETPRIV)) {
            // A paused child cannot notice that its input has closed.
            line.addAll(List.of(SETPRIV.toString(), "--pdeathsig", "KILL"));
        }
        Process process;
        try {
            Files.createDirectories(Objects.requireNonNull(log.toAbsolutePath().getParent()));
            line.addAll(command.get());
            process = new ProcessBuilder(line)
                    .redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()))
                    .start();
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            started.completeExceptionally(e);
            return;
        }
        Run run = new Run(process, new CompletableFuture<>(), new CompletableFuture<>());
        started.complete(run);
        read(process, run, reports);
        int status = process.onExit().join().exitValue();
        run.ready()
                .completeExceptionally(new IllegalStateException(
                        name + " ended with status " + status + " before it was ready: see " + log));
        run.exited().complete(status);
    }

    private void read(Process process, Run run, Predicate<String> reports) {
        try (BufferedReader lines = process.inputReader(StandardCharsets.UTF_8)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.endsWith(ParentProcess.READY)) {
                    run.ready().complete(null);
                } else if (!reports.test(line)) {
                    note(line);
                }
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(ChildProcess.class).debug("no more output from {}", name, e);
        }
    }

    /** A full disk must not end the reading of its output. */
    private void note(String line) {
        try {
            Files.writeString(log, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            LoggerFactory.getLogger(ChildProcess.class).warn("{}: {}; cannot write {}", name, line, log);
        }
    }

    /** Completes when the latest start is serving, and fails if it ends first. */
    public final CompletableFuture<Void> ready() {
        return latest().ready();
    }

    /** The latest start's exit status. */
    public final CompletableFuture<Integer> exited() {
        return latest().exited();
    }

    public final boolean running() {
        Run run = latest;
        return run != null && run.process() != null && run.process().isAlive();
    }

    public final long pid() {
        return process().pid();
    }

    /** SIGKILL. Returns once the process has gone. */
    public final void kill() {
        if (running()) {
            Process process = process();
            process.toHandle().destroyForcibly();
            process.onExit().join();
        }
    }

    /** SIGTERM. Does not wait. */
    public void stop() {
        if (running()) {
            // Through the handle, which leaves the child's input open while it winds down.
            process().toHandle().destroy();
        }
    }

    private Process process() {
        return Objects.requireNonNull(latest().process(), "the process could not be launched");
    }

    private Run latest() {
        return Objects.requireNonNull(latest, "the process has never been started");
    }

    @Override
    public final void close() {
        kill();
    }
}
