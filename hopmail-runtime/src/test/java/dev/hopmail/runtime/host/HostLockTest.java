package dev.hopmail.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostLockTest {
    /** Runs a process with that boot, and gives those that it knew to have ended. */
    private static List<Long> run(Path folder, long boot) throws Exception {
        try (HostLock lock = HostLock.take(folder)) {
            lock.note(boot);
            return lock.ended();
        }
    }

    @Test
    void aProcessKnowsThoseThatHadItsLockBefore(@TempDir Path folder) throws Exception {
        assertThat(run(folder, 1)).isEmpty();
        assertThat(run(folder, -2)).containsExactly(1L);
        assertThat(run(folder, 3)).containsExactly(-2L, 1L);
    }

    @Test
    void aCopyOfTheFolderKnowsNone(@TempDir Path folder, @TempDir Path copy) throws Exception {
        run(folder, 1);
        for (String name : List.of("lock", "boots")) {
            Files.copy(folder.resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }

        assertThat(run(copy, 2)).isEmpty();
        assertThat(run(copy, 3)).containsExactly(2L);
    }

    /** An image has the same inodes and times of birth, and its lock is free, while the first machine may be frozen. */
    @Test
    void aMachineThatIsBootedFromAnImageOfTheDiskKnowsNone(@TempDir Path folder) throws Exception {
        try (HostLock frozen = HostLock.take(folder, "first machine", _ -> true)) {
            frozen.note(1);
            try (HostLock image = HostLock.take(folder, "second machine", _ -> true)) {
                assertThat(image.ended()).isEmpty();
            }
        }
    }

    @Test
    void deletingTheLockOfALivingProcessDoesNotEndIt(@TempDir Path folder) throws Exception {
        try (HostLock frozen = HostLock.take(folder)) {
            frozen.note(1);
            Files.delete(folder.resolve("lock"));

            assertThat(run(folder, 2)).isEmpty();
        }
    }

    @Test
    void withoutLocksAHostRunsAndKnowsNone(@TempDir Path folder) throws Exception {
        run(folder, 1);
        try (HostLock lock = HostLock.take(folder, "any", _ -> {
            throw new IOException("No locks available");
        })) {
            lock.note(2);

            assertThat(lock.ended()).isEmpty();
            assertThat(run(folder, 3)).containsExactly(1L);
        }
    }
}
