package dev.hopmail.runtime.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Wait;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BegunWaitsTest {
    private static final Set<String> STEPS = Set.of("a", "b", "c", "d", "e");

    @TempDir
    Path folder;

    static final class Constants {
        static void begin(Wait wait, long n, List<String> names) {
            wait.then(n > 0 ? "a" : "b", List.of("e", n + 1, new int[] {1}, names.isEmpty() ? "e" : "" + n));
            String step = "e";
            names.add(step);
            step = "c";
            for (String name : names) {
                wait.then(step, name);
                step = "d";
            }
        }
    }

    static final class Helpers {
        void begin(Wait wait) {
            outer(1, "e", wait, "a");
        }

        void outer(long n, String note, Wait wait, String step) {
            inner(wait, step, note + n);
        }

        static void inner(Wait wait, String step, Object context) {
            wait.then(step, context);
        }
    }

    static final class Joined {
        static void begin(Wait wait, String end) {
            wait.then("a");
            wait.then("" + end.charAt(0));
        }
    }

    static final class Referenced {
        static void begin(Wait wait, List<String> names) {
            names.forEach(wait::then);
        }
    }

    static final class Captured {
        static void begin(List<Wait> waits, String step) {
            waits.forEach(wait -> wait.then(step));
        }
    }

    static final class Context {
        void a(Wait wait, String context) {
            wait.then(context);
        }
    }

    @Test
    void constantsAreFollowedThroughBranchesAndVariables() throws IOException {
        assertThat(begunIn(Constants.class)).containsExactlyInAnyOrder("a", "b", "c", "d");
    }

    @Test
    void andThroughHelpers() throws IOException {
        assertThat(begunIn(Helpers.class)).containsExactly("a");
    }

    @Test
    void anyOtherNameMayBeAnyStep() throws IOException {
        for (Class<?> code : List.of(Joined.class, Referenced.class, Captured.class, Context.class)) {
            assertThat(begunIn(code)).as(code.getSimpleName()).isEqualTo(STEPS);
        }
    }

    private Set<String> begunIn(Class<?> code) throws IOException {
        String file = code.getName().replace('.', '/') + ".class";
        Path jar = folder.resolve("code.jar");
        try (InputStream in = Objects.requireNonNull(code.getResourceAsStream("/" + file));
                ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(jar))) {
            out.putNextEntry(new ZipEntry(file));
            in.transferTo(out);
        }
        return BegunWaits.among(STEPS, jar);
    }
}
