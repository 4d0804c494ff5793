package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.AgentRequest.Verb;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.Precondition;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An order acts at most once, and never after its refusal or after a later order. */
class LateOrderTest {
    private final Rig rig = new Rig();

    @BeforeEach
    void createAgent() {
        rig.create("a", "host-1");
    }

    /** Holds the first copy of each call with that verb, and lets its repeats through. */
    private Runnable holdFirstCopies(Verb verb) {
        return rig.network.hold(frame -> Calling.called(frame) instanceof AgentRequest.Command order
                && order.verb() == verb
                && ((CallFrame.Call) frame).id() > 0);
    }

    private void giveManyOrders() {
        for (int i = 0; i < 40; i++) {
            assertThat(Calling.problem(rig, rig.client.withdraw("a", "none"))).isEqualTo(Problem.CONFLICT);
        }
    }

    private List<String> audited() {
        return rig.await(rig.client.audit()).stream().map(AuditEntry::action).toList();
    }

    @Test
    void aCopyOfAPurgeThatComesMinutesLateDropsNothing() {
        rig.await(rig.client.pause("a"));
        rig.send("a", "stale");
        Runnable release = holdFirstCopies(Verb.PURGE);
        rig.await(rig.client.purge("a"));
        giveManyOrders();
        rig.send("a", "later");
        rig.runSeconds(180);

        release.run();
        rig.runSeconds(1);
        rig.await(rig.client.resume("a"));

        assertThat(audited()).containsOnlyOnce("purge");
        assertThat(rig.awaitDiary("a", 1)).containsExactly("later");
    }

    @Test
    void aLateCopyOfAMoveDoesNotUndoTheNextOne() {
        Runnable release = holdFirstCopies(Verb.MOVE);
        rig.move("a", "host-3");
        rig.move("a", "host-5");
        giveManyOrders();

        release.run();
        rig.runSeconds(3);

        assertThat(rig.hostOf("a")).isEqualTo("host-5");
    }

    @Test
    void anOrderThatTimedOutIsVoidOnceALaterOneIsAnswered() {
        ClientNode hasty = rig.cluster.connect(rig.cluster.addClientMachine(), Duration.ofSeconds(2));
        Runnable release = rig.network.hold(
                frame -> Calling.forwarded(frame) instanceof AgentRequest.Command order && order.verb() == Verb.PAUSE);
        assertThat(Calling.problem(rig, hasty.pause("a"))).isEqualTo(Problem.TIMEOUT);
        rig.await(rig.client.resume("a"));

        release.run();
        rig.runSeconds(1);

        assertThat(rig.inspect("a").phase()).isNotEqualTo(AgentInfo.Phase.PAUSED);
    }

    @Test
    void anOrderForAnUnknownAgentIsNotObeyedByOneThatTakesTheName() {
        Runnable release = holdFirstCopies(Verb.RETIRE);
        assertThat(Calling.problem(rig, rig.client.retire("b"))).isEqualTo(Problem.UNKNOWN_AGENT);
        rig.create("b", "host-1");

        release.run();
        rig.runSeconds(1);

        rig.send("b", "alive");
    }

    @Test
    void anOrderWhoseAnswerWasLostAndWhoseTokenIsForgottenIsNotObeyedAgain() {
        AtomicBoolean obeyed = new AtomicBoolean();
        Runnable mend = rig.drop(frame -> frame instanceof CallFrame.Return answer
                ? answer.answer() instanceof ServerAnswer.Done && answer.depot() != 0 && !obeyed.getAndSet(true)
                : obeyed.get()
                        && Calling.called(frame) instanceof AgentRequest.Command order
                        && order.verb() == Verb.PAUSE);
        CompletableFuture<Void> paused = rig.client.pause("a");
        rig.until(obeyed::get);
        giveManyOrders();

        mend.run();

        assertThat(Calling.problem(rig, paused)).isEqualTo(Problem.TIMEOUT);
        assertThat(audited()).containsOnlyOnce("pause");
    }

