package dev.hopmail.runtime.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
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
    private static final Report.Done NO_ANSWER = new Report.Done(new SocketBytes(0, 0));

    private final String name;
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
    private volatile boolean ended;
    volatile long segments;

    Child(String name, Consumer<Report.Trapped> onTrapped) {
        this.name = name;
        this.onTrapped = onTrapped;
    }

    void started(Process running, CompletableFuture<Integer> exited) {
        process.complete(running);
        var _ = exited.thenRun(this::end);
    }

    private void end() {
        ended = true;
        forgiveAnswers();
    }

    /** Takes a line of its output, if that is a report. */
    boolean heard(String line) {
        switch (ControlLines.decode(Report.class, line)) {
            case null -> {
                return false;
            }
            case Report.Trapped trapped -> onTrapped.accept(trapped);
            case Report.Segments counted -> segments = counted.count();
            case Report.Done done -> {
                lastAnswer = done;
                owed.remove().complete(done);
            }
        }
        return true;
    }

    /** Completes with the answer, or with the last one if the process has ended. */
    synchronized CompletableFuture<Report.Done> order(Order order) {
        CompletableFuture<Report.Done> answer = new CompletableFuture<>();
        owed.add(answer);
        if (ended) {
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
