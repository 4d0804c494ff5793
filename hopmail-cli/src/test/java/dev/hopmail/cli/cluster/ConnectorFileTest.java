package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hopmail.connectors.Connectors;
import dev.hopmail.connectors.SettingException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ConnectorFileTest {
    private static final String FILE = """
            \uFEFF[connectors.other]
            t1 = 5
            [connectors.rtu]
            t1 = 5
            points.s10 = { status = 3 }
            points.s1 = { status = 1 }
            "points.s2.status" = 2
            [connectors.rtu.points.s3]
            # status = 4
            status = 4
            """.replace("\n", "\r\n");

    @ParameterizedTest
    @CsvSource({"t1, 4", "points.s1.status, 6", "points.s2.status, 7", "points.s3.status, 10", "t3, 3"})
    void aWrongSettingIsFoundAtItsLine(String key, int line, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("cluster.toml"), FILE);
        Map<String, String> settings = new HashMap<>(
                Map.of("rtu.url", "iec104://rtu", "rtu.host", "h", "rtu.station", "s", "rtu.points.s10.status", "3"));
        settings.put("rtu." + key, "wrong");

        SettingException wrong = catchThrowableOfType(SettingException.class, () -> Connectors.open(settings));

        assertThat(ConnectorFile.locate(wrong, file))
                .hasMessageStartingWith(file + ":" + line + ": connector rtu: " + key);
    }
}
