package dev.hopmail.sim.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Payload;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants each kind of wrong answer, and sees the right checker catch it. */
class LedgerTest {
    private final World world = new World(1);
    private final Ledger ledger = new Ledger(world);

    private void commit(String agent, Step.Deed... deeds) {
        int turns = ledger.oneIncarnation().turns(agent);
        commit(agent, turns + 1, new Step("h", 1, turns, turns + 1, List.of(deeds)));
    }

    private void commit(String agent, long turn, Step step) {
        ledger.turnCommitted(agent, step.incarnation(), turn, step.host(), Step.CODEC.encode(step));
    }

    private void expect(String message) {
        assertThatThrownBy(() -> world.runFor(1)).isInstanceOf(Violation.class).hasMessageContaining(message);
    }

    @Test
    void aDouble() {
        commit("s", new Step.Sent("a", 1));
        commit("a", new Step.Applied("s", 1));
        world.runFor(1);
        commit("a", new Step.Applied("s", 1));
        expect("AppliedOnce");
    }

    @Test
    void aReordering() {
        commit("s", new Step.Sent("a", 1), new Step.Sent("a", 2));
        commit("a", new Step.Applied("s", 2));
        commit("a", new Step.Applied("s", 1));
        expect("SenderOrder");
    }

    @Test
    void aLoss() {
        commit("s", new Step.Sent("a", 1));
        assertThat(ledger.owed().orElseThrow()).startsWith("NeverLost");
        ledger.appliedOnce().acknowledged(ledger.outsideLetter("ops", "ops", "a"));
        assertThat(ledger.owed().orElseThrow()).startsWith("AppliedOnce");
    }

    @Test
    void mailForAnotherAgent() {
        commit("s", new Step.Sent("a", 1));
        commit("b", new Step.Applied("s", 1));
        expect("NeverLost");
    }

    @Test
    void mailFromATurnThatNeverCommitted() {
        commit("a", new Step.Applied("s", 1));
        expect("never committed");
    }

    @Test
    void anOlderIncarnationsTurn() {
        commit("a", 1, new Step("h2", 2, 0, 5, List.of()));
        commit("a", 2, new Step("h1", 1, 5, 6, List.of()));
        expect("OneIncarnation");
    }

    @Test
    void aTurnOnAStaleState() {
        commit("a", 1, new Step("h", 1, 0, 5, List.of()));
        commit("a", 2, new Step("h", 1, 0, 6, List.of()));
        expect("ran on a state");
    }

    @Test
    void aCancelledTimerThatFires() {
        commit("a", new Step.TimerSet("t", 1), new Step.TimerCancelled("t"));
        commit("a", new Step.TimerFired("t", 1));
        expect("TimersOnce");
    }

    private void arrive(String host, int incarnation, Arrival.Cause cause, Step.Deed deed) {
        List<Step.Deed> deeds = List.of(new Step.Arrived(host, incarnation, cause), deed);
        commit("a", incarnation, new Step(host, incarnation, incarnation - 1, incarnation, deeds));
    }

    @ParameterizedTest
    @CsvSource({"LOCAL_BREAKER,REFUSED", "LOCAL_BREAKER,UNKNOWN", "COIL,REFUSED"})
    void aLocalEffectThatIsGivenUpForAHop(DeviceKind kind, Outcome.Status status) {
        arrive("h1", 1, Arrival.Cause.CREATED, new Step.Commanded("a#1", kind, "", "d", 1, false));
        arrive("h2", 2, Arrival.Cause.HOPPED, new Step.Heard("a#1", status));
        expect("may be given up false");
    }

