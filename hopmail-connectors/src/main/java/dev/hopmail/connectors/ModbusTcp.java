package dev.hopmail.connectors;

import com.digitalpetri.modbus.ExceptionCode;
import com.digitalpetri.modbus.FunctionCode;
import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Writes single coils and holding registers of one Modbus TCP unit, each command at most once and in order. */
final class ModbusTcp implements Connector {
    // Illegal function, address and value, busy, and no path through a gateway. With any other code, such as "device
    // failure" or "target failed to respond", the write may have begun.
    private static final Set<Integer> REFUSALS = Set.of(0x01, 0x02, 0x03, 0x06, 0x0A);
    private static final int EXCEPTION_BIT = 0x80;
    private static final int COIL_ON = 0xFF00;

    private final ModbusLine line;
    private final Map<String, Integer> coils;
    private final Map<String, Integer> registers;
    private final Executor inOrder =
            Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

    ModbusTcp(URI url, Settings settings) {
        line = new ModbusLine(
                url.getHost(),
                url.getPort() < 0 ? 502 : url.getPort(),
                settings.number("unit", 0, 255, 1),
                settings.timeout());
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
    public CompletableFuture<Result> perform(Command command) {
        byte[] request;
        try {
            request = request(command);
        } catch (IllegalArgumentException e) {
            return CompletableFuture.completedFuture(new Result(false, "not sent: " + e.getMessage()));
        }
        long queuedNanos = System.nanoTime();
        return CompletableFuture.supplyAsync(
                () -> judge(request, line.exchange(request, command, queuedNanos)), inOrder);
    }

    private byte[] request(Command command) {
        String value = new String(command.payload().bytes(), StandardCharsets.UTF_8).strip();
        Integer coil = coils.get(command.device());
        if (coil != null) {
            if (!value.matches("true|false")) {
                throw new IllegalArgumentException(command.device() + " is a coil, which takes true or false");
            }
            return request(FunctionCode.WRITE_SINGLE_COIL, coil, Boolean.parseBoolean(value) ? COIL_ON : 0);
        }
        Integer register = registers.get(command.device());
        if (register == null) {
            throw new IllegalArgumentException(
                    command.device() + " is not among the connector's coils or registers on this host");
        }
        if (!value.matches("[0-9]{1,5}") || Integer.parseInt(value) > 65_535) {
            throw new IllegalArgumentException(command.device() + " is a register, which takes 0 to 65535");
        }
        return request(FunctionCode.WRITE_SINGLE_REGISTER, register, Integer.parseInt(value));
    }

    private static byte[] request(FunctionCode function, int address, int value) {
        return ByteBuffer.allocate(5)
                .put((byte) function.getCode())
                .putShort((short) address)
                .putShort((short) value)
                .array();
    }

    /** Only the write's exact echo confirms it, and only an exception to that very function refuses it. */
    private static Result judge(byte[] request, byte[] answer) {
        if (Arrays.equals(request, answer)) {
            return new Result(true, "");
        }
        if (answer.length != 2 || answer[0] != (byte) (request[0] | EXCEPTION_BIT)) {
            HexFormat hex = HexFormat.ofDelimiter(" ");
            throw AttemptException.uncertain(
                    "the answer " + hex.formatHex(answer) + " is no echo of " + hex.formatHex(request));
        }
        int code = Byte.toUnsignedInt(answer[1]);
        String exception = "Modbus exception " + code
                + ExceptionCode.from(code).map(known -> ", " + known).orElse("");
        if (!REFUSALS.contains(code)) {
            throw AttemptException.uncertain(exception);
        }
        return new Result(false, exception);
    }
}
