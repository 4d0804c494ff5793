package dev.hopmail.cli.project;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.cli.project.Terminal.Step;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/quickstart.md as they are written. */
class QuickstartTest {
    @TempDir
    private Path home;

    @Test
    @Timeout(600)
    void theTutorialWorksAsWritten() throws Exception {
        String page = Files.readString(Path.of("..", "docs", "quickstart.md"));
        List<Step> steps = Terminal.steps(page);
        assertThat(steps.getFirst().command()).isEqualTo("hopmail up");
        Terminal terminal = new Terminal(home);

        Process up = terminal.start("exec hopmail up --port 0");
        try {
            String table = Terminal.untilReady(up.inputReader(UTF_8));
            Terminal.assertShows(steps.getFirst(), table);
            String pid = Pattern.compile("host-3 +\\S+ +(\\d+)")
                    .matcher(table)
                    .results()
                    .findFirst()
                    .orElseThrow()
                    .group(1);

            for (Step step : steps.subList(1, steps.size())) {
                terminal.follow(new Step(step.command().replace("PID", pid), step.shown()));
            }
        } finally {
            up.destroy();
            up.waitFor();
        }
        assertThat(home.resolve("patrol/src/main/java/patrol/Patrol.java"))
                .content()
                .contains(Terminal.blocks(page, "java").getFirst());
    }
}
