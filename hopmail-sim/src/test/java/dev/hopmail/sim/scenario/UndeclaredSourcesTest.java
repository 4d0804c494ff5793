package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No record is judged unless its source has said how its positions go on. */
class UndeclaredSourcesTest {
    private final Rig rig = Rig.brisk();
    private final SourceRig records = new SourceRig(rig);
    private final Source undeclared = records.source("ops/log");

    @BeforeEach
    void createTheAgent() {
        rig.create("a", "host-1");
    }

    @Test
    void aRestartedCountersRecordThatEqualsAnOldOneIsNoDuplicate() {
        records.send(undeclared.neverRestarts(), 0, 10);
        assertThat(records.send(undeclared, 0, 10)).containsExactly("0 CONFLICT");
    }

    @Test
    void aRefusedRecordIsUnsettledAndActsOnceWhenItIsDeclared() {
        Receipt refusal = rig.await(undeclared.send("a", 0, "x"));
        assertThat(refusal.status()).isEqualTo(Receipt.Status.REFUSED);
        assertThat(Source.settles(refusal)).isFalse();
        assertThat(refusal.detail()).contains("ops/log", "neverRestarts", "boot", "epoch");
        assertThat(records.send(undeclared, 1, 2)).containsExactly("1 CONFLICT");
        records.assertActed(0);

        assertThat(records.send(undeclared.neverRestarts(), 0, 5)).containsExactly("0 SAVED");
        records.assertActed(5);
    }

    @Test
    void aCounterAloneIsNoDeclaration() {
        assertThat(records.send(undeclared.counting(0), 0, 3)).containsExactly("0 CONFLICT");
        assertThat(records.send(undeclared.counting(0).boot("b"), 0, 3)).containsExactly("0 SAVED");
    }

    @Test
    void itCreatesNoAgent() {
        assertThat(rig.await(undeclared.creating(Rig.TYPE).send("b", 0, "x")).problem())
                .isEqualTo(Problem.CONFLICT);
        assertThat(rig.await(undeclared.neverRestarts().send("b", 0, "x")).problem())
                .isEqualTo(Problem.UNKNOWN_AGENT);
    }

    @Test
    void aConnectorsEventsWaitAndRaiseAnAlert() {
        records.order(new RosterRequest.AssignDevices("host-1", List.of("r"), false));
        CompletableFuture<Receipt> sent = records.device("host-1", "r").send("a", 0, "x");
        rig.runSeconds(40);
        assertThat(sent).isNotDone();
        assertThat(SourceTest.alertsOfLeaders(rig)).contains("source-waits a");
        records.assertActed(0);
    }
}
