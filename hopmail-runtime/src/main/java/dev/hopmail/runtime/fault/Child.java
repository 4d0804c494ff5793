package dev.hopmail.runtime.fault;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** One run of a {@link Puppet}'s process: its pipes, its signals and the answers that it owes. */
final class Child {
    private static final Path SETPRIV = Path.of("/usr/bin/setpriv");
    private static final Report.Done NO_ANSWER = new Report.Done(new SocketBytes(0, 0));

    final CompletableFuture<Void> ready = new CompletableFuture<>();
    final CompletableFuture<Integer> exited = new CompletableFuture<>();

    private final String name;
    private final Path log;
    private final Consumer<Report.Trapped> onTrapped;
    private final CompletableFuture<Process> process = new CompletableFuture<>();
    private final Queue<CompletableFuture<Report.Done>> owed = new ConcurrentLinkedQueue<>();
    // A thread that comes and goes, so that a paused child's full pipe blocks nobody.
    private final Executor writer = new ThreadPoolExecutor(
            0,
            1,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().factory());
    private volatile Report.Done lastAnswer = NO_ANSWER;

    Child(String name, List<String> command, Path log, Consumer<Report.Trapped> onTrapped) {
        this.name = name;
        this.log = log;
        this.onTrapped = onTrapped;
        Thread.ofPlatform()
                .daemon()
                .name(name + "-reports")
                .stackSize(256 << 10)
                .start(() -> supervise(command));
        try {
            process.join();
        } catch (CompletionException e) {
            throw new IllegalStateException("cannot start " + name + ": " + e.getCause(), e);
        }
    }

    /** The kernel kills the child when the thread that started it ends, so that thread is this one. */
    private void supervise(List<String> command) {
        List<String> line = new ArrayList<>();
        if (Files.isExecutable(SETPRIV)) {
            // A paused child cannot notice that its input has closed.
            line.addAll(List.of(SETPRIV.toString(), "--pdeathsig", "KILL"));
        }
        line.addAll(command);
        try {
            Files.createDirectories(Objects.requireNonNull(log.toAbsolutePath().getParent()));
            process.complete(new ProcessBuilder(line)
                    .redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()))
                    .start());
        } catch (IOException e) {
            process.completeExceptionally(e);
            return;
        }
        readReports();
        int status = process().onExit().join().exitValue();
        ready.completeExceptionally(
                new IllegalStateException(name + " ended with status " + status + " before it was ready: see " + log));
        exited.complete(status);
        forgiveAnswers();
    }

    private void readReports() {
        try (BufferedReader lines = process().inputReader(StandardCharsets.UTF_8)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                switch (ControlLines.decode(Report.class, line)) {
                    case null -> Files.writeString(log, line + "\n", StandardOpenOption.APPEND);
                    case Report.Ready _ -> ready.complete(null);
                    case Report.Trapped trapped -> onTrapped.accept(trapped);
                    case Report.Done done -> {
                        lastAnswer = done;
                        owed.remove().complete(done);
                    }
                }
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(Child.class).debug("no more reports from {}", name, e);
        }
    }

    /** Completes with the answer, or with the last one if the process has ended. */
    synchronized CompletableFuture<Report.Done> order(Order order) {
        CompletableFuture<Report.Done> answer = new CompletableFuture<>();
        owed.add(answer);
        if (exited.isDone()) {
            forgiveAnswers();
            return answer;
        }
        writer.execute(() -> {
            try {
                process().getOutputStream().write(ControlLines.encode(Order.class, order));
                process().getOutputStream().flush();
            } catch (IOException e) {
                LoggerFactory.getLogger(Child.class).debug("{} takes no more orders", name, e);
            }
        });
        return answer;
    }

    private void forgiveAnswers() {
        for (var answer = owed.poll(); answer != null; answer = owed.poll()) {
            answer.complete(lastAnswer);
        }
    }

    /** Sends a signal that Java has no call for. */
    void signal(String signal) {
        try {
            new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + process().pid())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot send SIG" + signal + " to " + name, e);
        }
    }

    Process process() {
        return process.join();
    }

    /** One thread takes the signal and stops the others, so on a busy machine they run on until it gets a core. */
    void awaitStop() {
        Path status = Path.of("/proc", Long.toString(process().pid()), "status");
        try {
            while (!Files.readString(status, StandardCharsets.ISO_8859_1).matches("(?s).*\nState:\t[TtZ].*")) {
                LockSupport.parkNanos(1_000_000);
            }
        } catch (IOException _) {
            // It has ended.
        }
    }
}
