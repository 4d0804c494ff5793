package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Payload;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mail that an operator takes back either was saved already, or never is, whatever copies are still on their way. */
class RecallTest {
    private final Rig rig = Rig.brisk();
    private final List<Envelope> delayed = new ArrayList<>();

    @BeforeEach
    void createTheSender() {
        rig.create("s", "host-1");
        for (String text : List.of("one", "two", "three")) {
            rig.on("send " + text, (turn, _) -> turn.send("r", text));
        }
    }

    private void send(String text) {
        rig.await(rig.sender.ask("s", "send " + text));
        rig.runSeconds(0.2);
    }

    private Runnable delayMail() {
        return rig.drop(frame -> Rig.carries(frame, Body.Mail.class) && delayed.add((Envelope) frame));
    }

    private void recall(boolean discard) {
        rig.await(rig.client.recall("s", null, discard));
        rig.until(() -> rig.inspect("s").outbox() == 0);
    }

    private void deliverTheDelayedCopies(int group) {
        deliverTheDelayedCopies(rig.leaderOf(group), group);
    }

    private void deliverTheDelayedCopies(SimServer server, int group) {
        assertThat(delayed).isNotEmpty();
        int source = rig.depotOf("host-1");
        SimNode thread = rig.leaderOf(source).members().get(source).thread();
        ClusterMap.Server target =
                rig.cluster.founding().server(server.machine().name());
        thread.execute(() -> {
            Link link = thread.connect(target.name(), target.address(), group);
            delayed.forEach(link::send);
            thread.schedule(World.SECOND, link::close);
        });
        rig.runSeconds(2);
    }

    private List<String> returned() {
        rig.runSeconds(1);
        return rig.diary("s").stream()
                .filter(line -> line.startsWith("returned"))
                .toList();
    }

    @Test
    void whatWasSavedStaysAndOnlyTheRestReturns() {
        rig.create("r", "host-3");
        Runnable acknowledge = rig.drop(frame -> Rig.carries(frame, Body.Response.class));
        send("one");
        Runnable resume = delayMail();
        send("two");
        recall(false);
        acknowledge.run();
        resume.run();

        deliverTheDelayedCopies(rig.depotOf("host-3"));
        rig.until(() -> rig.inspect("r").lanes() == 0);
        deliverTheDelayedCopies(rig.depotOf("host-3"));
        send("three");

        assertThat(returned()).containsExactly("returned two");
        assertThat(rig.awaitDiary("r", 2)).containsExactly("one", "three");
        assertThat(rig.await(rig.client.audit()))
                .anyMatch(entry ->
                        entry.action().equals("recall") && entry.detail().equals("2 messages, to all"));
    }

    @Test
    void recalledMailIsNotSentWhileItsBarIsOnTheWay() {
        rig.create("r", "host-3");
        Runnable resume = delayMail();
        send("one");
        Runnable bar = rig.drop(frame -> Rig.carries(frame, Body.Bar.class));
        var recall = rig.client.recall("s", null, true);
        rig.runSeconds(1);

        resume.run();
        send("two");
        rig.runSeconds(5);
        bar.run();

        rig.await(recall);
        rig.until(() -> rig.inspect("s").outbox() == 0);
        assertThat(rig.awaitDiary("r", 1)).containsExactly("two");
    }

    @Test
    void aLongOutboxIsNotSentBetweenTheReturnsOfItsParts() {
        rig.create("r", "host-3");
        rig.on("flood", (turn, _) -> Rig.numbered("letter-", 500).forEach(text -> turn.send("r", text)));
        Runnable resume = delayMail();
        for (int i = 0; i < 20; i++) {
            rig.await(rig.sender.ask("s", "flood"));
        }
        rig.await(rig.client.pause("s"));

        var recall = rig.client.recall("s", null, false);
        rig.until(() -> rig.inspect("s").outbox() < 10_000);
        resume.run();

        rig.await(recall);
        assertThat(rig.inspect("s").mailbox()).isEqualTo(10_000);
        assertThat(rig.diary("r")).isEmpty();
    }

    @Test
    void aFirstCopyThatItsRepeatOvertookReachesNoHandler() {
        AtomicInteger runs = new AtomicInteger();
        rig.on("two", (_, _) -> runs.incrementAndGet());
        var _ = rig.drop(frame -> Rig.carries(frame, Body.AskMark.class));
        rig.create("r", "host-3");
        send("one");
        Runnable resume = delayMail();
        send("two");
        resume.run();
        rig.awaitDiary("r", 2);

        deliverTheDelayedCopies(rig.depotOf("host-3"));

        assertThat(runs).hasValue(1);
    }

