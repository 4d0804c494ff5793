package dev.hopmail.connectors;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.digitalpetri.modbus.client.ModbusTcpClient;
import com.digitalpetri.modbus.exceptions.ModbusResponseException;
import com.digitalpetri.modbus.pdu.ModbusRequestPdu;
import com.digitalpetri.modbus.pdu.WriteSingleCoilRequest;
import com.digitalpetri.modbus.pdu.WriteSingleRegisterRequest;
import com.digitalpetri.modbus.tcp.client.NettyTcpClientTransport;
import dev.hopmail.api.Connector;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * Writes single coils and holding registers of one Modbus TCP unit, each command at most once.
 *
 * <p>The client library never repeats a write, but it holds one back while it reconnects and sends it even after its
 * timeout. So each command has a connection of its own, which is made before the write and closed after it.
 */
final class ModbusTcp implements Connector {
    // Illegal function, address and value, busy, and no path through a gateway. With any other code, such as "device
    // failure" or "target failed to respond", the write may have begun.
    private static final Set<Integer> REFUSALS = Set.of(0x01, 0x02, 0x03, 0x06, 0x0A);

    private final String host;
    private final int port;
    private final int unit;
    private final Duration timeout;
    private final Map<String, Integer> coils;
    private final Map<String, Integer> registers;

    // Many units take only one connection, so commands take turns.
    private CompletableFuture<?> latest = completedFuture(true);

    ModbusTcp(URI url, Settings settings) {
        host = url.getHost();
        port = url.getPort() < 0 ? 502 : url.getPort();
        unit = settings.number("unit", 0, 255, 1);
        timeout = settings.timeout();
        coils = settings.addresses("coils");
        registers = settings.addresses("registers");
        if (coils.isEmpty() && registers.isEmpty()) {
            throw settings.wrong("coils", "or registers must name at least one device, as in coils.breaker-7 = 12");
        }
        // An unknown outcome holds commands by the device's name, which a second name would get around.
        if (new HashSet<>(coils.values()).size() < coils.size()
                || new HashSet<>(registers.values()).size() < registers.size()
                || coils.keySet().stream().anyMatch(registers::containsKey)) {
            throw settings.wrong("coils", "and registers must give each address one name, and each name one address");
        }
    }

    @Override
    public boolean storesIds() {
        return false;
    }

    @Override
    public synchronized CompletableFuture<Result> perform(Command command) {
        ModbusRequestPdu request;
        try {
            request = request(command);
        } catch (IllegalArgumentException e) {
            return notSent(String.valueOf(e.getMessage()));
        }
        long queuedNanos = System.nanoTime();
        // Asynchronous, since connecting looks up the unit's name on the calling thread.
        CompletableFuture<Result> result =
                latest.thenComposeAsync(_ -> System.nanoTime() - queuedNanos > timeout.toNanos()
                        ? notSent("earlier commands kept " + host + " busy for too long")
                        : write(request));
        latest = result.handle((_, _) -> true);
        return result;
    }

    private ModbusRequestPdu request(Command command) {
        String value = new String(command.payload().bytes(), StandardCharsets.UTF_8).strip();
        Integer coil = coils.get(command.device());
        if (coil != null) {
            if (!value.matches("true|false")) {
                throw new IllegalArgumentException(command.device() + " is a coil, which takes true or false");
            }
            return new WriteSingleCoilRequest(coil, Boolean.parseBoolean(value));
        }
        Integer register = registers.get(command.device());
        if (register == null) {
            throw new IllegalArgumentException(
                    command.device() + " is not among the connector's coils or registers on this host");
        }
        if (!value.matches("[0-9]{1,5}") || Integer.parseInt(value) > 65_535) {
            throw new IllegalArgumentException(command.device() + " is a register, which takes 0 to 65535");
        }
        return new WriteSingleRegisterRequest(register, Integer.parseInt(value));
    }

    private CompletionStage<Result> write(ModbusRequestPdu request) {
        NettyTcpClientTransport transport = NettyTcpClientTransport.create(config -> config.setHostname(host)
                .setPort(port)
                .setConnectTimeout(timeout)
                .setConnectPersistent(false)
                .setReconnectLazy(true));
        ModbusTcpClient client = ModbusTcpClient.create(transport, config -> config.setRequestTimeout(timeout));
        CompletableFuture<Result> answer = transport
                .connect()
                .handle((_, failure) -> failure == null
                        ? client.sendAsync(unit, request)
                                .thenApply(_ -> new Result(true, ""))
                                .exceptionallyCompose(ModbusTcp::refusal)
                        : notSent("cannot connect to " + host + ":" + port + ": " + failure.getMessage()))
                .thenCompose(stage -> stage);
        return answer.handle((_, _) -> true)
                .thenCompose(_ -> transport.disconnect().handle((_, _) -> true))
                .thenCompose(_ -> answer);
    }

    private static CompletionStage<Result> refusal(Throwable failure) {
        return failure.getCause() instanceof ModbusResponseException answer
                        && REFUSALS.contains(answer.getExceptionCode())
                ? completedFuture(new Result(false, String.valueOf(answer.getMessage())))
                : failedFuture(failure);
    }

    private static CompletableFuture<Result> notSent(String reason) {
        return completedFuture(new Result(false, "not sent: " + reason));
    }
}
