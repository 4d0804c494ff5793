package dev.hopmail.cli.project;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.cli.project.Terminal.Step;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.runtime.cluster.Ports;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of the feeder example's README as they are written, but on free ports. */
class FeederReadmeTest {
    private static final Path EXAMPLE = Path.of("..", "examples", "feeder");

    @TempDir
    private Path home;

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theFeederIsRestored() throws Exception {
        String port = String.valueOf(Names.portOf(Ports.free(1).getFirst()));
        List<Step> steps =
                Terminal.steps(Files.readString(EXAMPLE.resolve("README.md")).replace("5020", port));
        Terminal terminal = new Terminal(home);
        buildJar();

        Process feeder = terminal.start("exec " + steps.get(0).command());
        Process up = terminal.start("exec " + steps.get(1).command() + " --port 0");
        try {
            BufferedReader switching = feeder.inputReader(UTF_8);
            Terminal.assertShows(steps.get(0), Terminal.untilReady(switching));
            Terminal.assertShows(steps.get(1), Terminal.untilReady(up.inputReader(UTF_8)));
            for (Step step : steps.subList(2, steps.size() - 1)) {
                terminal.follow(step);
            }

            assertThat(List.of(switching.readLine(), switching.readLine()))
                    .containsExactlyInAnyOrder("s1 opens", "s2 opens");
            assertThat(List.of(switching.readLine(), switching.readLine()))
                    .containsExactlyInAnyOrder("breaker closes", "tie closes");
            // The crew has yet to report the last.
            String inspect = steps.getLast().command();
            terminal.follow(new Step("while " + inspect + " | grep -q RESTORING; do sleep 1; done", List.of()));
            terminal.follow(steps.getLast());
        } finally {
            feeder.destroy();
            up.destroy();
            up.waitFor();
        }
    }

    /** Maven builds the example only after this module. */
    private void buildJar() throws IOException {
        Path target = Files.createDirectories(home.resolve("examples/feeder/target"));
        String classes = target.resolve("classes").toString();
        try (Stream<Path> sources = Files.list(EXAMPLE.resolve("src/main/java/dev/hopmail/examples/feeder"))) {
            Stream<String> options = Stream.of("-cp", System.getProperty("java.class.path"), "-d", classes);
            run("javac", Stream.concat(options, sources.map(Path::toString)).toArray(String[]::new));
        }
        run("jar", "cf", target.resolve("feeder.jar").toString(), "-C", classes, ".");
    }

    private static void run(String tool, String... arguments) {
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }
}
