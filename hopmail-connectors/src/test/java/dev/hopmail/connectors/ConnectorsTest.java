package dev.hopmail.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.hopmail.api.Connector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class ConnectorsTest {
    public record Own(Map<String, String> settings) implements Connector {
        @Override
        public boolean storesIds() {
            return false;
        }

        @Override
        public CompletableFuture<Result> perform(Command command) {
            return CompletableFuture.completedFuture(new Result(true, ""));
        }
    }

    @Test
    void aUsersOwnConnectorGetsItsOtherSettings() {
        assertThat(Connectors.open(Map.of("dnp3.class", Own.class.getName(), " dnp3.outstation ", " 12 ")))
                .isEqualTo(Map.of("dnp3", new Own(Map.of("outstation", "12"))));
    }

    @Test
    void whatIsUnsafeIsTakenWithItsOption(@TempDir Path folder) throws IOException {
        String token = Files.writeString(folder.resolve("token"), "secret").toString();

        assertThat(Connectors.open(Map.of(
                        "a.url",
                        "modbus://127.0.0.1",
                        "a.coils.x",
                        "1",
                        "a.unit",
                        "0",
                        "a.allow_broadcast",
                        "true",
                        "b.url",
                        "http://gateway.invalid",
                        "b.token_file",
                        token,
                        "b.allow_cleartext",
                        "true",
                        "c.url",
                        "http://[::1]:8080",
                        "c.token_file",
                        token)))
                .containsOnlyKeys("a", "b", "c");
    }

    @Test
    void aSettingThatIsGivenTwiceIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(
                        () -> Connectors.open(Map.of("a.url", "http://127.0.0.1/1", "a.url ", "http://127.0.0.1/2")))
                .withMessageContaining("given twice");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            url=http://127.0.0.1                                   | NAME.SETTING
            a.stores_ids=true                                      | connector a: url is missing
            a.url=ftp://127.0.0.1                                  | http://, https://, modbus://, iec104:// or iec104s://
            a.url=http://gateway:99999                             | has the port 99999
            a.url=modbus://10.0.0.300                              | neither a machine's name nor an address
            a.url=modbus://rtu:five                                | bad address or port
            a.url=http://me:secret@gate_way                        | must not hold a password
            a.url=gateway/breakers                                 | needs a scheme and an address
            a.url=http://127.0.0.1 a.store_ids=true                | store_ids is not one of its settings: allow_cleartext, class, devices, keep_alive_ms, read_url, shared, stores_ids
            a.url=http://127.0.0.1 a.stores_ids=yes                | true or false
            a.url=http://127.0.0.1 a.timeout_ms=5s                 | timeout_ms must be a whole number
            a.url=modbus://127.0.0.1                               | at least one device
            a.url=modbus://127.0.0.1 a.coils.x=70000               | coils.x must be a whole number from 0 to 65535
            a.url=modbus://127.0.0.1 a.coils.x=1 a.coils.y=1       | each address one name
            a.url=modbus://127.0.0.1 a.coils.x=1 a.stores_ids=true | stores_ids is not one of its settings
            a.url=modbus://127.0.0.1/3 a.coils.x=1                 | name the unit
            a.url=modbus://127.0.0.1?unit=3 a.coils.x=1            | name the unit
            a.url=modbus://127.0.0.1 a.coils.x=1 a.unit=0          | allow_broadcast = true
            a.url=http://gateway.invalid a.token_file=t            | allow_cleartext = true
            a.url=https://gateway.invalid a.read_url=http://gateway.invalid a.token_file=t | allow_cleartext = true
            a.url=http://127.0.0.1/breaker#7                       | write it as %23
            a.url=http://127.0.0.1 a.shared=true a.devices=x       | devices cannot be given with shared
            a.class=dev.hopmail.connectors.ConnectorsTest$Own a.stores_ids=true | stores_ids is not obeyed
            a.class=com.example.Dnp3                               | not on the host's class path
            a.class=java.lang.String                               | must be a public Connector
            """)
    void namesWhatIsWrong(String flags, String cause) {
        Map<String, String> settings = Arrays.stream(flags.split(" ", -1))
                .map(flag -> flag.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> Connectors.open(settings))
                .withMessageContaining(cause);
    }
}
