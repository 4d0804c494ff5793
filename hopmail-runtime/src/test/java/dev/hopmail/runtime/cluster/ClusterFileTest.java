package dev.hopmail.runtime.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
    private static final String MACHINES = """
            cluster = "grid"
            replace_after = "5m"

            [connectors.breakers]
            url = "https://gateway.example/operate?a=\\"b\\""
            stores_ids = true

            [[machine]]
            name = "a"
            address = " 10.0.0.1 "
            region = "Québec"

            [[machine]]
            name = "b"
            address = "fd00::2"
            region = "east"

            [[machine]]
            name = "c"
            region = "west"

            [[machine]]
            name = "edge"
            region = "Québec"
            hosts = 5
            """;

    @TempDir
    Path folder;

    private ClusterFile plan(String text) throws IOException {
        return MachinesFile.plan(Files.writeString(folder.resolve("machines.toml"), text), List.of("Probe"));
    }

    @Test
    void readsAFileAsWindowsSavesItAndWritesBackTheSameCluster() throws IOException {
        ClusterFile planned = plan("\uFEFF" + MACHINES.replace("\n", "  \r\n"));

        assertThat(planned.map().seeds()).containsExactly("10.0.0.1:7400", "[fd00::2]:7400", "c:7400");
        assertThat(planned.map().hosts())
                .hasSize(5)
                .allMatch(host -> host.region().equals("Québec"));
        assertThat(planned.map().replaceAfterSeconds()).isEqualTo(300);
        assertThat(planned.connectors()).containsEntry("breakers.stores_ids", "true");
        assertThat(ClusterFile.read(Files.writeString(folder.resolve("cluster.toml"), planned.toToml())))
                .isEqualTo(planned);
    }

    @Test
    void eachMistakeGetsItsLineAndCause() {
        assertThatThrownBy(() -> plan(MACHINES.replace("hosts = 5", "host = 5")))
                .hasMessageContaining("machines.toml:25: unknown key host");
        assertThatThrownBy(() -> plan(MACHINES.replace("hosts = 5", "hosts = \"5\"")))
                .hasMessageContaining(":25: hosts must be a whole number");
        assertThatThrownBy(() -> plan(MACHINES.replace("region = \"west\"", "")))
                .hasMessageContaining(":18: this table needs a value for region");
        assertThatThrownBy(() -> plan(MACHINES.replace("name = \"c\"", "name = \"a\"")))
                .hasMessageContaining(":19: the machine a is listed twice");
        assertThatThrownBy(() -> plan(MACHINES.replace("10.0.0.1", "10.0.0.1:80")))
                .hasMessageContaining(":10: address must be");
        assertThatThrownBy(() -> plan(MACHINES.replace("\"5m\"", "\"soon\"")))
                .hasMessageContaining(":2: \"soon\" is not a time");
        assertThatThrownBy(() -> plan(MACHINES.replace("\"east\"", "east"))).hasMessageContaining("machines.toml:16:");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            "east"     | east        | :16: a value other than a whole number, true or false needs quotes
            "east"     | \u201ceast\u201d | :16: replace the character U+201C (LEFT DOUBLE QUOTATION MARK)
            "east"     | "east       | :16: the closing quote is missing
            "east"     | "C:\\Users"  | :16: text with backslashes needs single quotes
            hosts = 5  | hosts\u00a0= 5 | :25: replace the character U+00A0 (NO-BREAK SPACE)
            hosts = 5  | hosts: 5    | :25: write = between
            hosts = 5  | hosts =     | :25: the value is missing
            hosts = 5  | hosts = "5" | :25: hosts must be a whole number, without quotes
            hosts = 5  | spares = 1  | A setting of the whole cluster goes above
            [[machine]] | [machine]  | takes double brackets
            10.0.0.1   | 10.0.0.311  | :10: 10.0.0.311 is not an address
            10.0.0.1   | 0.0.0.0     | :10: 0.0.0.0 is not an address
            """)
    void aSlipOfTheHandIsNamed(String right, String wrong, String cause) {
        assertThatThrownBy(() -> plan(MACHINES.replace(right, wrong))).hasMessageContaining(cause);
    }

    @Test
    void namesAFileThatIsNotUtf8() throws IOException {
        Path file = Files.writeString(folder.resolve("machines.toml"), MACHINES, StandardCharsets.ISO_8859_1);

        assertThatThrownBy(() -> MachinesFile.plan(file, List.of())).hasMessageContaining("save it as UTF-8");
    }

    @Test
    void aMachinesKitHasOnlyItsOwnKeys() throws IOException {
        ClusterFile file = plan(MACHINES);
        ClusterFolder operator = ClusterFolder.create(folder.resolve("operator"), file.map(), file.connectors());
        ClusterFolder edge = ClusterFolder.open(folder.resolve("edge"));

        Kit.pack(operator, file, List.of("host-0")).unpack(edge);
        Kit.pack(operator, file, List.of("host-3")).unpack(edge);

        assertThat(edge.credentialNames()).containsExactly("host-0", "host-3");
        assertThat(edge.hasAuthority()).isFalse();
        assertThat(edge.map().hosts()).extracting(ClusterMap.Host::name).containsExactly("host-0", "host-3");
        assertThat(edge.read().connectors()).isEqualTo(file.connectors());
    }
}
