package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.load.Backups;
import dev.hopmail.sim.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A receipt needs evidence. */
class SourceReceiptsTest {
    private static final Instant NOON = Instant.parse("2020-01-01T12:00:00Z");
    private static final String FILLER = "x".repeat(9_000);

    private final Rig rig = Rig.brisk();
    private Source source =
            new ReceiptSource(rig.client.source("ops/log", rig.await(rig.client.era()))).neverRestarts();

    private CompletableFuture<Receipt> send(int position) {
        return source.send("a", position, NOON.plusSeconds(position), "r" + position);
    }

    private List<Receipt> sendAll(int from, int until, IntFunction<CompletableFuture<Receipt>> send) {
        return IntStream.range(from, until).mapToObj(send).toList().stream()
                .map(rig::await)
                .toList();
    }

    private void refuseForLackOfRoom(int position) {
        rig.client.limitWaitingMail(FILLER.length());
        CompletableFuture<Receipt> filler =
                rig.client.sender("ops/filler").send("a", FILLER).exceptionally(Receipt::of);
        assertThat(rig.await(send(position)).problem()).isEqualTo(Problem.OVERLOADED);
        rig.await(filler);
        rig.client.limitWaitingMail(1 << 30);
    }

    private boolean calledRestarted() {
        return rig.await(rig.client.sources("a")).getFirst().reused();
    }

    @Test
    void aRecordThatWasGivenUpIsNeverADuplicate() {
        rig.create("a", "host-1");
        sendAll(0, 30, this::send);
        for (int first = 30; first < 90; first += 10) {
            sendAll(first, first + 9, this::send);
            refuseForLackOfRoom(first + 9);
            source.giveUp("a");
        }
        sendAll(90, 120, this::send);
        // So many steps follow that only its omissions are left to go by.
        sendAll(60, 260, i -> send(2 * i));
        rig.move("a", "host-5");

        List<Receipt> replay = sendAll(30, 120, this::send);
        assertThat(replay)
                .filteredOn(receipt -> receipt.number() < 90 && receipt.number() % 10 == 9)
                .hasSize(6)
                .allMatch(receipt -> receipt.problem() == Problem.NUMBER_REUSED);
        assertThat(replay.subList(30, 90)).filteredOn(Receipt::acknowledged).hasSize(57);
        assertThat(replay).filteredOn(Receipt::acknowledged).hasSize(84);
        assertThat(calledRestarted()).isFalse();
    }

    @Test
    void aRecordThatARestoreLostAndALaterOnePassedIsNoDuplicate() {
        rig.create("a", "host-1");
        sendAll(0, 20, this::send);
        MemoryStore store = new MemoryStore();
        rig.await(BackupJob.start(
                rig.newClient(), store, BackupJob.Settings.once(Backups.AUTHORITY), BackupJob.Listener.NONE));
        sendAll(20, 30, this::send);
        new SimRestore(rig.cluster).run(Remains.of(Backup.open(store)));
        rig.runSeconds(5);
        ClientNode later = rig.newClient();
        source = new ReceiptSource(later.source("ops/log", rig.await(later.era()))).neverRestarts();
        sendAll(30, 60, this::send);

        assertThat(sendAll(0, 60, this::send))
                .allMatch(receipt -> receipt.acknowledged() == (receipt.number() < 20 || receipt.number() >= 30));
    }

    @Test
    void oneFastClockSpoilsNoReplay() {
        rig.create("a", "host-1");
        IntFunction<CompletableFuture<Receipt>> old =
                i -> i == 12 ? source.send("a", i, NOON.plusSeconds(9_000), "fast") : send(i);
        sendAll(0, 74, old);
        assertThat(sendAll(0, 74, old)).allMatch(Receipt::acknowledged);
    }

    @Test
    void aSkippedRecordSpoilsNoOther() {
        assertThat(rig.await(send(5)).problem()).isEqualTo(Problem.UNKNOWN_AGENT);
        source.giveUp("a");
        rig.create("a", "host-1");
        sendAll(6, 60, this::send);
        assertThat(sendAll(5, 60, this::send)).allMatch(receipt -> receipt.acknowledged() == receipt.number() > 5);
        assertThat(calledRestarted()).isFalse();
    }

    @Test
    void aLateCopyTakesNoEffectAfterItsSourceIsForgotten() {
        rig.create("a", "host-1");
        rig.await(send(41));
        rig.await(rig.client.forgetSources("a", "ops/log"));
        rig.move("a", "host-5");
        assertThat(rig.await(send(41)).problem()).isEqualTo(Problem.TOO_OLD);
        rig.await(source.send("a", 0, NOON.plusSeconds(42), "new"));
        assertThat(rig.await(send(41)).problem()).isEqualTo(Problem.TOO_OLD);
        assertThat(rig.awaitDiary("a", 2)).containsExactly("r41", "new");
    }

    @Test
    void aSourceWithoutTimesIsNotForgottenUnlessRepeatsAreAccepted() {
        rig.create("a", "host-1");
        rig.await(source.send("a", 41, "trip"));
        assertThatThrownBy(() -> rig.await(rig.client.forgetSources("a", "ops/log")))
                .hasMessageContaining("have no time");
    }