    @Test
    void aCrashExcusesOnlyTheEffectsThatItCutShort() {
        arrive("h1", 1, Arrival.Cause.CREATED, new Step.Commanded("a#1", DeviceKind.LOCAL_BREAKER, "", "d", 1, false));
        arrive("h2", 2, Arrival.Cause.RECOVERED, new Step.Heard("a#1", Outcome.Status.REFUSED));
        arrive("h3", 3, Arrival.Cause.HOPPED, new Step.Commanded("a#2", DeviceKind.LOCAL_BREAKER, "", "d", 2, false));
        world.runFor(1);
        commit("a", 4, new Step("h3", 3, 3, 4, List.of(new Step.Heard("a#2", Outcome.Status.REFUSED))));
        expect("a#2 is REFUSED");
    }

    @Test
    void aStayingAgentThatIsRescued() {
        arrive("h1", 1, Arrival.Cause.CREATED, new Step.AskedToStay(true));
        arrive("h2", 2, Arrival.Cause.RECOVERED, new Step.AskedToStay(false));
        expect("Stays");
    }

    @Test
    void mailThatComesBackThoughItWasSentAfterTheRecall() {
        commit("s", new Step.Sent("a", 1));
        ledger.neverLost().recalling("s", "a", false).answered();
        commit("s", new Step.Sent("a", 2), new Step.Returned("a", 1));
        world.runFor(1);
        commit("s", new Step.Returned("a", 2));
        expect("nobody recalled it");
    }

    @Test
    void recalledMailThatIsLostOrHasBothFates() {
        commit("s", new Step.Sent("a", 1));
        ledger.neverLost().recalling("s", null, false).answered();
        assertThat(ledger.owed().orElseThrow()).contains("neither applied nor returned");
        commit("s", new Step.Returned("a", 1));
        commit("a", new Step.Applied("s", 1));
        expect("returned and then applied");
    }

    @Test
    void mailThatIsLostOrComesBackAfterARefusedDiscard() {
        commit("s", new Step.Sent("a", 1));
        NeverLost.Recall discard = ledger.neverLost().recalling("s", null, true);
        assertThat(ledger.neverLost().owed()).isEmpty();
        discard.refused();
        assertThat(ledger.owed().orElseThrow()).contains("neither applied nor returned");
        commit("s", new Step.Returned("a", 1));
        expect("nobody recalled it");
    }

    @Test
    void purgedMailThatIsAppliedAndLaterMailThatIsNot() {
        Letter before = ledger.outsideLetter("ops", "ops", "a");
        ledger.appliedOnce().acknowledged(before);
        ledger.purged("a", ledger.purging("a"));
        assertThat(ledger.owed()).isEmpty();
        ledger.appliedOnce().acknowledged(ledger.outsideLetter("ops", "ops", "a"));
        assertThat(ledger.owed()).isPresent();
        commit("a", new Step.Applied("@ops", before.id()));
        expect("purged and then applied");
    }

    @Test
    void afterARestoreOnlyALockExcusesASentCommandThatIsGivenUp() {
        ledger.rewind(0, ledger.mark(), Map.of());
        sendAndGiveUp(1, "it was not sent, since a restore has locked d of h");
        world.runFor(1);
        sendAndGiveUp(2, "no answer");
        expect("a#2 is UNKNOWN");
    }

    private void sendAndGiveUp(int number, String why) {
        String id = "a#" + number;
        String device = "d" + number;
        commit("a", new Step.Commanded(id, DeviceKind.SHARED_BREAKER, "", device, number, false));
        ledger.effectsOnce().sent(new Connector.Command(id, "a", 1, device, Payload.of(Letter.encode(number, 0))));
        ledger.effectsOnce().told(new Outcome(id, device, Outcome.Status.UNKNOWN, why));
        commit("a", new Step.Heard(id, Outcome.Status.UNKNOWN));
    }

    @Test
    void aCoilThatIsRetried() {
        commit("a", new Step.Commanded("a#1", DeviceKind.COIL, "", "coil-1", 1, false));
        var command = new Connector.Command("a#1", "a", 1, "coil-1", Payload.of(Letter.encode(1, 0)));
        ledger.effectsOnce().sent(command);
        world.runFor(1);
        ledger.effectsOnce().sent(command);
        expect("EffectsOnce");
    }
}
