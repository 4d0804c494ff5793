package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.WaitsEndTest.limitMemory;
import static dev.hopmail.sim.scenario.WaitsEndTest.padded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.uplink.DepotFrame;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing passes a creation's message, even if it waits for memory while its agent has other turns. */
class FirstMessageTest {
    private final Rig rig = new Rig();

    /** Its timers fire while its first message is on the link. */
    private void createHeldNewborn() {
        limitMemory(rig, 16 << 20);
        rig.create("creator", "host-3");
        rig.on("create", (turn, _) -> turn.create("newborn", Rig.TYPE, "host-1", padded("first", 1_000_000)));
        rig.on("arrival", (turn, _) -> {
            if (turn.self().equals("newborn") && turn.get(Rig.COUNT, 0) == 0) {
                turn.setTimer("a", Duration.ZERO);
                turn.setTimer("b", Duration.ZERO);
            }
        });
        rig.on("first", (turn, _) -> turn.set(StateKey.bytes("ballast"), new byte[20 << 20]));
        AtomicBoolean sent = new AtomicBoolean();
        // A link keeps one agent's mail in order, so what follows it waits too.
        Runnable deliver = rig.network.hold(frame -> {
            if (frame instanceof DepotFrame.Deliver mail && mail.entry().bytes() > 100_000) {
                sent.set(true);
            }
            return sent.get() && frame instanceof DepotFrame.Deliver;
        });
        rig.send("creator", "create");
        rig.runSeconds(0.3);
        deliver.run();
        rig.until(() -> rig.alerts().contains("memory-held newborn"));
    }

    @Test
    void anotherSendersMailDoesNotPassIt() {
        createHeldNewborn();
        rig.move("newborn", "host-5");
        rig.send("newborn", "other");
        rig.runSeconds(3);
        limitMemory(rig, 128 << 20);

        assertThat(rig.awaitDiary("newborn", 4)).containsExactly("timer a", "timer b", "first", "other");
    }

    /** By then other mail would have passed any later message. */
    @ParameterizedTest
    @ValueSource(strings = {"agent", "client", "source"})
    void norDoesItAfterALongWait(String creator) {
        limitMemory(rig, 16 << 20);
        rig.create("creator", "host-3");
        rig.on("create", (turn, _) -> turn.create("newborn", Rig.TYPE, "host-1", "first"));
        rig.on("first", (turn, _) -> turn.set(StateKey.bytes("ballast"), new byte[13 << 20]));
        switch (creator) {
            case "agent" -> rig.send("creator", "create");
            case "client" -> rig.await(rig.client.create("newborn", Rig.TYPE, "host-1", "first"));
            default -> rig.await(creatingSource().send("newborn", 1, "first"));
        }
        rig.until(() -> rig.alerts().contains("memory-held newborn"));
        rig.send("newborn", "other");
        rig.runSeconds(13);

        assertThat(rig.inspect("newborn").mailbox()).isEqualTo(2);
    }

    @Test
    void returnedMailDoesNotPassIt() {
        rig.create("archive", "host-3");
        rig.await(rig.client.retire("archive"));
        rig.on("timer a", (turn, _) -> turn.send("archive", "hello"));
        createHeldNewborn();
        rig.runSeconds(3);

        assertThat(rig.diary("newborn")).contains("timer a").doesNotContain("returned hello");
        assertThat(rig.inspect("newborn").mailbox()).isEqualTo(2);
    }

    @Test
    void otherMailIsHandledOnceItHasBeenPurged() {
        createHeldNewborn();
        rig.await(rig.client.pause("newborn"));
        rig.await(rig.client.purge("newborn"));
        rig.await(rig.client.resume("newborn"));

        rig.await(rig.client.sender("ops/other").send("newborn", "other"));

        assertThat(rig.awaitDiary("newborn", 3)).containsExactly("timer a", "timer b", "other");
    }

    private Source creatingSource() {
        return new ReceiptSource(rig.client
                        .source("ops/log", rig.await(rig.client.era()))
                        .neverRestarts())
                .creating(Rig.TYPE);
    }

    @Test
    void mailThatWaitedForTheNameDoesNotPassASourcesRecord() {
        List<String> names = Rig.numbered("f", 20);
        rig.create("neighbour", "host-1");
        rig.on("tell", (turn, _) -> names.forEach(name -> turn.send(name, "other")));
        rig.send("neighbour", "tell");
        rig.runSeconds(1);

        for (String name : names) {
            assertThat(rig.await(creatingSource().send(name, 1, "first")).status())
                    .isEqualTo(Receipt.Status.SAVED);
        }
        rig.runSeconds(5);

        assertThat(names).extracting(rig::diary).containsOnly(List.of("first", "other"));
    }

