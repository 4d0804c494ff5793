package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.runtime.Jvm;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another release is installed at the path from which a supervisor was started. */
class InstallationTest {
    @TempDir
    Path home;

    private Path lib;

    /** Prints how it would start a server. */
    static final class Parent {
        private Parent() {}

        public static void main(String[] args) {
            Jvm.command(Jvm.Profile.SERVER, List.of()).forEach(System.out::println);
        }
    }

    @BeforeEach
    void install() throws IOException {
        lib = Files.createDirectory(home.resolve("lib"));
        Files.createFile(lib.resolve("hopmail-core-2.0.0.jar"));
    }

    private String outputOfTheEarlierRelease(String main, String... arguments) throws IOException {
        Process process = new ProcessBuilder(Jvm.command(
                        Jvm.Profile.HOST,
                        List.of("-Dhopmail.lib=" + lib),
                        List.of(lib.resolve("hopmail-core-1.0.0.jar")),
                        main,
                        List.of(arguments)))
                .redirectErrorStream(true)
                .start();
        return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    @Test
    void aChildGetsTheJarsAndFlagsThatAreThereNow() throws IOException {
        Files.writeString(Files.createDirectory(home.resolve("jvm")).resolve("server.args"), "-Dnew.flag\n");

        assertThat(outputOfTheEarlierRelease(Parent.class.getName()))
                .doesNotContain("hopmail-core-1.0.0.jar")
                .contains(lib + File.separator + "*", "-Dnew.flag");
    }

    @Test
    void aMixOfTwoReleasesDoesNotRun() throws IOException {
        Files.createFile(lib.resolve("hopmail-core-1.0.0.jar"));

        assertThat(outputOfTheEarlierRelease(Jvm.MAIN_CLASS, "--version")).contains("more than one release");
    }
}
