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

/** Runs the commands of a page's console blocks in a shell, outside the checkout, and checks the output that they show. */
final class Terminal {
    record Step(String command, List<String> shown) {}

    private final Path home;

    Terminal(Path home) throws IOException {
        this.home = home;
        installLauncher();
    }

    /** Runs a step to its end. */
    void follow(Step step) throws IOException, InterruptedException {
        Process process = start(step.command());
        String output = process.inputReader(UTF_8).readAllAsString();
        assertThat(process.waitFor()).as("%s%n%s", step.command(), output).isZero();
        assertShows(step, output);
    }

    static List<Step> steps(String page) {
        List<Step> steps = new ArrayList<>();
        for (String line : String.join("", blocks(page, "console"))
                .replace("\\\n", "")
                .lines()
                .toList()) {
            if (line.startsWith("$ ")) {
                steps.add(new Step(line.substring(2), new ArrayList<>()));
            } else if (!line.isBlank()) {
                steps.getLast().shown().add(line);
            }
        }
        return steps;
    }

    static List<String> blocks(String page, String language) {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(page)
                .results()
                .map(block -> block.group(1))
                .toList();
    }

    static void assertShows(Step step, String output) {
        String plain = output.replaceAll("\\e\\[[0-9;]*m", "").replaceAll(" +", " ");
        for (String line : step.shown()) {
            String pattern = Pattern.quote(line.replaceAll(" +", " ")).replace("...", "\\E.*\\Q");
            assertThat(plain).as(step.command()).containsPattern("(?m)^" + pattern + "$");
        }
    }

    static String untilReady(BufferedReader output) throws IOException {
        return until("Ready\\..*", output);
    }

    /** Reads as far as a line that matches. */
    static String until(String pattern, BufferedReader output) throws IOException {
        StringBuilder seen = new StringBuilder();
        String line;
        do {
            line = output.readLine();
            assertThat(line).as("it ended after: %s", seen).isNotNull();
            seen.append(line).append('\n');
        } while (!line.matches(pattern));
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

    Process start(String command) throws IOException {
        ProcessBuilder shell =
                new ProcessBuilder("sh", "-c", command).directory(home.toFile()).redirectErrorStream(true);
        shell.environment()
                .put(
                        "PATH",
                        home + ":" + Path.of(System.getProperty("java.home"), "bin") + ":" + System.getenv("PATH"));
        shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
        shell.environment().put("HOPMAIL_DIR", home.resolve("cluster").toString());
        return shell.start();
    }
}
