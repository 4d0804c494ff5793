package dev.hopmail.bench.crew;

import dev.hopmail.bench.deploy.BenchMachine;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.bench.wire.Answerer;
import dev.hopmail.bench.wire.Futures;
import dev.hopmail.bench.wire.TaskCaller;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** One participant's way to all of them. It reaches itself directly, and the others over mutual TLS. */
public final class Participants implements AutoCloseable {
    private static final int DIAL_MILLIS = 20_000;
    /** A machine that is starting a hundred hosts may be very slow to answer. */
    public static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Deployment deployment;
    private final int self;
    private final Answerer.Handler<Task, Reply> handler;
    private final SSLContext tls;
    private final Map<Integer, TaskCaller<Task, Reply>> callers = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("task").daemon().factory());
    private @Nullable Answerer<Task, Reply> answerer;

    Participants(Deployment deployment, int self, Credentials credentials, Answerer.Handler<Task, Reply> handler) {
        this.deployment = deployment;
        this.self = self;
        this.handler = handler;
        tls = credentials.sslContext();
    }

    void listen(InetSocketAddress address) throws IOException {
        SSLServerSocket listener =
                (SSLServerSocket) tls.getServerSocketFactory().createServerSocket();
        listener.setNeedClientAuth(true);
        try {
            listener.bind(address, 1024);
        } catch (IOException e) {
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        answerer = new Answerer<>(Task.class, Reply.class, listener, Participants::admit, handler);
    }

    private static void admit(Socket socket) throws IOException {
        socket.setSoTimeout(DIAL_MILLIS);
        var certificate = (X509Certificate) ((SSLSocket) socket).getSession().getPeerCertificates()[0];
        if (!Credentials.identityOf(certificate).equals(Deployment.PARTICIPANT)) {
            throw new SSLException("the other end is no participant of this run");
        }
        socket.setSoTimeout(0);
    }

    private Socket dial(BenchMachine site) throws IOException {
        Socket socket = tls.getSocketFactory().createSocket();
        try {
            socket.connect(new InetSocketAddress(site.address(), site.port()), DIAL_MILLIS);
            admit(socket);
            return socket;
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    public CompletableFuture<Reply> ask(int participant, Task task) {
        if (participant != self) {
            BenchMachine site = deployment.sites().get(participant);
            return callers.computeIfAbsent(
                            participant, _ -> new TaskCaller<>(Task.class, Reply.class, site.name(), () -> dial(site)))
                    .call(task);
        }
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        threads.execute(() -> {
            try {
                reply.complete(Objects.requireNonNull(handler.answer(task)));
            } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
                reply.completeExceptionally(e);
            }
        });
        return reply;
    }

    /** Gives participants the same task at once, and waits for their replies. */
    public <R extends Reply> List<R> ask(Collection<Integer> participants, Task task, Class<R> type, Duration limit)
            throws InterruptedException {
        return Futures.await(
                "the task " + task.getClass().getSimpleName(),
                limit,
                Futures.all(participants.stream()
                        .map(participant -> ask(participant, task).thenApply(type::cast))
                        .toList()));
    }

    public void tell(Collection<Integer> participants, Task task) throws InterruptedException {
        ask(participants, task, Reply.Done.class, PATIENCE);
    }

    @Override
    public void close() throws IOException {
        if (answerer != null) {
            answerer.close();
        }
        for (TaskCaller<Task, Reply> caller : callers.values()) {
            caller.close();
        }
        threads.shutdownNow();
    }
}
