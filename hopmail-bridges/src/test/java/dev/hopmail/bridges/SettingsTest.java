package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each setting is obeyed or refused. */
class SettingsTest {
    private static Map<String, Object> kafka(String lines, boolean allowsCleartext) {
        Map<String, String> properties = Arrays.stream(lines.split(" "))
                .map(line -> line.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        return new KafkaBridge.Settings(
                        "kafka:9092", List.of("alarms"), "feeders", properties, null, false, allowsCleartext)
                .config("kafka:9092", 1);
    }

    @ParameterizedTest
    @CsvSource({
        "group.id=audit, group.id",
        "bootstrap.servers=other:9092, bootstrap.servers",
        "auto.offset.reset=latest, auto.offset.reset",
        "enable.auto.commit=true, enable.auto.commit",
        "value.deserializer=org.example.Avro, value.deserializer",
        "security.protocl=SSL, does not know",
        "ssl.truststore.location=ca.jks, no effect",
        "security.protocol=SSL sasl.mechanism=PLAIN, no effect",
        "security.protocol=SASL_PLAINTEXT sasl.mechanism=PLAIN, --allow-cleartext",
        "security.protocol=sasl_plaintext sasl.mechanism=OAUTHBEARER, --allow-cleartext",
        "security.protocol=SASL_SSL sasl.oauthbearer.token.endpoint.url=http://login, --allow-cleartext"
    })
    void aKafkaSettingThatWouldBeDroppedOrLeakIsRefused(String lines, String reason) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> kafka(lines, false))
                .withMessageContaining(reason);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "group.id=feeders",
                "isolation.level=read_uncommitted",
                "sasl.mechanism=PLAIN security.protocol=SASL_SSL ssl.truststore.location=ca.jks",
                "sasl.mechanism=SCRAM-SHA-512 security.protocol=SASL_PLAINTEXT",
                "audit.file=x interceptor.classes=org.example.Audit"
            })
    void othersReachTheConsumer(String lines) {
        String[] first = lines.split("[= ]", -1);
        assertThat(kafka(lines, false)).containsEntry(first[0], first[1]);
    }

    @Test
    void aPasswordLeavesTheMachineInClearOnlyIfThatIsAllowed() throws IOException {
        var careful = new MqttBroker.Login("scada", "secret", null, null, null, false);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new MqttBroker("tcp://broker", "id", careful))
                .withMessageContaining("--allow-cleartext");
        for (String url : List.of("ssl://broker", "tcp://localhost", "tcp://127.0.0.1", "tcp://[::1]")) {
            assertThat(new MqttBroker(url, "id", careful)).hasToString(url);
        }
        var allowed = new MqttBroker.Login("scada", "secret", null, null, null, true);
        assertThat(new MqttBroker("tcp://broker", "id", allowed).hostAndPort()).isEqualTo("broker:1883");
        assertThat(kafka("security.protocol=SASL_PLAINTEXT sasl.mechanism=PLAIN", true))
                .containsEntry("sasl.mechanism", "PLAIN");
    }

    @Test
    void anMqttSettingThatWouldBeDroppedIsRefused() {
        assertThatThrownBy(() -> new MqttBroker.Login(null, "secret", null, null, null, true))
                .hasMessageContaining("--user");
        assertThatThrownBy(() -> new MqttBroker.Login(null, null, Path.of("ca.pem"), null, "secret", true))
                .hasMessageContaining("--key-store");
        var none = new MqttBroker.Login(null, null, null, null, null, false);
        for (String url : List.of("tcp://broker/mqtt", "tcp://broker?tls=true", "tcp://broker#alarms")) {
            assertThatThrownBy(() -> new MqttBroker(url, "id", none)).hasMessageContaining("must look like");
        }
        assertThatThrownBy(() -> new MqttBridge.Settings(List.of("t"), "{topic}", "{seq}", "boot", null, null))
                .hasMessageContaining("--boot");
    }

    @Test
    void anOwnerRefusesAnothersProgressUnlessItIsToldThatVeryId() throws IOException {
        Owner first = new Owner("live", "feeders", "Süd 1", null);
        assertThatThrownBy(() -> new Owner("live", "feeders", "scada-2", null).require(first.id(), "it", "--group"))
                .hasMessageContaining("--source-prefix Süd 1,");
        Owner heir = new Owner("live", "audit", "Süd 1", first.id());
        heir.require(first.id(), "it", "--group");
        assertThatThrownBy(() -> first.require(heir.id(), "it", "--group"))
                .hasMessageContaining("other templates")
                .hasMessageEndingWith("--take-over " + heir.id());
        assertThatThrownBy(() -> heir.require("trial.audit.scada", "it", "--group"))
                .hasMessageContaining("another cluster");
    }
}
