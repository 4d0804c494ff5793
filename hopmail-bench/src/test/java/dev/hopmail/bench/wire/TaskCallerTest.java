package dev.hopmail.bench.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class TaskCallerTest {
    public record Word(String text) {}

    @Test
    void anIdleCallerHangsUpAndDialsAgainForItsNextCall() throws Exception {
        ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        List<Socket> dialled = new CopyOnWriteArrayList<>();
        TaskCaller.Dialer dialer = () -> {
            dialled.add(new Socket(listener.getInetAddress(), listener.getLocalPort()));
            return dialled.getLast();
        };
        try (var _ = new Answerer<>(Word.class, Word.class, listener, _ -> {}, word -> word);
                var caller = new TaskCaller<>(Word.class, Word.class, "an echo", dialer)) {
            assertThat(caller.call(new Word("first")).join().text()).isEqualTo("first");
            caller.hangUpIfIdle().get();
            assertThat(caller.call(new Word("second")).join().text()).isEqualTo("second");

            assertThat(dialled).map(Socket::isClosed).containsExactly(true, false);
        }
    }

    @Test
    void anAnswererThatRanOutOfFilesAcceptsAgain() throws Exception {
        AtomicBoolean outOfFiles = new AtomicBoolean(true);
        ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress()) {
            @Override
            public Socket accept() throws IOException {
                if (outOfFiles.getAndSet(false)) {
                    throw new IOException("Too many open files");
                }
                return super.accept();
            }
        };
        TaskCaller.Dialer dialer = () -> new Socket(listener.getInetAddress(), listener.getLocalPort());
        try (var _ = new Answerer<>(Word.class, Word.class, listener, _ -> {}, word -> word);
                var caller = new TaskCaller<>(Word.class, Word.class, "an echo", dialer)) {
            assertThat(caller.call(new Word("late")).get(1, TimeUnit.MINUTES).text())
                    .isEqualTo("late");
        }
    }
}
