package dev.hopmail.connectors;

import dev.hopmail.api.AttemptException;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Exchanges one request for one answer with a Modbus TCP unit, blocking.
 *
 * <p>The library's client holds a request back while it reconnects, sends it even after its timeout, and takes an
 * answer from any unit. So this uses a socket of its own for each request.
 */
final class ModbusLine {
    private static final int HEADER_BYTES = 7;
    // Behind its own unit's requests. The wait for the gateway has no limit, or a retry would lose its place for ever.
    private static final int QUEUE_TIMEOUTS = 4;
    private static final int PORT = 502;
    // A gateway's exception for a unit that has not answered it.
    private static final int NO_RESPONSE = 0x0B;
    // A unit with one socket refuses connections for a moment after each one closes.
    private static final long RELISTEN_NANOS = 1_000_000_000;
    private static final long REDIAL_NANOS = 20_000_000;
    private static final Map<InetSocketAddress, Gateway> GATEWAYS = new ConcurrentHashMap<>();

    private static final class Gateway {
        // Many gateways take only one connection, so all the units behind one address take turns.
        final Semaphore turn = new Semaphore(1, true);
        // Units that did not answer last time wait here first, so that only one of them is ever ahead of the others.
        // The one that was asked longest ago goes first, so a unit keeps its place if its request has expired
        // meanwhile.
        final OldestFirst silentUnitsTurn = new OldestFirst();
        long requests;
        // Some hand a late answer to whichever connection is open, even one of a restarted host.
        short transaction = (short) ThreadLocalRandom.current().nextInt();
        long closedNanos = System.nanoTime() - RELISTEN_NANOS;
    }

    private final String host;
    private final Endpoint endpoint;
    private final int unit;
    private final Duration timeout;
    /** Whether the unit left its last request unanswered. One request at a time uses it. */
    private boolean silent;

    /** How many requests its gateway had been sent by then. */
    private long lastAsked;

    ModbusLine(Endpoint endpoint, int unit, Duration timeout) {
        this.host = endpoint.host();
        this.endpoint = endpoint;
        this.unit = unit;
        this.timeout = timeout;
    }

    /** Gives the answer's function code and data, or throws {@link AttemptException}. {@code mayWrite} is asked just before the write. */
    byte[] exchange(byte[] request, BooleanSupplier mayWrite, long queuedNanos) {
        if (System.nanoTime() - queuedNanos >= QUEUE_TIMEOUTS * timeout.toNanos()) {
            throw AttemptException.notSent("not sent: earlier commands kept " + host + " busy for too long");
        }
        List<InetSocketAddress> addresses;
        try {
            addresses = endpoint.addresses(PORT);
        } catch (UnknownHostException _) {
            throw AttemptException.notSent("not sent: cannot find " + host);
        }
        // Shared out, or an address that never answers would leave no time for the next.
        int connectMillis = (int) Math.ceilDiv(timeout.toMillis(), addresses.size());
        String failure = "";
        for (InetSocketAddress address : addresses) {
            Gateway gateway = GATEWAYS.computeIfAbsent(address, _ -> new Gateway());
            boolean wasSilent = silent;
            if (wasSilent) {
                gateway.silentUnitsTurn.acquire(lastAsked);
            }
            gateway.turn.acquireUninterruptibly();
            try {
                return exchange(connect(gateway, address, connectMillis), gateway, request, mayWrite);
            } catch (IOException e) {
                failure = address.getPort() + ": " + e.getMessage();
            } finally {
                gateway.turn.release();
                if (wasSilent) {
                    gateway.silentUnitsTurn.release();
                }
            }
        }
        throw AttemptException.notSent("not sent: cannot connect to " + host + ":" + failure);
    }

    private byte[] exchange(Socket socket, Gateway gateway, byte[] request, BooleanSupplier mayWrite) {
        try {
            // The unit cannot be told the deadline, so this is the last chance to keep it.
            if (!mayWrite.getAsBoolean()) {
                throw AttemptException.notSent("not sent: the line to " + host + " was not free in time");
            }
            silent = true;
            lastAsked = ++gateway.requests;
            byte[] answer = ask(socket, ++gateway.transaction, request);
            silent = answer.length == 2 && answer[1] == NO_RESPONSE;
            return answer;
        } finally {
            close(socket);
            gateway.closedNanos = System.nanoTime();
        }
    }

    private static Socket connect(Gateway gateway, InetSocketAddress address, int millis) throws IOException {
        while (true) {
            Socket socket = new Socket(Proxy.NO_PROXY);
            try {
                // After an ordinary close, even of a killed process, the kernel would go on resending the request.
                socket.setSoLinger(true, 0);
                socket.connect(address, millis);
                return socket;
            } catch (IOException e) {
                close(socket);
                if (!(e instanceof ConnectException) || System.nanoTime() - gateway.closedNanos >= RELISTEN_NANOS) {
                    throw e;
                }
                LockSupport.parkNanos(REDIAL_NANOS);
            }
        }
    }

    private byte[] ask(Socket socket, short transaction, byte[] request) {
        CompletableFuture<Void> timer =
                new CompletableFuture<Void>().completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS);
        var _ = timer.thenRun(() -> close(socket));
        try {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(HEADER_BYTES + request.length)
                            .putShort(transaction)
                            .putShort((short) 0)
                            .putShort((short) (request.length + 1))
                            .put((byte) unit)
                            .put(request)
                            .array());
            byte[] answer = answerTo(transaction, new DataInputStream(socket.getInputStream()));
            if (timer.cancel(false)) {
                socket.setSoLinger(false, 0);
            }
            return answer;
        } catch (IOException e) {
            throw AttemptException.uncertain("no answer from unit " + unit
                    + (timer.isDone() ? " within " + timeout.toMillis() + " ms" : ": " + e));
        } finally {
            timer.cancel(false);
        }
    }

    /** Passes over late answers to earlier requests. */
    private byte[] answerTo(short transaction, DataInputStream in) throws IOException {
        while (true) {
            short answered = in.readShort();
            int protocol = in.readUnsignedShort();
            int length = in.readUnsignedShort();
            int from = in.readUnsignedByte();
            if (protocol != 0 || length == 0) {
                throw AttemptException.uncertain("the answer from " + host + " is not Modbus TCP");
            }
            byte[] answer = new byte[length - 1];
            in.readFully(answer);
            if (answered == transaction) {
                if (from != unit) {
                    throw AttemptException.uncertain("the answer is unit " + from + "'s, not unit " + unit + "'s");
                }
                return answer;
            }
        }
    }

    private static void close(Socket socket) {
        try {
            socket.close();
        } catch (IOException _) {
            // Its descriptor is freed all the same.
        }
    }
}
