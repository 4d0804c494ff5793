package dev.hopmail.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.Seen;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SeenFileTest {
    private static final Landmark FIRST = new Landmark(new LogPosition(9, 2), -7, 11);
    private static final Landmark SECOND = new Landmark(new LogPosition(5, 1), 3, -13, 17, 19);

    @TempDir
    private Path folder;

    private Seen open(long era) {
        Seen seen = SeenFile.open(folder);
        seen.enter(era);
        return seen;
    }

    private void save() throws InterruptedException {
        Seen seen = open(4);
        seen.replace(0, 0, FIRST);
        seen.replace(3, 0, SECOND);
        while (!open(4).of(0).equals(FIRST) || !open(4).of(3).equals(SECOND)) {
            Thread.sleep(1);
        }
    }

    @Test
    void theNextProcessHasEachGroupsLandmarkInItsEraOnly() throws InterruptedException {
        save();

        assertThat(open(4).of(1)).isEqualTo(Landmark.NONE);
        assertThat(open(5).of(3)).isEqualTo(Landmark.NONE);
    }

    @Test
    void noFlippedBitMakesUpALandmark() throws IOException, InterruptedException {
        save();
        byte[] bytes = Files.readAllBytes(folder.resolve("seen"));
        for (int bit = 0; bit < 8 * 44; bit++) {
            byte[] damaged = bytes.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);
            Files.write(folder.resolve("seen"), damaged);

            assertThat(open(4).of(0)).isEqualTo(Landmark.NONE);
            assertThat(open(4).of(3)).isEqualTo(SECOND);
        }
    }

    @Test
    void aProcessWithoutADiskRemembersWhileItRuns() {
        Seen seen = SeenFile.open(folder.resolve("missing"));
        seen.replace(2, 0, FIRST);

        assertThat(seen.of(2)).isEqualTo(FIRST);
    }

    @Test
    void whatIsSavedIsSynced() throws InterruptedException {
        CountDownLatch synced = new CountDownLatch(1);
        try (RecordingStream events = new RecordingStream()) {
            events.enable("jdk.FileForce").withoutThreshold();
            events.onEvent("jdk.FileForce", sync -> {
                if (folder.resolve("seen").toString().equals(sync.getString("path"))) {
                    synced.countDown();
                }
            });
            events.startAsync();
            save();
            assertThat(synced.await(50, TimeUnit.SECONDS)).isTrue();
        }
    }
}
