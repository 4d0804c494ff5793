package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.world.SimMachine;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Until an upgrade is finalised, a source that declares nothing still works, by the rules of level 7. */
class UndeclaredReceiptsTest {
    private static final Instant NOON = Instant.parse("2020-01-01T12:00:00Z");

    private final Rig rig = new Rig(3, 3, 4, 2, Tuning.DEFAULT, cluster -> {
        cluster.machines().forEach(machine -> machine.install(RollingUpgrade.PREVIOUS));
        cluster.hosts().forEach(SimHost::reportRelease);
    });
    private final Source source = new ReceiptSource(rig.client.source("ops/log", rig.await(rig.client.era())));

    @BeforeEach
    void installTheNewReleaseWithoutFinalising() {
        rig.create("a", "host-1");
        for (SimMachine machine : rig.cluster.machines()) {
            if (!rig.cluster.clientMachines().contains(machine)) {
                machine.kill();
                machine.install(Release.CURRENT);
                rig.cluster.restart(machine);
                rig.runSeconds(4);
            }
        }
    }

    private CompletableFuture<Receipt> send(int position) {
        return source.send("a", position, NOON.plusSeconds(position), "r" + position);
    }

    private List<Receipt> sendAll(int from, int until, IntFunction<CompletableFuture<Receipt>> send) {
        return IntStream.range(from, until).mapToObj(send).toList().stream()
                .map(rig::await)
                .toList();
    }

    private void expectNoDuplicate(CompletableFuture<Receipt> ofNewRecord) {
        Receipt receipt = rig.await(ofNewRecord);
        ExpectedFailure.rightBehaviour(() -> assertThat(receipt.status()).isNotEqualTo(Receipt.Status.DUPLICATE));
    }

    @Test
    void newRecordsWithNoTimeAreNotTakenForOldOnes() {
        sendAll(0, 74, i -> source.send("a", i, "old" + i));

        assertThat(sendAll(33, 44, i -> source.send("a", i, "new" + i)))
                .extracting(Receipt::problem)
                .containsOnly(Problem.TOO_OLD);
        assertThat(sendAll(57, 60, i -> source.send("a", i, i == 57 ? "new" : "old" + i))
                        .getFirst()
                        .problem())
                .as("though a few behind it match")
                .isEqualTo(Problem.TOO_OLD);
    }

    @Test
    void oneFastClockHidesNoLaterRestart() {
        sendAll(0, 74, i -> i == 12 ? source.send("a", i, NOON.plusSeconds(9_000), "fast") : send(i));

        assertThat(rig.await(source.send("a", 44, NOON.plusSeconds(84), "new")).problem())
                .isEqualTo(Problem.TOO_OLD);
    }

    @KnownIssue
    void aCounterThatStartsAgainPastTheFirstRecordsWithOldTimesGivesNoDuplicate() {
        sendAll(0, 200, this::send);

        expectNoDuplicate(source.send("a", 100, NOON.plusSeconds(100), "new"));
    }

    @KnownIssue
    void aPositionThatWasSkippedWithoutAWordManyGapsAgoIsNoDuplicate() {
        sendAll(0, 400, i -> send(3 * i));

        expectNoDuplicate(send(151));
    }
}
