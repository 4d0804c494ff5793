package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs against pymodbus, and counts the writes that it performs. */
@Timeout(60)
class ModbusTcpTest {
    private static final String PYTHON = "/usr/bin/python3";

    private Process unit;
    private Connector connector;

    @BeforeAll
    static void needsPymodbus() throws Exception {
        assumeTrue(
                Files.isExecutable(Path.of(PYTHON))
                        && new ProcessBuilder(PYTHON, "-c", "import pymodbus.server.async_io")
                                        .start()
                                        .waitFor()
                                == 0,
                "needs Debian's python3-pymodbus and python3-serial-asyncio");
    }

    @BeforeEach
    void startUnit() throws Exception {
        Path script = Path.of(getClass().getResource("/modbus_unit.py").toURI());
        unit = new ProcessBuilder(PYTHON, script.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        connector = Connectors.open(Map.of(
                        "rtu.url",
                        "modbus://127.0.0.1:" + unit.inputReader(UTF_8).readLine(),
                        "rtu.timeout_ms",
                        "3000",
                        "rtu.coils.breaker",
                        "1",
                        "rtu.coils.silent",
                        "2",
                        "rtu.coils.cut-off",
                        "3",
                        "rtu.coils.failing",
                        "4",
                        "rtu.coils.unwired",
                        "500",
                        "rtu.registers.tap",
                        "1",
                        "rtu.discrete_inputs.fault",
                        "1",
                        "rtu.input_registers.volts",
                        "1"))
                .get("rtu");
    }

    @AfterEach
    void stopUnit() {
        unit.destroyForcibly();
    }

    @Test
    void writesCoilsAndRegistersOnceAndInOrder() throws Exception {
        List<CompletableFuture<Connector.Result>> results =
                List.of(perform("breaker", true), perform("tap", 65_535), perform("breaker", false));

        assertThat(results).allMatch(result -> result.join().confirmed());
        assertThat(connector.storesIds()).isFalse();
        assertThat(writes()).containsExactly("coil 1 1", "register 1 65535", "coil 1 0");
    }

    @ParameterizedTest
    @CsvSource({"silent, 2", "cut-off, 3", "failing, 4"})
    void aWriteWithoutAClearAnswerIsUnknownAndNeverRepeated(String device, int coil) throws Exception {
        assertThatThrownBy(perform(device, true)::join).isInstanceOf(CompletionException.class);
        assertThat(perform("breaker", true).join().confirmed()).isTrue();

        assertThat(writes()).containsExactly("coil " + coil + " 1", "coil 1 1");
    }

    @Test
    void refusalsNameTheirCauseAndWriteNothing() throws Exception {
        List<Connector.Result> results = List.of(
                perform("unwired", true).join(),
                perform("nameless", true).join(),
                perform("breaker", 1).join(),
                perform("tap", 65_536).join());
        List<String> causes = List.of("ILLEGAL_DATA_ADDRESS", "not among", "true or false", "0 to 65535");

        assertThat(results).noneMatch(Connector.Result::confirmed);
        IntStream.range(0, 4).forEach(i -> assertThat(results.get(i).detail()).contains(causes.get(i)));
        assertThat(writes()).isEmpty();
    }

    @Test
    void nothingIsSentToAUnitThatIsDown() throws Exception {
        unit.destroyForcibly().waitFor();

        AttemptException failure =
                WebhookTest.failure(connector, new Connector.Command("id", "keeper", 1, "breaker", Payload.of(true)));

        assertThat(failure.reach()).isEqualTo(AttemptException.Reach.NOT_SENT);
        assertThat(failure).hasMessageStartingWith("not sent: cannot connect");
    }

    @Test
    void aLateCommandIsNotWritten() throws IOException {
        Connector.Command late =
                new Connector.Command("id", "keeper", 1, "breaker", Payload.of(true), "host-1", Instant.EPOCH, null);

        assertThat(WebhookTest.failure(connector, late).reach()).isEqualTo(AttemptException.Reach.NOT_SENT);
        assertThat(writes()).isEmpty();
    }

    @Test
    void readsEachTableAndWritesNothing() throws IOException {
        perform("breaker", true).join();
        perform("tap", 40_000).join();

        assertThat(value("breaker", Payload.EMPTY).as(Boolean.class)).isTrue();
        assertThat(value("tap", Payload.EMPTY).as(Integer.class)).isEqualTo(40_000);
        assertThat(value("fault", 9).as(boolean[].class))
                .containsExactly(true, false, false, true, false, false, true, false, true);
        assertThat(value("volts", 2).as(int[].class)).containsExactly(11_000, 65_535);
        assertThat(read("unwired", Payload.EMPTY).refusal()).contains("ILLEGAL_DATA_ADDRESS");
        assertThat(read("volts", 126).refusal()).contains("1 to 125");
        assertThat(perform("volts", 1).join().detail()).contains("can only be read");
        assertThat(writes()).containsExactly("coil 1 1", "register 1 40000");
    }

    private Connector.Value read(String device, Object query) {
        return connector
                .read(new Connector.Command("id", "keeper", 1, device, Payload.of(query)))
                .join();
    }

    private Payload value(String device, Object query) {
        return Objects.requireNonNull(read(device, query).payload());
    }

    private CompletableFuture<Connector.Result> perform(String device, Object value) {
        return connector.perform(new Connector.Command("id", "keeper", 1, device, Payload.of(value)));
    }

    /** Stops the unit, and gives every write that it performed. */
    private List<String> writes() throws IOException {
        unit.getOutputStream().close();
        return unit.inputReader(UTF_8).readAllLines();
    }
}
