package dev.hopmail.runtime.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShapesTest {
    private static Path jar(Path folder, String members) throws IOException {
        Path source = Files.writeString(
                Files.createDirectory(folder).resolve("App.java"),
                "package plant; import java.util.*; class App {" + members + "}");
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();
        return Files.write(folder.resolve("app.jar"), Jars.ofClassPath(folder));
    }

    @Test
    void findsChangedComponentsAndConstantsButNotOrderOrCode(@TempDir Path folder) throws IOException {
        Path old = jar(folder.resolve("old"), """
                record Grown(int a) {} record Retyped(List<Long> a) {} enum Mode { ON }
                record Sorted(int a, int b) {} enum Turned { A, B } record Gone() {}
                """);
        Path next = jar(folder.resolve("next"), """
                record Grown(int a, int b) {} record Retyped(List<String> a) {} enum Mode { ON, OFF }
                record Sorted(int b, int a) { int sum() { return a + b; } } enum Turned { B, A } record Added() {}
                """);

        assertThat(Shapes.changed(old, next))
                .containsExactlyInAnyOrder("plant.App.Grown", "plant.App.Retyped", "plant.App.Mode");
    }

    @Test
    void findsASealedTypeWithOtherSubclassesButNotAConstantsBody(@TempDir Path folder) throws IOException {
        Path old = jar(folder.resolve("old"), """
                sealed interface Phase {} record Idle() implements Phase {}
                sealed interface Side permits Left, Right {} record Left() implements Side {} record Right() implements Side {}
                enum Mode { ON, OFF }
                """);
        Path next = jar(folder.resolve("next"), """
                sealed interface Phase {} record Idle() implements Phase {} record Isolating() implements Phase {}
                sealed interface Side permits Right, Left {} record Left() implements Side {} record Right() implements Side {}
                enum Mode { ON {}, OFF }
                """);

        assertThat(Shapes.changed(old, next)).containsExactly("plant.App.Phase");
    }
}
