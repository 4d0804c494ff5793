package dev.hopmail.cli.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceEventsTest {
    @Test
    void eachEventTakesEffectOnceThoughItsHostIsKilled(@TempDir Path home) throws Exception {
        Map<String, String> connectors = Map.of(
                "rtu.class", EventBuffer.class.getName(), "rtu.host", "host-1", "rtu.file", home + "/acknowledged");
        try (Yard yard = new Yard(home, connectors)) {
            String log = yard.cluster.process("host-1").log().toString();
            yard.awaitText(log, "hopmail devices assign host-1 relay");
            yard.admin("devices assign host-1 relay");
            yard.awaitText(log, "hopmail allow host-1 --create Sequence");
            assertThat(yard.text(log)).contains("Event -32768 of device:wrapped was not delivered");
            yard.admin("allow host-1 --create Sequence");
            for (int goal : List.of(100, 600)) {
                yard.await(log, () -> yard.count("f-relay") > goal);
                yard.cluster.process("host-1").kill();
                yard.cluster.process("host-1").start();
            }
            yard.awaitExactly(log, "f-relay", EventBuffer.EVENTS);
            yard.awaitText(log, "it has had that one");
            try (Stream<Path> kept = Files.find(home, 4, (file, _) -> file.endsWith("dead-letters.jsonl"))) {
                assertThat(kept.findAny().orElseThrow()).content().contains("device:wrapped", "-32768");
            }
        }
    }
}