    @Test
    void aBarOutlastsItsLane() {
        rig.create("r", "host-3");
        Runnable sweep = rig.drop(frame -> Rig.carries(frame, Body.AskMark.class));
        send("one");
        Runnable resume = delayMail();
        send("two");
        recall(false);
        resume.run();
        assertThat(rig.inspect("r").lanes()).isOne();
        sweep.run();
        rig.until(() -> rig.inspect("r").lanes() == 0);

        deliverTheDelayedCopies(rig.depotOf("host-3"));

        assertThat(rig.diary("r")).containsExactly("one");
        assertThat(returned()).containsExactly("returned two");
    }

    @Test
    void aSenderNeverVouchesForMailThatItsReceiverHasBarred() {
        rig.create("r", "host-3");
        Runnable resume = delayMail();
        send("one");
        Runnable answer = rig.drop(frame -> Rig.carries(frame, Body.Barred.class));
        var recalled = rig.client.recall("s", "r", false);
        rig.runSeconds(1);
        resume.run();
        deliverTheDelayedCopies(rig.depotOf("host-3"));
        send("two");
        rig.runSeconds(5);
        assertThat(rig.diary("r")).isEmpty();
        answer.run();
        rig.await(recalled);

        assertThat(rig.awaitDiary("r", 1)).containsExactly("two");
        assertThat(returned()).containsExactly("returned one");
    }

    @Test
    void discardedMailNeverReachesAnAgentThatIsCreatedLater() {
        Runnable resume = delayMail();
        send("one");
        recall(true);
        resume.run();
        rig.create("r", "host-3");

        deliverTheDelayedCopies(rig.depotOf("host-3"));
        send("two");

        assertThat(rig.awaitDiary("r", 1)).containsExactly("two");
        assertThat(returned()).isEmpty();
    }

    @Test
    void aRecalledCreationCreatesNothing() {
        rig.on("create", (turn, _) -> turn.create("r", Rig.TYPE, "host-3", "one"));
        Runnable resume = delayMail();
        rig.await(rig.sender.ask("s", "create"));
        rig.runSeconds(0.2);
        recall(false);
        resume.run();

        deliverTheDelayedCopies(rig.home());

        assertThat(returned()).containsExactly("returned one");
        assertThatThrownBy(() -> rig.inspect("r")).hasMessageContaining("no agent is named r");
    }

