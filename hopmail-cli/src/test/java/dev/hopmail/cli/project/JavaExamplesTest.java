package dev.hopmail.cli.project;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compiles the agents in a page's first Java block, and runs the test in a page's last. */
class JavaExamplesTest {
    @ParameterizedTest
    @CsvSource({
        "developing/agents.md, developing/test-kit.md",
        "recipes/request-and-reply.md, recipes/request-and-reply.md",
        "recipes/procedures.md, recipes/procedures.md",
        "developing/steps.md, developing/steps.md",
        "recipes/timers.md, recipes/timers.md",
        "recipes/switch-a-device.md, recipes/switch-a-device.md"
    })
    void theExamplePassesItsOwnTest(String agents, String test, @TempDir Path folder) throws Exception {
        String steps = javaOf(test).getLast();
        assertThat(steps).contains("assertEquals");
        Path source = Files.writeString(
                folder.resolve("Example.java"), """
            import static org.junit.jupiter.api.Assertions.*;
            import dev.hopmail.api.*;
            import dev.hopmail.testkit.*;
            import java.time.*;
            import java.util.List;
            import java.util.Map;

            public interface Example {
                %s
                static void run() {
                    %s
                }
            }
            """.formatted(javaOf(agents).getFirst(), steps));
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, errors, source.toString()))
                .as("%s", errors)
                .isZero();
        try (URLClassLoader loader = new URLClassLoader(
                new URL[] {folder.toUri().toURL()}, getClass().getClassLoader())) {
            loader.loadClass("Example").getMethod("run").invoke(null);
        }
    }

    @Test
    void theSwitchingProcedureFitsInFortyLines() throws Exception {
        String agents = javaOf("recipes/procedures.md").getFirst();

        assertThat(agents.substring(0, agents.indexOf("\n}\n") + 2).lines())
                .anyMatch(line -> line.contains("class Incident"))
                .hasSizeLessThanOrEqualTo(40)
                .allMatch(line -> line.length() <= 120);
    }

    private static List<String> javaOf(String page) throws Exception {
        return Terminal.blocks(Files.readString(Path.of("..", "docs", page)), "java");
    }
}
