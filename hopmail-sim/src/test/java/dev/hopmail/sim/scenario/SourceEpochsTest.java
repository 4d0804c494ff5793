package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourcePosition;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What follows from a source's declared name, epochs and counter. */
class SourceEpochsTest {
    private final Rig rig = Rig.brisk();
    private final SourceRig records = new SourceRig(rig);
    private final Source source = records.source("ops/log");

    @BeforeEach
    void createTheAgent() {
        rig.create("a", "host-1");
    }

    @Test
    void equalRecordsOfTwoBootsBothActAndEachReplayIsADuplicate() {
        for (String boot : List.of("z", "b", "m", "a")) {
            assertThat(records.send(source.boot(boot), 0, 100)).containsExactly("0 SAVED");
        }
        rig.move("a", "host-5");
        for (String boot : List.of("b", "z", "a", "m")) {
            assertThat(records.send(source.boot(boot), 40, 41)).containsExactly("40 DUPLICATE");
            assertThat(records.send(source.boot(boot), 0, 101)).containsExactly("0 DUPLICATE", "100 SAVED");
        }
        records.assertActed(404);
        rig.await(rig.client.retire("a"));
        rig.until(() -> rig.copies() == 0);
        assertThat(records.send(source.boot("b"), 0, 102)).containsExactly("0 DUPLICATE", "101 RETIRED");
    }

    @Test
    void aClientKeepsTheOrderOfItsBoots() {
        List<CompletableFuture<Receipt>> sent = IntStream.range(0, 30)
                .mapToObj(i -> source.boot("b" + (9 - i / 10)).send("a", i % 10, "r" + i))
                .toList();
        sent.forEach(rig::await);
        assertThat(rig.awaitDiary("a", 30)).isEqualTo(Rig.numbered("r", 30));
    }

    @Test
    void aNewBootWaitsForAnEarlierBootsUnsettledRecord() {
        assertThat(rig.await(source.boot("z").send("b", 1, "open")).problem()).isEqualTo(Problem.UNKNOWN_AGENT);
        rig.create("b", "host-1");
        Receipt early = rig.await(source.boot("y").send("b", 1, "close"));
        assertThat(early.problem()).isEqualTo(Problem.OUT_OF_ORDER);
        assertThat(early.detail()).contains("position 1 of boot z");
        rig.await(source.boot("z").send("b", 1, "open"));
        rig.await(source.boot("y").send("b", 1, "close"));
        assertThat(rig.awaitDiary("b", 2)).containsExactly("open", "close");
    }

    @Test
    void aReplayTellsOfEachJumpAgain() {
        List<Long> told = sendWithJumps();
        assertThat(told).hasSize(90).contains(1L, 2L, 5L).startsWith(0L);
        assertThat(sendWithJumps()).isEqualTo(told);
    }

    private List<Long> sendWithJumps() {
        return IntStream.range(0, 90)
                .mapToObj(i -> source.boot("b" + i / 30).counting(0).send("a", 5 + i % 30 * 3 / 2 + i % 30 / 7, "x"))
                .toList()
                .stream()
                .map(sent -> rig.await(sent).missed())
                .toList();
    }

    @Test
    void aLogThatIsCutDeliversItsNewRecordsAndNoLateOldOne() {
        records.send(source.epoch(0), 0, 100);
        assertThat(records.send(source.epoch(2), 50, 70)).containsExactly("50 SAVED");
        assertThat(records.send(source.epoch(0), 0, 105)).containsExactly("0 DUPLICATE", "100 NUMBER_REUSED");
        assertThat(records.send(source.epoch(1), 200, 201)).containsExactly("200 NUMBER_REUSED");
        assertThat(records.send(source.epoch(2), 50, 71)).containsExactly("50 DUPLICATE", "70 SAVED");
        records.assertActed(121);
    }

