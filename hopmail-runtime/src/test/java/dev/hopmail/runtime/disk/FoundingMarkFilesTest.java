package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Eras;
import dev.hopmail.core.node.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FoundingMarkFilesTest {
    @TempDir
    Path folder;

    private static Eras in(long era) {
        Eras eras = new Eras(Identity.Role.SERVER);
        eras.enter(new Era(era, false));
        return eras;
    }

    private boolean nextProcessFinds(String owner, int group, long era) throws IOException {
        return new FoundingMarkFiles(folder, owner).of(group, in(era)).exists();
    }

    @Test
    @Timeout(120)
    void aMarkCountsForItsOwnerAndGroupUpToItsEra() throws IOException, InterruptedException {
        new FoundingMarkFiles(folder, "server-0 of grid").of(2, in(5)).leave();
        while (!nextProcessFinds("server-0 of grid", 2, 5)) {
            Thread.sleep(10);
        }

        assertThat(nextProcessFinds("server-0 of grid", 2, 4)).isTrue();
        assertThat(nextProcessFinds("server-0 of grid", 2, 6)).isFalse();
        assertThat(nextProcessFinds("server-0 of grid", 3, 5)).isFalse();
        assertThat(nextProcessFinds("server-0 of another", 2, 5)).isFalse();
    }

    @Test
    @Timeout(120)
    void onlyTheMarksOfGroupsThatTheRosterLacksAreDropped() throws IOException, InterruptedException {
        FoundingMarkFiles files = new FoundingMarkFiles(folder, "server-0");
        files.of(2, in(5)).leave();
        files.of(3, in(5)).leave();
        while (!nextProcessFinds("server-0", 2, 5) || !nextProcessFinds("server-0", 3, 5)) {
            Thread.sleep(10);
        }

        files.keepOnly(Set.of(0, 1, 2));

        assertThat(files.of(3, in(5)).exists()).isFalse();
        while (nextProcessFinds("server-0", 3, 5)) {
            Thread.sleep(10);
        }
        assertThat(nextProcessFinds("server-0", 2, 5)).isTrue();
    }
}