    @Test
    void aRecordThatMustFollowAnotherCreatesNothing() {
        Source plain = new ReceiptSource(
                rig.client.source("ops/log", rig.await(rig.client.era())).neverRestarts());
        assertThat(rig.await(plain.send("f", 1, "first")).problem()).isEqualTo(Problem.UNKNOWN_AGENT);

        assertThat(rig.await(creatingSource().send("f", 2, "second")).problem()).isEqualTo(Problem.OUT_OF_ORDER);
        assertThat(rig.copies()).isZero();
    }

    @Test
    void theLargestRecordFitsInItsAgentsParcel() {
        Payload largest = new Payload("", new byte[Limits.MESSAGE_BYTES]);

        assertThat(rig.await(creatingSource().send("f", 1, largest)).status()).isEqualTo(Receipt.Status.SAVED);
    }

    /** The creator's earlier mail is lost until the result is run. */
    private Runnable createBehindEarlierMail() {
        rig.create("creator", "host-3");
        rig.on("write", (turn, _) -> turn.send("newborn", "early"));
        rig.on("create", (turn, _) -> turn.create("newborn", Rig.TYPE, "host-1", "first"));
        rig.send("creator", "write");
        rig.runSeconds(1);
        Runnable deliver = rig.drop(frame -> frame instanceof Envelope envelope
                && envelope.body() instanceof Body.Mail mail
                && mail.sender().equals("creator")
                && mail.spawn() == null
                && envelope.seek() != 0);
        rig.send("creator", "create");
        rig.runSeconds(3);
        return deliver;
    }

    @Test
    void aStrangersMailDoesNotPassOneThatIsBehindItsCreatorsEarlierMail() {
        Runnable deliver = createBehindEarlierMail();
        var _ = rig.sender.send("newborn", "other");
        rig.runSeconds(1);
        deliver.run();

        assertThat(rig.awaitDiary("newborn", 2)).startsWith("early", "first");
    }

    /** The new agent's district, its creator's, and a third. */
    @ParameterizedTest
    @ValueSource(strings = {"host-1", "host-3", "host-5"})
    void anAgentsMailWaitsQuietlyForItAcrossAHop(String host) {
        rig.create("stranger", host);
        rig.on("tell", (turn, _) -> turn.send("newborn", "other"));
        Runnable deliver = createBehindEarlierMail();
        rig.send("stranger", "tell");
        rig.runSeconds(1);
        rig.move("newborn", "host-5");
        rig.runSeconds(2);
        deliver.run();

        assertThat(rig.awaitDiary("newborn", 3)).containsExactly("early", "first", "other");
        assertThat(rig.count(Counter.MESSAGES_REFUSED)).isLessThan(5);
    }

    @Test
    void aSourcesRecordWaitsForIt() {
        Runnable deliver = createBehindEarlierMail();
        assertThat(rig.await(creatingSource().send("newborn", 1, "other")).problem())
                .isEqualTo(Problem.OVERLOADED);
        deliver.run();
        rig.awaitDiary("newborn", 2);
        rig.await(creatingSource().send("newborn", 1, "other"));

        assertThat(rig.awaitDiary("newborn", 3)).containsExactly("early", "first", "other");
    }

    private List<String> returned() {
        return rig.diary("creator").stream()
                .filter(line -> line.startsWith("returned"))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecallTakesBackAllButOneThatHasMadeItsAgent(boolean discard) {
        rig.on("follow", (turn, _) -> turn.send("newborn", "late"));
        var _ = createBehindEarlierMail();
        rig.await(rig.sender.ask("creator", "follow"));
        rig.await(rig.client.recall("creator", "newborn", discard));
        rig.send("newborn", "other");

        assertThat(rig.awaitDiary("newborn", 1)).containsExactly("first", "other");
        assertThat(returned()).isEqualTo(discard ? List.of() : List.of("returned early", "returned late"));
    }

    /** Either the bar that brings it is lost, or that bar's answer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItDoesAcrossHopsAndElections(boolean arrives) {
        var _ = createBehindEarlierMail();
        AtomicBoolean brought = new AtomicBoolean();
        Runnable mend = rig.drop(frame -> {
            if (frame instanceof Envelope envelope && envelope.body() instanceof Body.Bar bar && bar.first() != null) {
                brought.set(true);
                return !arrives;
            }
            return brought.get() && Rig.carries(frame, Body.Barred.class);
        });
        var recall = rig.client.recall("creator", "newborn", false);
        rig.until(brought::get);
        rig.runSeconds(3);
        rig.move("creator", "host-5");
        rig.move("newborn", "host-6");
        rig.leaderOf(rig.depotOf("host-5")).machine().kill();
        mend.run();
        rig.await(recall);

        assertThat(rig.awaitDiary("newborn", 1)).containsExactly("first");
        assertThat(returned()).containsExactly("returned early");
    }

    @Test
    void itComesBackIfItsAgentHasRetired() {
        var _ = createBehindEarlierMail();
        var _ = rig.client.retire("newborn");
        rig.runSeconds(1);
        rig.await(rig.client.recall("creator", "newborn", false));
        rig.runSeconds(1);

        assertThat(returned()).containsExactly("returned early", "returned first");
    }
}