    @Test
    void noEpochOfALogPassesARecordThatWasLeftUnsettled() {
        assertThat(rig.await(source.epoch(0).send("b", 7, "x")).problem()).isEqualTo(Problem.UNKNOWN_AGENT);
        rig.create("b", "host-1");
        assertThat(rig.await(source.epoch(1).send("b", 3, "x")).problem()).isEqualTo(Problem.OUT_OF_ORDER);
        assertThat(rig.await(source.epoch(0).send("b", 7, "x")).status()).isEqualTo(Receipt.Status.SAVED);
        assertThat(rig.await(source.epoch(1).send("b", 3, "x")).status()).isEqualTo(Receipt.Status.SAVED);
    }

    @Test
    void aSourceCannotNumberItsRecordsInTwoWays() {
        records.send(source.boot("b"), 0, 10);

        assertThat(records.send(source.neverRestarts(), 5, 6)).containsExactly("5 CONFLICT");
        assertThat(records.send(source.epoch(1), 5, 6)).containsExactly("5 CONFLICT");
        records.assertActed(10);
    }

    @Test
    void aFalseDeclarationIsCaughtInItsOwnBootAlone() {
        records.sendTimed(source.boot("a"), 0, 100, 0);
        records.sendTimed(source.boot("b"), 0, 100, 0);
        assertThat(records.sendTimed(source.boot("b"), 0, 60, 1)).containsExactly("0 NUMBER_REUSED", "32 TOO_OLD");
        assertThat(records.sendTimed(source.boot("a"), 0, 100, 0)).containsExactly("0 DUPLICATE");
    }

    @Test
    void aCounterReportsEachJumpOnceAndAgainToAReplay() {
        Source counter = source.counting(1);
        assertThat(missed(counter.boot("a"), 41, 42, 46, 47)).containsExactly(0L, 0L, 3L, 0L);
        assertThat(missed(counter.boot("b"), 1, 2)).containsExactly(0L, 0L);
        assertThat(missed(counter.boot("c"), 3)).containsExactly(2L);
        assertThat(missed(counter.boot("a"), 42, 46)).containsExactly(0L, 3L);
        assertThat(records.send(counter.boot("a"), 44, 45)).containsExactly("44 NUMBER_REUSED");
        assertThat(SourceTest.alertsOfLeaders(rig)).contains("source-gap a");
        rig.move("a", "host-5");
        assertThat(rig.await(rig.client.sources("a")))
                .containsExactly(new SourcePosition("ops/log", 3, false, "boot c", 5, "positions 1 to 2 of boot c"));
    }

    @Test
    void aReplayOfAnOldBootIsADuplicateHoweverItJumped() {
        Source counter = source.counting(1);
        missed(counter.boot("a"), 1, 3, 5, 7, 9, 11);
        missed(counter.boot("b"), 1);
        missed(counter.boot("c"), 1);
        assertThat(records.send(counter.boot("a"), 2, 6))
                .containsExactly("2 NUMBER_REUSED", "3 DUPLICATE", "4 NUMBER_REUSED", "5 DUPLICATE");
    }

    @Test
    void onlyPastItsLimitOfGapsIsAReplayTooOld() {
        rig.on("x", (turn, _) -> Rig.forgetLastLine(turn));
        Source counter = source.counting(1);
        missed(counter.boot("a"), 1, 3, 5, 7, 9);
        missed(
                counter.boot("b"),
                IntStream.rangeClosed(0, Limits.SOURCE_GAPS - 4)
                        .map(i -> 1 + 2 * i)
                        .toArray());
        missed(counter.boot("c"), 1);
        rig.move("a", "host-5");
        assertThat(records.send(counter.boot("a"), 2, 4)).containsExactly("2 NUMBER_REUSED", "3 DUPLICATE");
        assertThat(records.send(counter.boot("b"), 200, 202)).containsExactly("200 NUMBER_REUSED", "201 DUPLICATE");
        missed(counter.boot("c"), 3, 5);
        assertThat(records.send(counter.boot("a"), 1, 7))
                .containsExactly("1 DUPLICATE", "2 TOO_OLD", "5 DUPLICATE", "6 NUMBER_REUSED");
        records.assertActed(Limits.SOURCE_GAPS + 5);
    }

