package dev.hopmail.runtime.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChildProcessTest {
    @Test
    void aLaunchThatFailsEndsLikeAProcessAndCanBeRepeated(@TempDir Path folder) {
        Iterator<Supplier<List<String>>> commands = List.<Supplier<List<String>>>of(
                        () -> List.of("no\0such"),
                        () -> {
                            throw new IllegalArgumentException("the release is being replaced");
                        },
                        () -> List.of("echo", ParentProcess.READY))
                .iterator();
        try (ChildProcess child =
                new ChildProcess("host-0", () -> commands.next().get(), folder.resolve("log"))) {
            child.start();
            assertThat(child.running()).isFalse();
            assertThat(child.ready()).isCompletedExceptionally();
            assertThat(child.exited().join()).isEqualTo(127);

            child.start();
            assertThat(ProcessGroup.lastWords(child)).contains("the release is being replaced");

            child.start();
            child.ready().join();
        }
    }
}