    @Test
    void manyOrdersAtOnceAreEachObeyedOnce() {
        List<CompletableFuture<Void>> orders =
                IntStream.range(0, 100).mapToObj(_ -> rig.client.pause("a")).toList();

        orders.forEach(rig::await);

        assertThat(audited()).filteredOn("pause"::equals).hasSize(100);
    }

    private CompletableFuture<Answer> order(Verb verb, String argument, Precondition given) {
        return rig.client.order("a", verb, argument, given);
    }

    private Precondition now(long token) {
        return new Precondition(rig.await(rig.client.era()), rig.inspect("a").orders(), token);
    }

    private boolean mayHaveActed(CompletableFuture<Answer> stale) {
        rig.until(stale::isDone);
        return ((Precondition.Failed) stale.exceptionNow()).mayHaveActed();
    }

    @Test
    void anOrderWithAnOldCountIsNotRenewed() {
        rig.await(rig.client.pause("a"));
        Precondition heldUp = now(1);
        rig.await(rig.client.purge("a"));
        rig.send("a", "later");

        assertThat(mayHaveActed(order(Verb.PURGE, "", heldUp))).isFalse();
        giveManyOrders();
        assertThat(mayHaveActed(order(Verb.PURGE, "", heldUp))).isTrue();

        rig.await(rig.client.resume("a"));
        assertThat(rig.awaitDiary("a", 1)).containsExactly("later");
    }

    @Test
    void aRepeatWithAnOldCountGetsTheFirstAnswer() {
        rig.await(rig.client.pause("a"));
        Precondition given = now(1);
        rig.await(order(Verb.PURGE, "", given));
        rig.send("a", "later");

        rig.await(order(Verb.PURGE, "", given));

        rig.await(rig.client.resume("a"));
        assertThat(rig.awaitDiary("a", 1)).containsExactly("later");
    }

    @Test
    void aCopyOfARefusedMoveIsNotObeyedOnceItsCauseHasGone() {
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Drain(List.of("host-3"), true)));
        rig.runSeconds(2);
        Precondition given = now(1);
        assertThat(Calling.problem(rig, order(Verb.MOVE, "host-3", given))).isEqualTo(Problem.CONFLICT);
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Drain(List.of("host-3"), false)));
        rig.runSeconds(2);

        assertThat(Calling.problem(rig, order(Verb.MOVE, "host-3", given))).isEqualTo(Problem.CONFLICT);

        assertThat(rig.hostOf("a")).isEqualTo("host-1");
        assertThat(Calling.problem(rig, order(Verb.MOVE, "nowhere", now(2)))).isEqualTo(Problem.UNKNOWN_HOST);
    }

    @Test
    void aRosterOrderWithAnOldCountIsNotRenewed() {
        var drain = new RosterRequest.Drain(List.of("host-3"), true);
        long count = rig.await(rig.client.rosterOrders());
        rig.await(rig.client.order(drain, new Precondition(rig.await(rig.client.era()), count, 1)));
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Drain(List.of("host-3"), false)));

        rig.await(rig.client.order(drain, new Precondition(rig.await(rig.client.era()), count, 1)));
        assertThat(mayHaveActed(rig.client.order(drain, new Precondition(rig.await(rig.client.era()), count, 2))))
                .isFalse();

        assertThat(audited()).containsOnlyOnce("drain");
    }

    @Test
    void anOpeningThatNamesAnOldEpochFencesNobody() {
        long first = rig.await(rig.client.openLane("ops", "a")).epoch();
        long second = rig.await(rig.client.openLane("ops", "a")).epoch();

        for (long epoch : List.of(first, AgentRequest.Open.VACANT)) {
            assertThat(rig.await(rig.client.replaceLane("ops", "a", epoch, 1))).isEqualTo(new AgentAnswer.Held(second));
        }
        assertThat(rig.await(rig.client.replaceLane("ops", "a", second, 1))).isInstanceOf(AgentAnswer.Opened.class);
    }
}