    private List<Long> missed(Source counter, int... positions) {
        return IntStream.of(positions)
                .mapToObj(
                        position -> rig.await(counter.send("a", position, "x")).missed())
                .toList();
    }

    @Test
    void pastItsLimitAnAgentRefusesABootAndDropsALogsOldestEpoch() {
        rig.on("x", (turn, _) -> Rig.forgetLastLine(turn));
        Source log = records.source("ops/other");
        for (int i = 0; i < Limits.EPOCHS; i++) {
            var _ = source.boot("b" + i).send("a", 1, "x");
            rig.await(log.epoch(i).send("a", i, "x"));
        }
        assertThat(rig.await(source.boot("one more").send("a", 1, "x")).detail())
                .contains("no room for another boot");
        source.giveUp("a");
        assertThat(records.send(log.epoch(Limits.EPOCHS), 9_000, 9_001)).containsExactly("9000 SAVED");
        rig.move("a", "host-5");
        assertThat(records.send(log.epoch(0), 0, 1)).containsExactly("0 TOO_OLD");
        assertThat(records.send(log.epoch(1), 1, 2)).containsExactly("1 DUPLICATE");
        assertThat(records.send(source.boot("b0"), 1, 3)).containsExactly("1 DUPLICATE", "2 SAVED");
    }

    @Test
    void aBadDeclarationIsRefusedAtOnce() {
        assertThatThrownBy(() -> source.boot("")).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> source.boot("b".repeat(65))).hasMessageContaining("64 characters");
        assertThatThrownBy(() -> source.epoch(-1)).hasMessageContaining("at least 0");
        assertThatThrownBy(() -> source.counting(-1)).hasMessageContaining("0 or above");
    }

    @Test
    void aRenamedClientGoesOnUnderTheOldNameWhileItHasTheGrant() {
        records.send(source.neverRestarts(), 0, 100);
        ClientNode renamed = rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(30), new Identity(Identity.Role.SEND, "ops-2"));
        long era = rig.await(renamed.era());
        Source same = new ReceiptSource(renamed.source("ops/log", era)).neverRestarts();
        assertThat(rig.await(same.send("a", 0, "x")).detail()).contains("hopmail allow ops-2 --source ops");
        CreationGrant grant = CreationGrant.ofSource("ops-2", "ops");
        records.order(new RosterRequest.Allow(grant, true));
        assertThat(records.send(same, 0, 101)).containsExactly("0 DUPLICATE", "100 SAVED");
        assertThat(records.send(new ReceiptSource(renamed.source("ops-3/log", era)), 0, 1))
                .containsExactly("0 DENIED");
        records.order(new RosterRequest.Allow(grant, false));
        assertThat(records.send(same, 101, 102)).containsExactly("101 DENIED");
    }

    @Test
    void aDevicesNameFollowsTheRegister() {
        assertThat(records.send(records.device("host-1", "r").boot("b"), 0, 1)).containsExactly("0 DENIED");
        records.order(new RosterRequest.AssignDevices("host-1", List.of("r"), false));
        assertThat(records.send(records.device("host-1", "r").boot("b"), 0, 100))
                .containsExactly("0 SAVED");
        assertThat(records.send(records.device("host-3", "r").boot("b"), 500, 501))
                .containsExactly("500 DENIED");
        assertThat(records.send(records.source("device:r").boot("b"), 500, 501)).containsExactly("500 DENIED");
        records.order(new RosterRequest.AssignDevices("host-3", List.of("r"), true));
        assertThat(records.send(records.device("host-3", "r").boot("b"), 0, 101))
                .containsExactly("0 DUPLICATE", "100 SAVED");
        assertThat(records.send(records.device("host-1", "r").boot("b"), 101, 102))
                .containsExactly("101 DENIED");
        records.assertActed(101);
    }
}
