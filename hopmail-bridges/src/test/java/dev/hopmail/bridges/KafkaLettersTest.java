package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaLettersTest {
    private final Path home;
    private String stamps = "";

    KafkaLettersTest(@TempDir Path home) {
        this.home = home;
    }

    /** One run of a bridge, which keeps that many dead letters and then commits. */
    private void run(String disk, int letters) throws IOException {
        try (Bridge bridge = new BridgeTest().bridge(home.resolve(disk))) {
            KafkaLetters kept = new KafkaLetters(bridge, "feeders");
            kept.check(List.of(stamps, stamps));
            for (int i = 0; i < letters; i++) {
                bridge.deadLetters.add("invalid", false, new Inbound(() -> "alarms", null, _ -> null), null, "no JSON");
            }
            stamps = kept.renewed(stamps);
        }
    }

    @Test
    void aNewFolderIsOneGapOnlyOnceDeadLettersHaveBeenKept() throws IOException {
        run("first", 0);
        run("standby", 0);
        run("first", 2);
        for (String disk : List.of("standby", "first", "new", "new")) {
            run(disk, 0);
        }
        assertThat(home.resolve("standby")).isEmptyFile();
        assertThat(home.resolve("first")).content().doesNotContain("gap");
        assertThat(home.resolve("new")).content().hasLineCount(1).contains("is new");
    }

    @Test
    void anOlderCopyIsOneGapThoughAnotherBridgeHasKeptSomeSince() throws IOException {
        run("other", 0);
        run("disk", 1);
        MqttProgressTest.copy(home, "disk", "image");
        run("disk", 1);
        MqttProgressTest.copy(home, "disk", "moved");
        run("other", 1);
        String committed = stamps;
        for (String disk : List.of("moved", "image", "image")) {
            run(disk, 0);
            stamps = committed;
        }
        assertThat(home.resolve("moved")).isEmptyFile();
        assertThat(home.resolve("image")).content().hasLineCount(1).contains("is an older copy");
    }

    @Test
    void aFileThatIsGoneIsOneGapAndARenamedOneIsNone() throws IOException {
        for (String disk : List.of("renamed", "deleted")) {
            stamps = "";
            run(disk, 1);
            run(disk, 0);
            Files.move(home.resolve(disk), home.resolve("old"));
            if (disk.equals("deleted")) {
                Files.delete(home.resolve("old"));
            }
            run(disk, 0);
            run(disk, 0);
            Files.deleteIfExists(home.resolve("old"));
        }
        assertThat(home.resolve("renamed")).isEmptyFile();
        assertThat(home.resolve("deleted")).content().hasLineCount(1).contains("may be lost");
    }

    @Test
    void aFolderThatTheOffsetsNoLongerNameIsOneGap() throws IOException {
        for (int disk = 0; disk < 9; disk++) {
            run("disk-" + disk, 1);
        }
        run("disk-0", 0);
        run("disk-0", 0);
        assertThat(home.resolve("disk-0")).content().hasLineCount(2).contains("may be an older copy");
    }

    @Test
    void theStampsOfManyFoldersFitInAnOffsetsNote() throws IOException {
        for (int disk = 0; disk < 20; disk++) {
            run("disk-" + disk, 1);
        }
        assertThat(stamps).matches(KafkaLetters.FORM).hasSizeLessThan(400);
    }
}
