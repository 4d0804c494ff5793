package dev.hopmail.cli.project;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.cli.agent.Words;
import dev.hopmail.cli.project.Terminal.Step;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.runtime.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of the feeder example's README as they are written, but on free ports. */
class FeederReadmeTest {
    private static final Path EXAMPLE = Path.of("..", "examples", "feeder");

    @TempDir
    private Path home;

    private final Deque<Process> started = new ArrayDeque<>();
    private final Deque<Step> steps = new ArrayDeque<>();
    private Terminal terminal;

    @BeforeEach
    void layOutARelease() throws Exception {
        List<String> ports = Ports.free(2).stream()
                .map(address -> String.valueOf(Names.portOf(address)))
                .toList();
        steps.addAll(Terminal.steps(Files.readString(EXAMPLE.resolve("README.md"))
                .replaceAll("\\b5020\\b", ports.get(0))
                .replaceAll("\\b1884\\b", ports.get(1))
                .replace("~/.hopmail", "$HOPMAIL_DIR")
                .replace("hopmail up", "hopmail up --port 0")));
        terminal = new Terminal(home);
        buildJar();
        Files.copy(EXAMPLE.resolve("outages.py"), home.resolve("examples/feeder/outages.py"));
        String buildWheel =
                Path.of("../clients/python/build-wheel").toAbsolutePath().toString();
        terminal.follow(new Step(Words.quoted(buildWheel) + " clients/python", List.of()));
    }

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : started) {
            process.destroy();
            process.waitFor();
        }
    }

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theFeederIsRestored() throws Exception {
        startNext("Ready\\..*");
        Process feeder = started.getFirst();
        startNext(".* running");
        String servers = gatewaysIn(startNext("Ready\\..*"));
        followUntil("hopmail bridge");
        startNext("Bridging.*");
        followUntil("venv/bin/python");
        Process reader = start(steps.remove().command().replaceAll("\\S+:7405", servers));
        feeder.outputWriter(UTF_8).append("s1\n").flush();
        followUntil("hopmail agents");

        assertThat(nextLines(feeder, 1)).singleElement().asString().contains("between s1 and s2");
        assertThat(nextLines(feeder, 2)).containsExactlyInAnyOrder("s1 opens", "s2 opens");
        assertThat(nextLines(feeder, 2)).containsExactlyInAnyOrder("breaker closes", "tie closes");
        assertThat(nextLines(reader, 4)).endsWith("f12-incident-1 RESTORED: fault between s1 and s2");
        for (Step step : steps) {
            terminal.follow(step);
        }
    }

    private void followUntil(String command) throws IOException, InterruptedException {
        while (!steps.element().command().startsWith(command)) {
            terminal.follow(steps.remove());
        }
    }

    private Process start(String command) throws IOException {
        started.push(terminal.start("exec " + command));
        return started.getFirst();
    }

    /** Starts the next step, which goes on running, and gives its output as far as a line like that. */
    private String startNext(String readyLine) throws IOException {
        Step step = steps.remove();
        String output = Terminal.until(readyLine, start(step.command()).inputReader(UTF_8));
        Terminal.assertShows(step, output);
        return output;
    }

    private static List<String> nextLines(Process process, int count) {
        return process.inputReader(UTF_8).lines().limit(count).toList();
    }

    private static String gatewaysIn(String table) {
        return table.lines()
                .filter(line -> line.startsWith("server-"))
                .map(line -> Names.httpAddressOf(line.substring(line.lastIndexOf(' ') + 1)))
                .collect(Collectors.joining(","));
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
