package dev.hopmail.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongKeysTest {
    @ParameterizedTest
    @ValueSource(strings = {"server", "host"})
    void theKeysOfPastMessagesAreNotKept(String reader) throws IOException, InterruptedException {
        String java = ProcessHandle.current().info().command().orElseThrow();
        Process small = new ProcessBuilder(
                        java, "-Xmx64m", "-cp", System.getProperty("java.class.path"), Reading.class.getName(), reader)
                .redirectErrorStream(true)
                .start();

        String output = new String(small.getInputStream().readAllBytes(), UTF_8);

        assertThat(small.waitFor()).as(output).isZero();
    }

    static final class Reading {
        private Reading() {}

        public static void main(String[] args) {
            for (int i = 0; i < 2_000; i++) {
                byte[] json = ("{\"" + i + "k".repeat(49_000) + "\":1}").getBytes(UTF_8);
                var _ = args[0].equals("server")
                        ? CanonicalJson.orAsItIs(json)
                        : new Payload("Json", json).as(Map.class);
            }
        }
    }
}
