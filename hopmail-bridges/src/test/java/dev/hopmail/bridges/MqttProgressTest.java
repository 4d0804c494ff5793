package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MqttProgressTest {
    private final Path home;
    private final BridgeTest cluster = new BridgeTest();
    private String address = "broker";

    MqttProgressTest(@TempDir Path home) {
        this.home = home;
    }

    private MqttProgress start(BridgeTest in, String disk, boolean resumed) throws Exception {
        try (Bridge bridge = in.bridge(home.resolve(disk))) {
            var login = new MqttBroker.Login(null, null, null, null, null, false);
            var progress = new MqttProgress(bridge, new MqttBroker(address, "hopmail", login), bridge.owner(List.of()));
            progress.check();
            progress.claim(resumed, false);
            return progress;
        }
    }

    private MqttProgress resume(String disk) throws Exception {
        return start(cluster, disk, true);
    }

    /** Says whether the broker would have been told to forget the message. */
    private static boolean keepOne(MqttProgress progress) throws InterruptedException {
        List<Boolean> acknowledged = new ArrayList<>();
        progress.afterStamp(() -> acknowledged.add(true));
        progress.advance();
        progress.advance();
        return !acknowledged.isEmpty();
    }

    private void copy(String from, String to) throws IOException {
        copy(home, from, to);
    }

    static void copy(Path home, String from, String to) throws IOException {
        Path folder = Files.createDirectory(home.resolve(to + ".state"));
        try (Stream<Path> notes = Files.list(home.resolve(from + ".state"))) {
            for (Path note : notes.toList()) {
                Files.copy(note, folder.resolve(note.getFileName()));
            }
        }
    }

    private int gaps(String disk) throws IOException {
        return Files.readAllLines(home.resolve(disk)).size();
    }

    @Test
    void anImageFromBeforeAMessageWasKeptIsOneGap() throws Exception {
        MqttProgress running = start(cluster, "disk", false);
        copy("disk", "image");
        assertThat(keepOne(running)).isTrue();
        resume("image");
        resume("image");
        assertThat(home.resolve("image")).content().containsOnlyOnce("is an older copy");
    }

    @Test
    void nothingIsAcknowledgedBeforeTheRosterHasItsStamp() throws Exception {
        MqttProgress running = start(cluster, "disk", false);
        cluster.roster = (_, _, _) -> new CompletableFuture<>();
        assertThat(keepOne(running)).isFalse();
    }

    @Test
    void aStampWhoseAnswerWasLostIsAskedForAgain() throws Exception {
        Bridge.Roster sound = cluster.roster;
        cluster.roster = (key, expected, next) -> {
            CompletableFuture<String> answer = sound.swap(key, expected, next);
            if (next.isEmpty()) {
                return answer;
            }
            cluster.roster = sound;
            return CompletableFuture.failedFuture(new HopmailException(Problem.TIMEOUT, "no answer"));
        };
        assertThat(keepOne(start(cluster, "disk", false))).isTrue();
        assertThat(gaps("disk")).isZero();
    }

    @Test
    void aStopWhileTheStampIsWrittenIsNoGap() throws Exception {
        MqttProgress progress = start(cluster, "disk", false);
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> keepOne(progress)).isInstanceOf(InterruptedException.class);
        resume("disk");
        assertThat(home.resolve("disk")).isEmptyFile();
    }

    @Test
    void aBridgeEndsOnceAnotherHasItsClientId() throws Exception {
        MqttProgress first = start(cluster, "disk", false);
        first.claim(true, true);
        resume("other");
        assertThatThrownBy(() -> first.claim(true, true)).hasMessageContaining("another bridge has started");
        assertThatThrownBy(() -> keepOne(first)).hasMessageContaining("another bridge has started");
    }

    /** Each run starts from any disk or image so far, and may crash while the roster has or lacks its newest stamp. */
    @Test
    void aRunReportsAGapWheneverItsDiskLacksAnAcknowledgedMessageAndNeverForItsOwnCrash() throws Exception {
        record Disk(String name, int messages) {}
        SplittableRandom random = new SplittableRandom(62);
        Bridge.Roster sound = cluster.roster;
        start(cluster, "0", false);
        List<Disk> disks = new ArrayList<>(List.of(new Disk("0", 0)));
        int acknowledged = 0;
        for (int run = 1; run <= 150; run++) {
            Disk from = random.nextBoolean() ? disks.getLast() : disks.get(random.nextInt(disks.size()));
            String name = Integer.toString(run);
            copy(from.name(), name);
            cluster.roster = sound;
            MqttProgress running = resume(name);
            if (from.messages() < acknowledged || from.equals(disks.getLast())) {
                assertThat(gaps(name)).as("run " + run).isEqualTo(from.messages() < acknowledged ? 1 : 0);
            }
            copy(name, name + "-image");
            disks.add(new Disk(name + "-image", acknowledged));
            acknowledged += random.nextBoolean() && keepOne(running) ? 1 : 0;
            boolean arrives = random.nextBoolean();
            cluster.roster = (key, expected, next) -> {
                var _ = sound.swap(key, expected, arrives ? next : expected);
                return new CompletableFuture<>();
            };
            assertThat(keepOne(running)).isFalse();
            disks.add(new Disk(name, acknowledged));
        }
    }

    @Test
    void aRestoreIsOneGapThoughItTakesTheStampBack() throws Exception {
        start(cluster, "disk", false);
        cluster.notes.replaceAll((_, stamp) -> stamp + "-of-the-backup");
        cluster.era++;
        resume("disk");
        assertThat(home.resolve("disk")).content().hasLineCount(1).contains("restored");
    }

    @Test
    void anotherClustersSessionOrFolderIsRefusedUntilItIsTakenOver() throws Exception {
        start(cluster, "disk", false);
        BridgeTest trial = new BridgeTest();
        trial.name = "trial";
        assertThatThrownBy(() -> start(trial, "disk", false)).hasMessageContaining("another cluster");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> start(trial, "trial", true)).hasMessageEndingWith("--take-over session");
        }
        trial.takeOver = MqttProgress.ANY_SESSION;
        assertThatThrownBy(() -> start(trial, "trial", true)).hasMessageEndingWith("--source-prefix scada");
        trial.prefixDeclared = true;
        start(trial, "trial", true);
        assertThat(gaps("trial")).isOne();
        assertThat(gaps("disk")).isZero();
    }

    @Test
    void soIsASessionAtAnotherBroker() throws Exception {
        start(cluster, "disk", false);
        address = "tcp://BROKER:1883";
        resume("disk");
        address = "live-broker";
        assertThatThrownBy(() -> resume("disk")).hasMessageEndingWith("--take-over session");
    }

    @Test
    void otherTemplatesAreRefusedThoughTheirFolderIsNew() throws Exception {
        start(cluster, "disk", false);
        cluster.template = "audit-{topic}";
        assertThatThrownBy(() -> resume("other")).hasMessageContaining("other templates");
    }
}
