package dev.hopmail.examples.feeder;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A Modbus TCP unit on this machine, for trying the example. Coils 0 to 4 are the switches, and inputs 0 to 4 their fault
 * indicators. A switch's name on standard input repairs the feeder, and then starts a fault beyond that switch.
 */
public final class SimulatedFeeder {
    private static final List<String> SWITCHES = List.of("breaker", "s1", "s2", "s3", "tie");
    private static final Duration TRAVEL = Duration.ofMillis(300);
    private static final int REQUEST_BYTES = 12;
    private static final byte READ_INPUTS = 2;
    private static final byte WRITE_COIL = 5;
    private static final byte ILLEGAL_ADDRESS = 2;

    private final boolean[] inputs = new boolean[SWITCHES.size()];

    private SimulatedFeeder() {}

    /** Its one argument is the port, or 0 for any. */
    public static void main(String[] arguments) throws IOException {
        int port = arguments.length == 0 ? 5020 : Integer.parseInt(arguments[0]);
        SimulatedFeeder feeder = new SimulatedFeeder();
        try (ServerSocket listener = new ServerSocket(port, 50, InetAddress.ofLiteral("127.0.0.1"))) {
            System.out.println("Ready. The unit is on port " + listener.getLocalPort() + ".");
            Thread.startVirtualThread(() ->
                    Stream.generate(IO::readln).takeWhile(Objects::nonNull).forEach(feeder::faultBeyond));
            while (true) {
                Socket connection = listener.accept();
                Thread.startVirtualThread(() -> feeder.serve(connection));
            }
        }
    }

    private synchronized void faultBeyond(String name) {
        int last = SWITCHES.indexOf(name.strip());
        if (last < 0 || last == SWITCHES.size() - 1) {
            System.out.println("Type breaker, s1, s2 or s3 for a fault beyond that switch.");
            return;
        }
        Arrays.fill(inputs, false);
        Arrays.fill(inputs, 0, last + 1, true);
        System.out.println("A fault between " + SWITCHES.get(last) + " and " + SWITCHES.get(last + 1)
                + " has locked the breaker out.");
    }

    private synchronized boolean sawFault(int address) {
        return inputs[address];
    }

    private void serve(Socket connection) {
        try (connection) {
            byte[] request = new byte[REQUEST_BYTES];
            while (connection.getInputStream().readNBytes(request, 0, REQUEST_BYTES) == REQUEST_BYTES) {
                byte[] answer = answer(ByteBuffer.wrap(request, 7, 5).slice());
                connection
                        .getOutputStream()
                        .write(ByteBuffer.allocate(7 + answer.length)
                                .put(request, 0, 4)
                                .putShort((short) (answer.length + 1))
                                .put(request[6])
                                .put(answer)
                                .array());
            }
        } catch (IOException | InterruptedException _) {
            // A host that gives an attempt up resets its connection.
        }
    }

    private byte[] answer(ByteBuffer request) throws InterruptedException {
        byte function = request.get(0);
        int address = Short.toUnsignedInt(request.getShort(1));
        short value = request.getShort(3);
        if (function == READ_INPUTS && address < inputs.length && value == 1) {
            return new byte[] {function, 1, (byte) (sawFault(address) ? 1 : 0)};
        } else if (function == WRITE_COIL && address < SWITCHES.size()) {
            System.out.println(SWITCHES.get(address) + (value == 0 ? " opens" : " closes"));
            Thread.sleep(TRAVEL);
            return ByteBuffer.allocate(5).put(request).array();
        }
        return new byte[] {(byte) (function | 0x80), ILLEGAL_ADDRESS};
    }
}
