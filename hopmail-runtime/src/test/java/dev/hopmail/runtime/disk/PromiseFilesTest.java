package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PromiseFilesTest {
    private static final Map<String, String> OTHERS = Map.of("server-1", "north:7400", "server-2", "[::1]:7400");

    @TempDir
    Path data;

    private StagedFolder newProcess() {
        return new StagedFolder(data, new DiskFaults(), (_, _) -> {});
    }

    @Test
    void aPromiseBindsLaterProcessesFromWhenItIsGivenUntilItIsForgotten() {
        StagedFolder first = newProcess();
        first.draftPromise(OTHERS).join();
        assertThat(newProcess().promises()).isEmpty();

        first.promise(5).join();
        StagedFolder second = newProcess();
        assertThat(second.promises()).isEqualTo(Map.of(5L, OTHERS));

        second.forgetPromise(5);
        assertThat(second.promises()).isEmpty();
    }

    @Test
    void anEraThatHasBegunIsNoPromiseThatCouldBeGivenUp() {
        StagedFolder first = newProcess();
        first.draftPromise(OTHERS).join();
        first.promise(5).join();
        assertThat(newProcess().redeemed()).isEmpty();

        first.redeem(5).join();
        first.redeem(5).join();

        assertThat(newProcess().redeemed()).containsExactly(5L);
        assertThat(newProcess().promises()).isEmpty();
    }
}
