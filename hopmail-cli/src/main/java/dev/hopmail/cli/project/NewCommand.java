package dev.hopmail.cli.project;

import dev.hopmail.cli.Output;
import dev.hopmail.cli.agent.Words;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import javax.lang.model.SourceVersion;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hopmail new}. */
@Command(name = "new", description = "Make a Maven project with one agent and one test.")
public final class NewCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The project's folder, such as patrol or ~/work/patrol.")
    private Path folder = Path.of("");

    @Option(names = "--package", paramLabel = "PACKAGE", description = "Its Java package. Default: from the name.")
    private @Nullable String givenPackage;

    @Mixin
    private final Output output = new Output();

    record Made(String folder, String agent, String jar) {}

    @Override
    public Integer call() throws IOException {
        String name = String.valueOf(folder.toAbsolutePath().normalize().getFileName());
        if (!name.matches("[A-Za-z][\\w.-]*")) {
            throw new IllegalArgumentException("Maven needs a project's name to start with a letter and have only "
                    + "ASCII letters, digits, - _ and . in it, unlike '" + name + "'");
        }
        String javaPackage = Objects.requireNonNullElse(
                givenPackage, name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", ""));
        if (!SourceVersion.isName(javaPackage) || !javaPackage.matches("(?!java\\b)[\\w.]+")) {
            throw new IllegalArgumentException(
                    javaPackage + " cannot be the Java package; choose one, as in --package com.example.agents");
        }
        requireEmpty();

        String version = ProjectRepository.write(folder.resolve("lib"));
        Map<String, String> values = Map.of("name", name, "package", javaPackage, "version", version);
        Path sources = folder.resolve("src/main/java", javaPackage.replace('.', '/'));
        Templates.write(folder, "pom.xml", values);
        Templates.write(sources, "Patrol.java", values);
        Templates.write(folder.resolve("src/test/java", javaPackage.replace('.', '/')), "PatrolTest.java", values);
        Files.writeString(folder.resolve(".gitignore"), "target/\n.hopmail/\n");

        Made made = new Made(
                folder.toString(),
                sources.resolve("Patrol.java").toString(),
                folder.resolve("target", name + ".jar").toString());
        output.print(made, () -> nextSteps(made));
        return 0;
    }

    private void requireEmpty() throws IOException {
        if (Files.isDirectory(folder)) {
            try (Stream<Path> files = Files.list(folder)) {
                if (files.findAny().isEmpty()) {
                    return;
                }
            }
        }
        if (Files.exists(folder)) {
            throw new IllegalArgumentException(folder + " exists already; choose another name");
        }
    }

    private void nextSteps(Made made) {
        // Maven takes its JDK from JAVA_HOME, and the default one is often older than Hopmail's.
        String jdk = Words.quoted(System.getProperty("java.home"));
        output.line(
                "Made " + made.folder() + ". Its agent is " + made.agent() + ". To test it, pack it and deploy it:");
        output.line("  JAVA_HOME=" + jdk + " mvn -q -f " + Words.quoted(made.folder()) + " package");
        output.line("  hopmail deploy " + Words.quoted(made.jar()));
    }
}
