package dev.hopmail.bench.wire;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import java.io.IOException;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The calling end. It dials when it has something to ask, and again after a failure. Calls never block. */
public final class TaskCaller<Q, A> implements AutoCloseable {
    /** Makes a connected socket. */
    public interface Dialer {
        Socket dial() throws IOException;
    }

    private final Codec<Q> questions;
    private final Codec<A> answers;
    private final Dialer dialer;
    private final String peer;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("call").daemon().factory());
    private final Map<Long, CompletableFuture<A>> waiting = new ConcurrentHashMap<>();
    private final AtomicLong calls = new AtomicLong();
    private final AtomicReference<@Nullable TaskWire> wire = new AtomicReference<>();

    public TaskCaller(Class<Q> questions, Class<A> answers, String peer, Dialer dialer) {
        this.questions = Codec.of(questions);
        this.answers = Codec.of(answers);
        this.peer = peer;
        this.dialer = dialer;
    }

    public CompletableFuture<A> call(Q question) {
        long call = calls.incrementAndGet();
        CompletableFuture<A> answer = new CompletableFuture<>();
        waiting.put(call, answer);
        var _ = answer.whenComplete((_, _) -> waiting.remove(call));
        writer.execute(() -> {
            try {
                connected().send(new TaskWire.Packet(call, questions.encode(question), null));
            } catch (IOException | RuntimeException e) {
                answer.completeExceptionally(new IOException(peer + " cannot be reached: " + e.getMessage(), e));
            }
        });
        return answer;
    }

    /** Ends the connection, unless a call is waiting. The next call dials again. */
    public Future<?> hangUpIfIdle() {
        return writer.submit(() -> {
            TaskWire idle = waiting.values().stream().allMatch(Future::isDone) ? wire.getAndSet(null) : null;
            if (idle != null) {
                idle.close();
            }
            return idle;
        });
    }

    private TaskWire connected() throws IOException {
        TaskWire current = wire.get();
        if (current != null) {
            return current;
        }
        TaskWire fresh = new TaskWire(dialer.dial());
        wire.set(fresh);
        Thread.ofPlatform().name("answers").daemon().start(() -> listen(fresh));
        return fresh;
    }

    private void listen(TaskWire from) {
        try (from) {
            while (true) {
                TaskWire.Packet packet = from.receive();
                CompletableFuture<A> answer = waiting.get(packet.call());
                if (answer != null && packet.error() == null) {
                    answer.complete(answers.decode(packet.body()));
                } else if (answer != null) {
                    answer.completeExceptionally(new IllegalStateException(peer + ": " + packet.error()));
                }
            }
        } catch (IOException | MalformedException e) {
            if (wire.compareAndSet(from, null)) {
                IOException lost = new IOException("the connection to " + peer + " ended: " + e, e);
                waiting.values().forEach(answer -> answer.completeExceptionally(lost));
            }
        }
    }

    @Override
    public void close() throws IOException {
        writer.shutdownNow();
        TaskWire current = wire.get();
        if (current != null) {
            current.close();
        }
    }
}
