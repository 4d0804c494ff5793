package dev.hopmail.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.runtime.bundle.Jars;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples of the manual's pages for clients in order, and expects exactly the output that they show. */
class ManualTest {
    @Test
    void theExamplesPrintWhatTheManualSays(@TempDir Path home) throws Exception {
        String manual = Files.readString(Path.of("../docs/developing/api.md"));
        List<String> transcript = blocks(manual, "console").lines().toList();
        String commands = transcript.stream()
                .filter(line -> line.startsWith("$ "))
                .map(line -> line.substring(2) + "; echo\n")
                .collect(Collectors.joining());
        packPatrol(home);
        try (Grid grid = new Grid(home, Map.of())) {
            String setUp = blocks(manual, "sh")
                    .replace("127.0.0.1:7401", grid.gateways().getFirst())
                    .replace("~/", home + "/");
            assertThat(grid.run(home, "bash", "-c", setUp + commands).lines().filter(line -> !line.isEmpty()))
                    .isNotEmpty()
                    .containsExactlyElementsOf(transcript.stream()
                            .filter(line -> !line.startsWith("$ "))
                            .toList());
            followJavaClientPage(grid);
        }
    }

    /** The page's first block is a program, the others go inside it, and a comment gives each line that it prints. */
    private static void followJavaClientPage(Grid grid) throws Exception {
        String code = blocks(Files.readString(Path.of("../docs/developing/java-client.md")), "java");
        String[] programAndExamples = code.split("(?<=\n}\n)", 2);
        Files.writeString(
                grid.home.resolve("Dispatch.java"),
                programAndExamples[0].replace("// The examples below go here.", programAndExamples[1]));
        List<String> shown = Pattern.compile("println.*// (.*)")
                .matcher(code)
                .results()
                .map(line -> line.group(1))
                .toList();

        String printed = grid.run(
                grid.home,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path") + ":patrol.jar",
                "Dispatch.java",
                grid.folder.map().seeds().getFirst(),
                grid.home.resolve(".hopmail/credentials/admin").toString());
        assertThat(printed.lines()).containsSubsequence(shown);
    }

    private static String blocks(String markdown, String language) {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(markdown)
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
    }

    private static void packPatrol(Path home) throws Exception {
        Path source = home.resolve("Patrol.java");
        try (InputStream in = ManualTest.class.getResourceAsStream("/dev/hopmail/cli/project/Patrol.java.template")) {
            Files.writeString(
                    source, new String(in.readAllBytes(), StandardCharsets.UTF_8).replace("@package@", "patrol"));
        }
        Path classes = home.resolve("classes");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-d", classes.toString(), source.toString()))
                .isZero();
        Files.write(home.resolve("patrol.jar"), Jars.ofClassPath(classes));
    }
}
