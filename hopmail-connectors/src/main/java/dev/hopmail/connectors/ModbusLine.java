package dev.hopmail.connectors;

import com.digitalpetri.modbus.MbapHeader;
import com.digitalpetri.modbus.ModbusTcpFrame;
import com.digitalpetri.modbus.tcp.client.NettyTcpClientTransport;
import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Exchanges one request for one answer with a Modbus TCP unit, blocking.
 *
 * <p>The library's client holds a request back while it reconnects, sends it even after its timeout, and takes an
 * answer from any unit. So this uses only its transport, with a connection for each request.
 */
final class ModbusLine {
    private static final int TRANSACTION = 1;
    // So that a dead unit does not cost its neighbours their commands.
    private static final int QUEUE_TIMEOUTS = 4;
    // Many gateways take only one connection, so all the units behind one address take turns.
    private static final Map<InetSocketAddress, Semaphore> TURNS = new ConcurrentHashMap<>();

    private final String host;
    private final int port;
    private final int unit;
    private final Duration timeout;

    ModbusLine(String host, int port, int unit, Duration timeout) {
        this.host = host;
        this.port = port;
        this.unit = unit;
        this.timeout = timeout;
    }

    /** Gives the answer's function code and data, or throws {@link AttemptException}. */
    byte[] exchange(byte[] request, Connector.Command command, long queuedNanos) {
        InetSocketAddress address = new InetSocketAddress(host, port);
        if (address.isUnresolved()) {
            throw AttemptException.notSent("not sent: cannot find " + host);
        }
        Semaphore turn = TURNS.computeIfAbsent(address, _ -> new Semaphore(1, true));
        if (!acquire(turn, queuedNanos + QUEUE_TIMEOUTS * timeout.toNanos() - System.nanoTime())) {
            throw AttemptException.notSent("not sent: earlier commands kept " + host + " busy for too long");
        }
        try {
            return exchange(address, request, command);
        } finally {
            turn.release();
        }
    }

    private static boolean acquire(Semaphore turn, long nanos) {
        try {
            return nanos > 0 && turn.tryAcquire(nanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private byte[] exchange(InetSocketAddress address, byte[] request, Connector.Command command) {
        NettyTcpClientTransport transport = NettyTcpClientTransport.create(
                config -> config.setHostname(address.getAddress().getHostAddress())
                        .setPort(port)
                        .setConnectTimeout(timeout)
                        .setConnectPersistent(false)
                        .setReconnectLazy(true));
        try {
            Throwable failure =
                    transport.connect().handle((_, thrown) -> thrown).join();
            if (failure != null) {
                throw AttemptException.notSent(
                        "not sent: cannot connect to " + host + ":" + port + ": " + failure.getMessage());
            }
            // The unit cannot be told the deadline, so this is the last chance to keep it.
            if (command.lateAt(Instant.now())) {
                throw AttemptException.notSent("not sent: the line to " + host + " was not free in time");
            }
            return ask(transport, request);
        } finally {
            var _ = transport.disconnect().handle((_, _) -> true).join();
        }
    }

    private byte[] ask(NettyTcpClientTransport transport, byte[] request) {
        CompletableFuture<ModbusTcpFrame> arrival = new CompletableFuture<>();
        transport.receive(arrival::complete);
        var _ = transport.send(
                new ModbusTcpFrame(new MbapHeader(TRANSACTION, 0, request.length + 1, unit), ByteBuffer.wrap(request)));
        ModbusTcpFrame answer = arrival.completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (answer == null) {
            throw AttemptException.uncertain("no answer from unit " + unit + " within " + timeout.toMillis() + " ms");
        }
        MbapHeader header = answer.header();
        if (header.transactionId() != TRANSACTION || header.protocolId() != 0 || header.unitId() != unit) {
            throw AttemptException.uncertain("the answer is not unit " + unit + "'s to this request: " + header);
        }
        byte[] bytes = new byte[answer.pdu().remaining()];
        answer.pdu().get(bytes);
        return bytes;
    }
}
