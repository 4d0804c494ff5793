package dev.hopmail.bench.crew;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.bench.wire.Answerer;
import dev.hopmail.bench.wire.TaskCaller;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class CourierTest {
    @Test
    void aChunkIsKeptOnceAlthoughADialFailsAndAnAnswerIsLost() throws Exception {
        List<Integer> kept = new CopyOnWriteArrayList<>();
        Courier checker =
                new Courier(List.of(0), 0, (_, _) -> new CompletableFuture<>(), (bucket, _) -> kept.add(bucket));
        List<Socket> accepted = new CopyOnWriteArrayList<>();
        Answerer.Handler<Task, Reply> losingFirstAnswer = task -> {
            checker.receive((Task.Keep) task);
            accepted.getFirst().close();
            return new Reply.Done();
        };
        ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        AtomicInteger dials = new AtomicInteger();
        TaskCaller.Dialer failingFirst = () -> {
            if (dials.incrementAndGet() == 1) {
                throw new SocketTimeoutException();
            }
            return new Socket(listener.getInetAddress(), listener.getLocalPort());
        };
        try (var _ = new Answerer<>(Task.class, Reply.class, listener, accepted::add, losingFirstAnswer);
                var caller = new TaskCaller<>(Task.class, Reply.class, "the checker", failingFirst)) {
            for (int sender = 1; sender <= 2; sender++) {
                Courier courier = new Courier(List.of(0), sender, (_, task) -> caller.call(task), (_, _) -> {});
                courier.accept(sender, new byte[1]);
                courier.awaitDelivery();
            }
        }

        assertThat(kept).containsExactly(1, 2);
        assertThat(dials).hasValue(3);
    }
}
