package dev.hopmail.runtime.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Restore;
import dev.hopmail.core.node.Identity;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which generation a folder gives to the servers' certificates that it issues. */
class GenerationsTest {
    private static final long AHEAD_OF_THE_CLOCK = 9_000_000_000_000L;

    private final ClusterMap map = Planner.local(
            List.of(1), List.of("127.0.0.1:7400", "127.0.0.1:7402", "127.0.0.1:7404"), Layout.DEFAULT, List.of());

    @TempDir
    private Path temp;

    private ClusterMap restoredAs(long era) {
        return map.after(new Restore(era, 1, 1, Restore.Source.BACKUP));
    }

    private static long issuedBy(ClusterFolder folder) {
        return Credentials.generationOf(
                Credentials.certificateIn(folder.issue(new Identity(Identity.Role.SERVER, "server-0"))));
    }

    private ClusterFolder like(ClusterFolder old) throws IOException {
        ClusterFolder.open(temp.resolve("new")).takeAuthorityOf(old);
        return ClusterFolder.create(temp.resolve("new"), map);
    }

    @Test
    void itFollowsTheLatestRestoreAndNeverFalls() throws IOException {
        ClusterFolder folder = ClusterFolder.create(temp.resolve("old"), map);
        assertThat(issuedBy(folder)).isZero();

        folder.refresh(restoredAs(70));
        folder.refresh(restoredAs(60));

        assertThat(issuedBy(folder)).isEqualTo(70);
    }

    @Test
    void newServersGetALaterOneWhateverTheClockSays() throws IOException {
        ClusterFolder old = ClusterFolder.create(temp.resolve("old"), map);
        old.refresh(restoredAs(AHEAD_OF_THE_CLOCK));

        assertThat(issuedBy(like(old))).isGreaterThan(AHEAD_OF_THE_CLOCK);
        assertThat(issuedBy(old)).isEqualTo(AHEAD_OF_THE_CLOCK);
    }

    @Test
    void alsoLaterThanThatOfARestoreWhichTheOldFolderHasMissed() throws IOException {
        long missed = System.currentTimeMillis() - 1;

        assertThat(issuedBy(like(ClusterFolder.create(temp.resolve("old"), map))))
                .isGreaterThan(missed);
    }
}
