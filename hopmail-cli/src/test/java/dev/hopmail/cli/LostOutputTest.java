package dev.hopmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LostOutputTest {
    private static Process printVersion(Redirect to) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), Main.class.getName(), "--version")
                .redirectOutput(to)
                .start();
    }

    @Test
    void aFullDiskFailsTheCommand() throws Exception {
        Process command = printVersion(Redirect.to(new File("/dev/full")));

        assertThat(command.getErrorStream()).asString(StandardCharsets.UTF_8).contains("output could not be written");
        assertThat(command.waitFor()).isOne();
    }

    @Test
    void aReaderThatWantsNoMoreDoesNot() throws Exception {
        Process command = printVersion(Redirect.PIPE);
        command.getInputStream().close();

        assertThat(command.waitFor()).isZero();
    }
}
