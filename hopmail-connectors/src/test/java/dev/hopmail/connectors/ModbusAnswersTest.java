package dev.hopmail.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
            assertThat(connection.getInputStream().readNBytes(REQUEST_BYTES))
                    .asHexString()
                    .isEqualTo("0001000000060705000CFF00");
            connection.getOutputStream().write(HexFormat.of().parseHex(answer.replace(" ", "")));

            assertThat(result.handle((said, _) -> said == null ? "unknown" : said.confirmed() ? "confirmed" : "refused")
                            .join())
                    .isEqualTo(expected);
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

    private static void echo(Socket connection) throws IOException {
        connection.getOutputStream().write(connection.getInputStream().readNBytes(REQUEST_BYTES));
    }

    private CompletableFuture<Connector.Result> close(int unit) {
        return Connectors.open(Map.of(
                        "rtu.url",
                        "modbus://127.0.0.1:" + gateway.getLocalPort(),
                        "rtu.unit",
                        Integer.toString(unit),
                        "rtu.timeout_ms",
                        "30000",
                        "rtu.coils.breaker",
                        "12"))
                .get("rtu")
                .perform(new Connector.Command("id", "keeper", 1, "breaker", Payload.of(true)));
    }
}
