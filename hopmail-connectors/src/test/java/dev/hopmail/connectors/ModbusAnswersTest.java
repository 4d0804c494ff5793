package dev.hopmail.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plays a gateway byte by byte, to give answers that no sound server would. */
@Timeout(60)
class ModbusAnswersTest {
    private static final int REQUEST_BYTES = 12;

    private final ServerSocket gateway = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));

    ModbusAnswersTest() throws IOException {}

    @AfterEach
    void stopGateway() throws IOException {
        gateway.close();
    }

    @ParameterizedTest
    @CsvSource({
        "0001 0000 0006 07 05 000c ff00, confirmed",
        "0001 0000 0003 07 85 02, refused",
        "0001 0000 0006 07 05 000d ff00, unknown",
        "0001 0000 0006 07 05 000c 0000, unknown",
        "0001 0000 0006 08 05 000c ff00, unknown",
        "0001 0000 0006 07 06 000c ff00, unknown",
        "0002 0000 0006 07 05 000c ff00, unknown",
        "0001 0001 0006 07 05 000c ff00, unknown",
        "0001 0000 0007 07 05 000c ff00 00, unknown",
        "0001 0000 0003 08 85 02, unknown",
        "0001 0000 0003 07 86 02, unknown"
    })
    void onlyTheWritesOwnAnswerIsBelieved(String answer, String expected) throws IOException {
        CompletableFuture<Connector.Result> result = close(7);
        try (Socket connection = gateway.accept()) {
            ByteBuffer request = ByteBuffer.wrap(connection.getInputStream().readNBytes(REQUEST_BYTES));
            assertThat(request.array())
                    .asHexString()
                    .endsWith("000000060705000CFF00")
                    .hasSize(24);
            // In the table, 0001 stands for the request's transaction.
            ByteBuffer bytes = ByteBuffer.wrap(HexFormat.of().parseHex(answer.replace(" ", "")));
            bytes.putShort(0, (short) (bytes.getShort(0) - 1 + request.getShort(0)));
            connection.getOutputStream().write(bytes.array());
            connection.shutdownOutput();

            assertThat(result.handle((said, _) -> said == null ? "unknown" : said.confirmed() ? "confirmed" : "refused")
                            .join())
                    .isEqualTo(expected);
        }
    }

    @Test
    void onlyAnExceptionThatRulesOutTheWriteSaysThatItDidNotAct() throws IOException {
        List<Integer> notActed = new ArrayList<>();
        for (int code = 0; code < 256; code++) {
            CompletableFuture<Connector.Result> result = close(7);
            try (Socket connection = gateway.accept()) {
                byte[] request = connection.getInputStream().readNBytes(REQUEST_BYTES);
                connection
                        .getOutputStream()
                        .write(new byte[] {request[0], request[1], 0, 0, 0, 3, 7, (byte) 0x85, (byte) code});
                if (result.handle((said, failure) -> said != null
                                ? !said.confirmed()
                                : ((AttemptException) failure.getCause()).reach() != AttemptException.Reach.UNCERTAIN)
                        .join()) {
                    notActed.add(code);
                }
            }
        }

        assertThat(notActed).containsExactly(1, 2, 3, 6, 10);
    }

    @ParameterizedTest
    @CsvSource({"twins", "rtu_7"})
    void anyNameThatTheMachineResolvesIsReached(String name) throws IOException {
        CompletableFuture<Connector.Result> result = Connectors.open(
                        Map.of("rtu.url", "modbus://" + name + ":" + gateway.getLocalPort(), "rtu.coils.breaker", "12"))
                .get("rtu")
                .perform(command(true));
        try (Socket connection = gateway.accept()) {
            connection.getOutputStream().write(connection.getInputStream().readNBytes(REQUEST_BYTES));

            assertThat(result.join().confirmed()).isTrue();
        }
    }

    @Test
    void unitsBehindOneAddressTakeTurns() throws IOException {
        CompletableFuture<Connector.Result> first = close(1);
        CompletableFuture<Connector.Result> second;
        try (Socket connection = gateway.accept()) {
            second = close(2);
            gateway.setSoTimeout(300);
            Assertions.assertThatThrownBy(gateway::accept).isInstanceOf(SocketTimeoutException.class);
            gateway.setSoTimeout(0);
            echo(connection);
        }
        try (Socket connection = gateway.accept()) {
            echo(connection);
        }

        assertThat(first.join().confirmed()).isTrue();
        assertThat(second.join().confirmed()).isTrue();
    }

    /** Plays a gateway whose units from 2 on are dead, and gives how many of them it was asked for before unit 1. */
    private int deadUnitsAhead(List<Connector> dead, Connector sound) throws IOException, InterruptedException {
        List<CompletableFuture<Connector.Result>> attempts = new ArrayList<>();
        dead.forEach(unit -> attempts.add(unit.perform(command(true))));
        int ahead = -1;
        for (int turn = 0; turn <= dead.size(); turn++) {
            try (Socket connection = gateway.accept()) {
                if (turn == 0) {
                    Thread.sleep(300);
                    attempts.add(sound.perform(command(true)));
                }
                byte[] request = connection.getInputStream().readNBytes(REQUEST_BYTES);
                if (request[6] == 1) {
                    ahead = turn;
                    connection.getOutputStream().write(request);
                } else {
                    connection.getInputStream().readAllBytes();
                }
            } catch (SocketException _) {
                // A dead unit's request has been given up.
            }
        }
        assertThat(attempts.getLast().join().confirmed()).isTrue();
        attempts.forEach(attempt -> attempt.exceptionally(_ -> null).join());
        return ahead;
    }

    @Test
    void deadUnitsKeepNoNeighbourFromItsTurnAndThenLetItPass() throws IOException, InterruptedException {
        gateway.setSoTimeout(20_000);
        List<Connector> dead =
                IntStream.range(2, 8).mapToObj(unit -> open(unit, 1_000)).toList();
        Connector sound = open(1, 30_000);

        assertThat(deadUnitsAhead(dead, sound)).isPositive();
        assertThat(deadUnitsAhead(dead, sound)).isLessThan(dead.size() / 2);
    }

    @Test
    void aLateAnswerToAnEarlierRequestIsPassedOver() throws IOException {
        CompletableFuture<Connector.Result> first = close(7);
        byte[] lateEcho;
        try (Socket connection = gateway.accept()) {
            lateEcho = connection.getInputStream().readNBytes(REQUEST_BYTES);
        }
        Assertions.assertThatThrownBy(first::join).hasMessageContaining("no answer");

        CompletableFuture<Connector.Result> second = close(7);
        try (Socket connection = gateway.accept()) {
            byte[] request = connection.getInputStream().readNBytes(REQUEST_BYTES);
            connection
                    .getOutputStream()
                    .write(ByteBuffer.allocate(21)
                            .put(lateEcho)
                            .put(request, 0, 2)
                            .put(HexFormat.of().parseHex("00000003078502"))
                            .array());

            assertThat(second.join().confirmed()).isFalse();
        }
    }

    @Test
    void aRequestThatIsGivenUpIsAborted() throws IOException {
        CompletableFuture<Connector.Result> result = open(7, 2_000).perform(command(true));
        try (Socket connection = gateway.accept()) {
            Assertions.assertThatThrownBy(result::join).hasMessageContaining("within 2000 ms");

            Assertions.assertThatThrownBy(connection.getInputStream()::readAllBytes)
                    .hasMessage("Connection reset");
        }
    }

    @Test
    void aCommandThatWaitsForTheLineEndsAtItsDeadline() throws IOException {
        Connector connector = open(7, 600_000);
        CompletableFuture<Connector.Result> first = connector.perform(command(true));
        try (Socket connection = gateway.accept()) {
            var urgent = new Connector.Command(
                    "id",
                    "keeper",
                    1,
                    "breaker",
                    Payload.of(false),
                    "host-1",
                    Instant.now().plusMillis(100),
                    null);

            Assertions.assertThatThrownBy(connector.perform(urgent)::get).hasMessageContaining("not sent");
            echo(connection);
        }
        assertThat(first.join().confirmed()).isTrue();
    }

    @Test
    void rawBytesAreNeverReadAsDigits() {
        Connector connector = open(7, 300);
        Connector.Command digits = new Connector.Command("id", "keeper", 1, "tap", Payload.of(new byte[] {'1', '2'}));

        assertThat(connector.perform(digits).join().detail()).contains("raw bytes");
        assertThat(connector.read(digits).join().refusal()).contains("raw bytes");
    }

    private static void echo(Socket connection) throws IOException {
        connection.getOutputStream().write(connection.getInputStream().readNBytes(REQUEST_BYTES));
    }

    private CompletableFuture<Connector.Result> close(int unit) {
        return open(unit, 30_000).perform(command(true));
    }

    private static Connector.Command command(Object value) {
        return new Connector.Command("id", "keeper", 1, "breaker", Payload.of(value));
    }

    private Connector open(int unit, int timeoutMillis) {
        return Connectors.open(Map.of(
                        "rtu.url",
                        "modbus://127.0.0.1:" + gateway.getLocalPort(),
                        "rtu.unit",
                        Integer.toString(unit),
                        "rtu.timeout_ms",
                        Integer.toString(timeoutMillis),
                        "rtu.coils.breaker",
                        "12",
                        "rtu.registers.tap",
                        "3"))
                .get("rtu");
    }
}