    @Test
    void theOrderOutlastsAHopAndAChangeOfLeaderAndLetsARetiringAgentEnd() {
        send("one");
        Runnable ask = rig.drop(frame -> Rig.carries(frame, Body.Bar.class));
        var recalled = rig.client.recall("s", "r", true);
        rig.runSeconds(1);
        rig.move("s", "host-5");
        rig.await(rig.client.retire("s"));
        rig.leaderOf(rig.depotOf("host-5")).machine().kill();
        rig.runSeconds(3);
        ask.run();

        rig.await(recalled);
        rig.until(() -> rig.copies() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mailThatIsBeingRecalledKeepsItsFate(boolean discard) {
        send("one");
        Runnable ask = rig.drop(frame -> Rig.carries(frame, Body.Bar.class));
        var first = rig.client.recall("s", "r", discard);
        rig.runSeconds(1);
        var contrary = List.of(rig.client.recall("s", "r", !discard), rig.client.recall("s", null, !discard));
        var alike = rig.client.recall("s", null, discard);
        rig.runSeconds(1);
        ask.run();
        rig.await(first);
        rig.await(alike);

        assertThat(returned()).hasSize(discard ? 0 : 1);
        contrary.forEach(order -> assertThatThrownBy(() -> rig.await(order)).hasMessageContaining("an earlier recall"));
    }

    @Test
    void anOrderAboutNoMailIsRefused() {
        send("one");
        assertThatThrownBy(() -> rig.await(rig.client.recall("s", "typo", false)))
                .hasMessageContaining("no mail waits in the outbox of s for typo");
    }

    @Test
    void purgingNeedsAPauseAndTellsWhoeverWaitsForAReply() {
        assertThatThrownBy(() -> rig.await(rig.client.purge("s"))).hasMessageContaining("pause it first");
        rig.await(rig.client.pause("s"));
        var lane = rig.await(rig.client.openLane("ops/n", "s"));
        rig.await(rig.client.post(lane, 1, Payload.of("dropped"), null));
        rig.await(rig.client.purge("s"));
        rig.send("s", "kept");
        rig.await(rig.client.resume("s"));

        assertThat(rig.awaitDiary("s", 1)).containsExactly("kept");
        assertThatThrownBy(() -> rig.await(rig.client.awaitReply(lane, 1))).hasMessageContaining("took no effect");
    }

    @Test
    void aPurgeAfterARecallDropsWhatWasSavedJustBeforeTheBar() {
        rig.create("r", "host-3");
        rig.await(rig.client.pause("r"));
        Runnable resume = delayMail();
        send("one");
        Runnable ask = rig.drop(frame -> Rig.carries(frame, Body.Bar.class));
        var purged = rig.client.recall("s", null, true).thenCompose(_ -> rig.client.purge("r"));
        rig.runSeconds(1);
        resume.run();
        deliverTheDelayedCopies(rig.depotOf("host-3"));
        ask.run();
        rig.await(purged);
        rig.await(rig.client.resume("r"));
        send("two");

        assertThat(rig.awaitDiary("r", 1)).containsExactly("two");
    }

    @Test
    void aPurgeSparesMailThatHasComeBack() {
        send("one");
        rig.await(rig.client.pause("s"));
        recall(false);
        rig.await(rig.client.purge("s"));
        rig.await(rig.client.resume("s"));

        assertThat(returned()).containsExactly("returned one");
    }

    @Test
    void aDiscardedCreationDoesNotComeBackWhenItsHomeRefusesIt() {
        rig.on("create", (turn, _) -> turn.create("r", Rig.TYPE, "host-3", "one"));
        Runnable resume = delayMail();
        rig.await(rig.sender.ask("s", "create"));
        Runnable answer = rig.drop(frame -> Rig.carries(frame, Body.Barred.class));
        var recalled = rig.client.recall("s", null, true);
        rig.runSeconds(1);
        resume.run();
        deliverTheDelayedCopies(rig.home());
        answer.run();
        rig.await(recalled);

        assertThat(returned()).isEmpty();
        assertThat(rig.inspect("s").outbox()).isZero();
    }

    @Test
    void aDeposedHomeDoesNotCallSavedMailUnsaved() {
        SimServer deposed = rig.leaderOf(rig.home());
        String elsewhere = Stream.of("host-1", "host-3", "host-5")
                .filter(host -> !rig.leaderOf(rig.depotOf(host)).equals(deposed))
                .findFirst()
                .orElseThrow();
        rig.move("s", elsewhere);
        rig.on("stray", (turn, _) -> turn.send("nobody", "stray"));
        send("one");
        rig.await(rig.sender.ask("s", "stray"));
        // This raises the home's floor, so that the next recall has nothing to commit there.
        rig.await(rig.client.recall("s", "nobody", true));
        rig.runSeconds(1);

        long wakes = rig.world.now() + 20 * World.SECOND;
        deposed.machine().process().pause(20 * World.SECOND);
        Network.Tap cut = (from, to, frame, _) ->
                !(frame instanceof LogFrame && (from.equals(deposed.machine()) || to.equals(deposed.machine())));
        rig.network.tap(cut);
        Runnable acknowledge = rig.drop(frame -> Rig.carries(frame, Body.Response.class)
                && !(frame instanceof Envelope envelope
                        && envelope.body() instanceof Body.Response response
                        && response.verdict() != Body.Verdict.SAVED));
        rig.create("r", elsewhere.equals("host-3") ? "host-5" : "host-3");
        rig.awaitDiary("r", 1);
        Runnable ask = rig.drop(frame -> Rig.carries(frame, Body.Bar.class) && delayed.add((Envelope) frame));
        var recalled = rig.client.recall("s", "r", false);
        rig.world.runFor(wakes - rig.world.now() - 100 * World.MILLI);
        ask.run();
        Network.Tap onlyToTheDeposed =
                (_, to, frame, _) -> to.equals(deposed.machine()) || !Rig.carries(frame, Body.Bar.class);
        rig.network.tap(onlyToTheDeposed);
        deliverTheDelayedCopies(deposed, rig.home());
        rig.network.untap(onlyToTheDeposed);
        rig.network.untap(cut);
        acknowledge.run();
        rig.await(recalled);

        assertThat(rig.diary("r")).containsExactly("one");
        assertThat(returned()).isEmpty();
    }
}