    @Test
    void repeatsOfWaitingRecordsTakeNoRoomAndHoldUpNothing() {
        rig.client.limitWaitingMail(20_000);
        source = source.retrying((_, _) -> true);
        List<CompletableFuture<Receipt>> copies =
                IntStream.range(0, 50).mapToObj(i -> send(i % 10)).toList();
        rig.client.limitWaitingMail(1 << 30);
        rig.create("a", "host-1");
        assertThat(copies.stream().map(rig::await))
                .allMatch(Receipt::acknowledged)
                .filteredOn(receipt -> receipt.status() == Receipt.Status.SAVED)
                .hasSize(10);
        assertThat(rig.await(send(10)).status()).isEqualTo(Receipt.Status.SAVED);
    }

    @Test
    void aRefusedCopyOfASavedRecordHoldsUpNothing() {
        rig.create("a", "host-1");
        rig.await(send(1));
        refuseForLackOfRoom(1);
        assertThat(rig.await(send(2)).status()).isEqualTo(Receipt.Status.SAVED);
    }

    @Test
    void aRecordThatWasGivenUpByAClientThatThenEndedIsNoDuplicate() {
        rig.create("a", "host-1");
        sendAll(0, 50, this::send);
        refuseForLackOfRoom(50);
        source.giveUp("a");
        source = new ReceiptSource(rig.newClient().source("ops/log", rig.await(rig.client.era()))).neverRestarts();
        sendAll(51, 900, this::send);
        rig.move("a", "host-5");
        assertThat(sendAll(0, 900, this::send)).allMatch(receipt -> receipt.acknowledged() == (receipt.number() != 50));
        assertThat(calledRestarted()).isFalse();
    }

    @Test
    void aPositionThatWasSkippedWithoutAWordIsNoDuplicate() {
        rig.create("a", "host-1");
        sendAll(0, 400, i -> send(3 * i));
        assertThat(sendAll(900, 1_198, this::send))
                .allMatch(receipt -> receipt.problem() == (receipt.number() % 3 == 0 ? null : Problem.NUMBER_REUSED));
        assertThat(sendAll(0, 400, i -> send(3 * i))).allMatch(Receipt::acknowledged);
    }

    @Test
    void aCounterAndAClockThatBothStartAgainGiveNoDuplicates() {
        rig.create("a", "host-1");
        sendAll(0, 200, this::send);
        assertThat(sendAll(20, 100, i -> source.send("a", i, NOON.plusSeconds(i), "new")))
                .noneMatch(Receipt::acknowledged);
    }

    @Test
    void aRestartIsNoticedThoughItMeetsNoneOfTheFirstPositions() {
        rig.create("a", "host-1");
        sendAll(0, 40, i -> send(2 * i));
        sendAll(80, 200, this::send);
        assertThat(sendAll(0, 50, i -> source.send("a", 2L * i + 1, NOON.plusSeconds(2L * i), "new")))
                .noneMatch(Receipt::acknowledged);
    }

    @Test
    void aRecordFromAClockThatWasResetIsNoDuplicate() {
        rig.create("a", "host-1");
        sendAll(0, 200, this::send);
        assertThat(rig.await(source.send("a", 100, Instant.ofEpochSecond(100), "new"))
                        .problem())
                .isEqualTo(Problem.NUMBER_REUSED);
    }

    @Test
    void aLongReplayWithNoTimesMayPauseBetweenItsPages() {
        rig.create("a", "host-1");
        sendAll(0, 1_500, i -> source.send("a", i, "x"));
        List<CompletableFuture<Receipt>> replay = new ArrayList<>();
        for (int position = 0; position < 1_500; position++) {
            replay.add(source.send("a", position, "x"));
            if (position % 500 == 499) {
                rig.world.runFor(300 * World.MILLI);
            }
        }
        assertThat(replay.stream().map(rig::await)).allMatch(Receipt::acknowledged);
    }

    @Test
    void soMayOneWhosePagesAreShortAndForManyAgents() {
        source = source.creating(Rig.TYPE);
        sendAll(0, 1_000, i -> source.send("a" + i % 10, i, "x"));
        List<CompletableFuture<Receipt>> replay = new ArrayList<>();
        for (int position = 0; position < 1_000; position++) {
            replay.add(source.send("a" + position % 10, position, "x"));
            if (position % 100 == 99) {
                rig.world.runFor(400 * World.MILLI);
            }
        }
        assertThat(replay.stream().map(rig::await)).allMatch(Receipt::acknowledged);
    }

    @KnownIssue
    void aCounterThatWasFalselyDeclaredNeverToRestartGivesNoDuplicate() {
        rig.create("a", "host-1");
        sendAll(0, 200, this::send);

        Receipt ofNewRecord = rig.await(source.send("a", 100, NOON.plusSeconds(100), "new"));
        ExpectedFailure.rightBehaviour(() -> assertThat(ofNewRecord.status()).isNotEqualTo(Receipt.Status.DUPLICATE));
    }
}
