package dev.hopmail.examples.feeder;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A Modbus TCP unit on this machine, for trying the example. Its feeder has a fault between s1 and s2, and its breaker
 * has locked out. Coils 0 to 4 are the switches, inputs 0 to 4 their fault indicators, and input 5 is the lockout.
 */
public final class SimulatedFeeder {
    private static final List<String> SWITCHES = List.of("breaker", "s1", "s2", "s3", "tie");
    private static final int LOCKOUT = 5;
    private static final int REQUEST_BYTES = 12;
    private static final byte READ_INPUTS = 2;
    private static final byte WRITE_COIL = 5;
    private static final byte ILLEGAL_ADDRESS = 2;

    private final boolean[] inputs = {true, true, false, false, false, true};

    private SimulatedFeeder() {}

    /** Its one argument is the port. */
    public static void main(String[] arguments) throws IOException {
        int port = arguments.length == 0 ? 5020 : Integer.parseInt(arguments[0]);
        SimulatedFeeder feeder = new SimulatedFeeder();
        try (ServerSocket listener = new ServerSocket(port, 50, InetAddress.ofLiteral("127.0.0.1"))) {
            System.out.println("Ready. A fault between s1 and s2 has locked the breaker out.");
            while (true) {
                Socket connection = listener.accept();
                Thread.startVirtualThread(() -> feeder.serve(connection));
            }
        }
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
        } catch (IOException _) {
            // A host that gives an attempt up resets its connection.
        }
    }

    private synchronized byte[] answer(ByteBuffer request) {
        byte function = request.get(0);
        int address = Short.toUnsignedInt(request.getShort(1));
        short value = request.getShort(3);
        if (function == READ_INPUTS && address < inputs.length && value == 1) {
            return new byte[] {function, 1, (byte) (inputs[address] ? 1 : 0)};
        } else if (function == WRITE_COIL && address < SWITCHES.size()) {
            System.out.println(SWITCHES.get(address) + (value == 0 ? " opens" : " closes"));
            inputs[LOCKOUT] &= address != 0 || value == 0;
            return ByteBuffer.allocate(5).put(request).array();
        }
        return new byte[] {(byte) (function | 0x80), ILLEGAL_ADDRESS};
    }
}
