package dev.hopmail.bench.wire;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answering end. Each call runs on a virtual thread of its own, so a slow one holds up no other. */
public final class Answerer<Q, A> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Answerer.class);
    private static final long REST_NANOS = 500_000_000;

    /** Answers one call, or returns null to leave it unanswered. */
    public interface Handler<Q, A> {
        @Nullable
        A answer(Q question) throws IOException, InterruptedException;
    }

    /** Throws if a caller is not welcome. */
    public interface Door {
        void admit(Socket socket) throws IOException;
    }

    private final Codec<Q> questions;
    private final Codec<A> answers;
    private final ServerSocket listener;
    private final Handler<Q, A> handler;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

    /** Takes over a bound socket. */
    public Answerer(Class<Q> questions, Class<A> answers, ServerSocket listener, Door door, Handler<Q, A> handler) {
        this.questions = Codec.of(questions);
        this.answers = Codec.of(answers);
        this.listener = listener;
        this.handler = handler;
        Thread.ofPlatform().name("accept").daemon().start(() -> accept(door));
    }

    private void accept(Door door) {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                sockets.add(socket);
                Thread.startVirtualThread(() -> serve(socket, door));
            } catch (IOException e) {
                if (!listener.isClosed()) {
                    // It may be out of files only until others hang up.
                    LOG.warn("cannot accept a connection on port {}: {}", listener.getLocalPort(), e.getMessage());
                    LockSupport.parkNanos(REST_NANOS);
                }
            }
        }
    }

    private void serve(Socket socket, Door door) {
        try (socket) {
            door.admit(socket);
            TaskWire wire = new TaskWire(socket);
            while (true) {
                TaskWire.Packet packet = wire.receive();
                Q question = questions.decode(packet.body());
                Thread.startVirtualThread(() -> answer(wire, packet.call(), question));
            }
        } catch (IOException | MalformedException e) {
            LOG.debug("a connection ended", e);
        } finally {
            sockets.remove(socket);
        }
    }

    private void answer(TaskWire wire, long call, Q question) {
        try {
            try {
                A answer = handler.answer(question);
                if (answer != null) {
                    wire.send(new TaskWire.Packet(call, answers.encode(answer), null));
                }
            } catch (IOException | InterruptedException | RuntimeException e) {
                wire.send(new TaskWire.Packet(call, new byte[0], Futures.cause(e)));
            }
        } catch (IOException e) {
            LOG.debug("the caller has gone", e);
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
