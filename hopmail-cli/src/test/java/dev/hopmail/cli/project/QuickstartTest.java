package dev.hopmail.cli.project;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.cli.agent.Words;
import dev.hopmail.runtime.Jvm;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/quickstart.md in a shell, outside the checkout, and checks the output that it shows. */
class QuickstartTest {
    private record Step(String command, List<String> shown) {}

    @TempDir
    private Path home;

    @Test
    @Timeout(600)
    void theTutorialWorksAsWritten() throws Exception {
        String page = Files.readString(Path.of("..", "docs", "quickstart.md"));
        List<Step> steps = steps(page);
        assertThat(steps.getFirst().command()).isEqualTo("hopmail up");
        installLauncher();

        Process up = start("exec hopmail up --port 0");
        try {
            String table = untilReady(up.inputReader(UTF_8));
            assertShows(steps.getFirst(), table);
            String pid = Pattern.compile("host-3 +\\S+ +(\\d+)")
                    .matcher(table)
                    .results()
                    .findFirst()
                    .orElseThrow()
                    .group(1);

            for (Step step : steps.subList(1, steps.size())) {
                Process process = start(step.command().replace("PID", pid));
                String output = process.inputReader(UTF_8).readAllAsString();
                assertThat(process.waitFor())
                        .as("%s%n%s", step.command(), output)
                        .isZero();
                assertShows(step, output);
            }
        } finally {
            up.destroy();
            up.waitFor();
        }
        assertThat(home.resolve("patrol/src/main/java/patrol/Patrol.java"))
                .content()
                .contains(blocks(page, "java").getFirst());
    }

    private static List<Step> steps(String page) {
        List<Step> steps = new ArrayList<>();
        for (String line : String.join("", blocks(page, "console")).lines().toList()) {
            if (line.startsWith("$ ")) {
                steps.add(new Step(line.substring(2), new ArrayList<>()));
            } else if (!line.isBlank()) {
                steps.getLast().shown().add(line);
            }
        }
        return steps;
    }

    private static List<String> blocks(String page, String language) {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(page)
                .results()
                .map(block -> block.group(1))
                .toList();
    }

    private static void assertShows(Step step, String output) {
        String plain = output.replaceAll("\\e\\[[0-9;]*m", "").replaceAll(" +", " ");
        for (String line : step.shown()) {
            String pattern = Pattern.quote(line.replaceAll(" +", " ")).replace("...", "\\E.*\\Q");
            assertThat(plain).as(step.command()).containsPattern("(?m)^" + pattern + "$");
        }
    }

    private static String untilReady(BufferedReader output) throws IOException {
        StringBuilder seen = new StringBuilder();
        String line;
        do {
            line = output.readLine();
            assertThat(line).as("hopmail up ended after: %s", seen).isNotNull();
            seen.append(line).append('\n');
        } while (!line.startsWith("Ready."));
        return seen.toString();
    }

    /** The checkout's own launcher would start a second build in the middle of this one. */
    private void installLauncher() throws IOException {
        String java = Jvm.command(Jvm.Profile.HOST, List.of()).stream()
                .map(Words::quoted)
                .collect(Collectors.joining(" "));
        Path launcher = Files.writeString(home.resolve("hopmail"), "#!/bin/sh\nexec " + java + " \"$@\"\n");
        assertThat(launcher.toFile().setExecutable(true)).isTrue();
    }

    private Process start(String command) throws IOException {
        ProcessBuilder shell =
                new ProcessBuilder("sh", "-c", command).directory(home.toFile()).redirectErrorStream(true);
        shell.environment().put("PATH", home + ":" + System.getenv("PATH"));
        shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
        shell.environment().put("HOPMAIL_DIR", home.resolve("cluster").toString());
        return shell.start();
    }
}
