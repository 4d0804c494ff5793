package dev.hopmail.cli.http;

import static dev.hopmail.cli.http.Grid.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetryTest {
    @Test
    void mailFromPythonTakesEffectOnceWhileAHostAndAServerDie(@TempDir Path home) throws Exception {
        try (Grid grid = new Grid(home, Map.of())) {
            grid.deployMeter();
            String report = grid.run(
                    home,
                    "python3",
                    Path.of(RetryTest.class.getResource("exactly_once.py").toURI())
                            .toString(),
                    grid.folder.credentials("admin").toString(),
                    String.join(",", grid.gateways()),
                    "host-0,host-1,host-2,host-3,host-4,host-5",
                    grid.cluster.process("server-2").pid() + ","
                            + grid.cluster.process("host-3").pid());
            System.out.print(report);
            assertThat(report).contains("1200 messages applied once and in order");
            await(() -> grid.admin.get("/v1/status"), seen -> seen.at("/alerts").matches(".*server-2.*host-3.*"));

            // Without a majority, the gateway must admit that it cannot know.
            String lane = grid.admin.lane("meter");
            grid.cluster.process("server-1").kill();
            Caller.Answer stalled = grid.admin
                    .call("PUT", lane + "/1", "{'kind':'Note','value':1}")
                    .expect(504);
            assertThat(stalled.at("/outcome")).isEqualTo("unknown");
            assertThat(stalled.at("/retry")).isEqualTo("true");
            assertThat(grid.admin.get("/readyz").expect(503, "not-ready").at("/detail"))
                    .contains("depot");
            grid.admin.call("HEAD", "/readyz", "").expect(503);
            assertThat(grid.admin.get("/metrics").text().lines())
                    .filteredOn(line -> line.startsWith("hopmail_group_served"))
                    .hasSameSizeAs(grid.folder.map().groups())
                    .allMatch(line -> line.endsWith(" 0.0"));
            assertThat(grid.admin.get("/v1/events").text()).contains("leader-");
            grid.admin.get("/healthz").expect(200);
            assertThat(grid.admin.get("/v1/status").json().findValuesAsString("health"))
                    .containsOnly("stalled");
        }
    }
}
