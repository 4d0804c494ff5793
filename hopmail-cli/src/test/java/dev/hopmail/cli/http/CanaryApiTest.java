package dev.hopmail.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.cli.agent.Cli;
import dev.hopmail.cli.agent.Scribe;
import dev.hopmail.cli.project.Release1;
import dev.hopmail.cli.project.Release2;
import dev.hopmail.runtime.bundle.Jars;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class CanaryApiTest {
    @Test
    void aCanaryIsStartedShownWithdrawnAndPromoted(@TempDir Path home) throws Exception {
        try (Grid grid = new Grid(home, Map.of())) {
            Caller admin = grid.admin;
            byte[] next = Jars.ofClasses(Release2.class);
            assertThat(admin.deploy("/v1/canaries?shares=10", next).expect(409).at("/detail"))
                    .contains("needs an active version");
            admin.deploy("/v1/bundles", Jars.ofClasses(Release1.class)).expect(200);
            for (String query : List.of("", "?shares=50,10", "?shares=0", "?shares=ten", "?shares=5&turns=0")) {
                admin.deploy("/v1/canaries" + query, next).expect(400);
            }
            assertThat(admin.deploy("/v1/canaries?shares=10", Jars.ofClasses(Scribe.class))
                            .expect(409)
                            .at("/detail"))
                    .contains("the same types");

            String first = admin.deploy("/v1/canaries?shares=10,50&maxPaused=0", next)
                    .expect(200)
                    .at("/id");
            assertThat(admin.deploy("/v1/canaries?shares=10,50", next)
                            .expect(200)
                            .at("/id"))
                    .isEqualTo(first);
            assertThat(admin.get("/v1/bundles").at("/canary/state")).isEqualTo("running");
            Cli.until(() -> admin.get("/v1/status").json().at("/canary/share").asInt(0) == 10);
            admin.deploy("/v1/bundles", next).expect(409, "conflict");
            assertThat(admin.order("/v1/canaries/" + first + "/withdraw", "")
                            .expect(200)
                            .at("/state"))
                    .isEqualTo("withdrawn");
            admin.order("/v1/canaries/" + first + "/promote", "").expect(409, "conflict");
            assertThat(admin.get("/v1/bundles").at("/active")).isEqualTo("1");

            String second =
                    admin.deploy("/v1/canaries?shares=1", next).expect(200).at("/id");
            admin.order("/v1/canaries/" + second + "/promote", "").expect(200);
            assertThat(admin.get("/v1/bundles").at("/active")).isEqualTo("2");
        }
    }
}
