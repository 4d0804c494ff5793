package dev.hopmail.connectors;

import com.digitalpetri.modbus.ExceptionCode;
import com.digitalpetri.modbus.FunctionCode;
import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Reads one Modbus TCP unit, and writes its single coils and holding registers, each command at most once and in order. */
final class ModbusTcp implements Connector {
    // Illegal function, address and value.
    private static final Set<Integer> REFUSALS = Set.of(0x01, 0x02, 0x03);
    // Busy, and no path through a gateway. With any other code, such as "device failure", a write may have begun.
    private static final Set<Integer> PASSING = Set.of(0x06, 0x0A);
    private static final int EXCEPTION_BIT = 0x80;
    private static final int COIL_ON = 0xFF00;

    private record Point(ModbusTable table, int address) {}

    private final ModbusLine line;
    private final Map<String, Point> devices = new HashMap<>();
    private final Executor inOrder =
            Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

    ModbusTcp(Endpoint url, Settings settings) {
        if (!url.target().equals("/")) {
            throw settings.wrong("url", "must end with the address or port; name the unit as in unit = 3");
        }
        int unit = settings.number("unit", 0, 255, 1);
        if (!settings.flag("allow_broadcast") && unit == 0) {
            throw settings.wrong(
                    "unit",
                    "is 0, which a serial gateway sends to every unit on its line. Give the unit's own number, or set"
                            + " allow_broadcast = true if you mean that or there is no gateway");
        }
        line = new ModbusLine(url, unit, settings.timeout());
        Set<Point> named = new HashSet<>();
        for (ModbusTable table : ModbusTable.values()) {
            settings.addresses(table.setting()).forEach((device, address) -> {
                Point point = new Point(table, address);
                // An unknown outcome holds commands by the device's name, which a second name would get around.
                if (devices.put(device, point) != null || !named.add(point)) {
                    throw settings.wrong(
                            "coils", "and registers must give each address one name, and each name one address");
                }
            });
        }
        if (devices.isEmpty()) {
            throw settings.wrong("coils", "or registers must name at least one device, as in coils.breaker-7 = 12");
        }
        FirstUse.ofBlockingSockets();
    }

    @Override
    public boolean storesIds() {
        return false;
    }

    @Override
    public Set<String> devices() {
        return Set.copyOf(devices.keySet());
    }

    @Override
    public CompletableFuture<Result> perform(Command command) {
        try {
            byte[] request = writeRequest(command);
            return exchange(request, command)
                    .thenApply(answer -> Arrays.equals(request, answer)
                            ? new Result(true, "")
                            : new Result(false, refusal(request, answer)));
        } catch (IllegalArgumentException e) {
            return CompletableFuture.completedFuture(new Result(false, "not sent: " + e.getMessage()));
        }
    }

    @Override
    public CompletableFuture<Value> read(Command query) {
        try {
            Point point = point(query);
            boolean single = query.payload().equals(Payload.EMPTY);
            int most = Math.min(point.table().mostValues(), 65_536 - point.address());
            int count = single
                    ? 1
                    : number(query, 1, most, "a read of " + query.device() + " takes no query, or a count from");
            byte[] request = request(point.table().read, point.address(), count);
            return exchange(request, query).thenApply(answer -> {
                List<?> values = point.table().values(answer, count);
                return values.isEmpty()
                        ? Value.refused(refusal(request, answer))
                        : Value.of(single ? values.getFirst() : values);
            });
        } catch (IllegalArgumentException e) {
            return CompletableFuture.completedFuture(Value.refused("not sent: " + e.getMessage()));
        }
    }

    private CompletableFuture<byte[]> exchange(byte[] request, Command command) {
        long queuedNanos = System.nanoTime();
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        // Whichever comes first, the write or the deadline, rules out the other.
        AtomicBoolean decided = new AtomicBoolean();
        if (command.deadline() != null) {
            long millis = 1
                    + TimeUnit.MILLISECONDS.convert(
                            Duration.between(command.clock().instant(), command.deadline()));
            CompletableFuture<Void> due =
                    new CompletableFuture<Void>().completeOnTimeout(null, millis, TimeUnit.MILLISECONDS);
            var _ = due.thenRun(() -> {
                if (decided.compareAndSet(false, true)) {
                    answer.completeExceptionally(AttemptException.notSent("not sent: the line was not free in time"));
                }
            });
            var _ = answer.whenComplete((_, _) -> due.cancel(false));
        }
        inOrder.execute(() -> {
            try {
                if (!answer.isDone()) {
                    answer.complete(line.exchange(
                            request, () -> !command.late() && decided.compareAndSet(false, true), queuedNanos));
                }
            } catch (RuntimeException e) {
                answer.completeExceptionally(e);
            }
        });
        return answer;
    }

    private Point point(Command command) {
        Point point = devices.get(command.device());
        if (point == null) {
            throw new IllegalArgumentException(command.device() + " is not among the connector's devices on this host");
        }
        return point;
    }

    private byte[] writeRequest(Command command) {
        Point point = point(command);
        return switch (point.table()) {
            case COILS -> {
                if (!text(command).matches("true|false")) {
                    throw new IllegalArgumentException(command.device() + " is a coil, which takes true or false");
                }
                yield request(
                        FunctionCode.WRITE_SINGLE_COIL,
                        point.address(),
                        Boolean.parseBoolean(text(command)) ? COIL_ON : 0);
            }
            case REGISTERS ->
                request(
                        FunctionCode.WRITE_SINGLE_REGISTER,
                        point.address(),
                        number(command, 0, 65_535, command.device() + " is a register, which takes"));
            case DISCRETE_INPUTS, INPUT_REGISTERS ->
                throw new IllegalArgumentException(command.device() + " is an input, which can only be read");
        };
    }

    private static String text(Command command) {
        if (command.payload().is(byte[].class)) {
            throw new IllegalArgumentException(command.device() + " takes no raw bytes");
        }
        return new String(command.payload().bytes(), StandardCharsets.UTF_8).strip();
    }

    private static int number(Command command, int least, int most, String complaint) {
        int number = text(command).matches("[0-9]{1,5}") ? Integer.parseInt(text(command)) : -1;
        if (number < least || number > most) {
            throw new IllegalArgumentException(complaint + " " + least + " to " + most);
        }
        return number;
    }

    private static byte[] request(FunctionCode function, int address, int value) {
        return ByteBuffer.allocate(5)
                .put((byte) function.getCode())
                .putShort((short) address)
                .putShort((short) value)
                .array();
    }

    /** For an answer that is not the one expected. Only an exception to that very function is a refusal. */
    private static String refusal(byte[] request, byte[] answer) {
        if (answer.length != 2 || answer[0] != (byte) (request[0] | EXCEPTION_BIT)) {
            HexFormat hex = HexFormat.ofDelimiter(" ");
            throw AttemptException.uncertain(
                    "the answer " + hex.formatHex(answer) + " does not match the request " + hex.formatHex(request));
        }
        int code = Byte.toUnsignedInt(answer[1]);
        String exception = "Modbus exception " + code
                + ExceptionCode.from(code).map(known -> ", " + known).orElse("");
        if (PASSING.contains(code)) {
            throw AttemptException.turnedAway(exception);
        } else if (!REFUSALS.contains(code)) {
            throw AttemptException.uncertain(exception);
        }
        return exception;
    }
}
