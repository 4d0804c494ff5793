package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Sender;
import dev.hopmail.core.call.AgentRequest.Verb;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.Precondition;
import dev.hopmail.core.depot.leader.query.Rejections;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a caller is told stays true of its own call, whatever has become of the agent since. */
class TrueAnswersTest {
    private final Rig rig = new Rig();

    @BeforeEach
    void createAgent() {
        rig.create("a", "host-1");
    }

    /** An order that can be given again under the same tag. */
    private Supplier<Answer> tagged(Verb verb, String argument) {
        long orders = rig.inspect("a").orders();
        Precondition tag = new Precondition(rig.await(rig.client.era()), orders, orders + 77);
        return () -> rig.await(rig.client.order("a", verb, argument, tag));
    }

    private void pauseOn(String text) {
        rig.on(text, (_, _) -> {
            throw new IllegalStateException("a bug");
        });
        rig.send("a", text);
        rig.until(() -> rig.inspect("a").phase() == AgentInfo.Phase.PAUSED);
    }

    private void hopTo(String host) {
        rig.on("go", (turn, _) -> turn.hop(host));
        rig.send("a", "go");
        rig.until(() -> rig.hostOf("a").equals(host));
    }

    @Test
    void aRepeatedMoveGetsItsFirstAnswerAfterTheAgentHasHoppedOn() {
        for (String host : List.of("host-1", "host-3", "host-6")) {
            Supplier<Answer> move = tagged(Verb.MOVE, host);
            Answer first = move.get();
            hopTo("host-5");

            assertThat(move.get()).isEqualTo(first);
            assertThat(rig.hostOf("a")).isEqualTo("host-5");
        }
    }

    @Test
    void aRepeatedRetryGetsItsFirstAnswer() {
        pauseOn("bad");
        Supplier<Answer> failed = tagged(Verb.RETRY, "");
        assertThatThrownBy(failed::get).hasMessageContaining("paused again");
        rig.on("bad", (_, _) -> {});
        Supplier<Answer> passed = tagged(Verb.RETRY, "");
        Answer first = passed.get();

        assertThatThrownBy(failed::get).hasMessageContaining("paused again");
        pauseOn("worse");
        assertThat(passed.get()).isEqualTo(first);
    }

    @Test
    void anAskThatWasNeverSentIsNotCalledSaved() {
        rig.on("job0", (turn, _) -> turn.retire());
        Sender sender = rig.cluster
                .connect(rig.cluster.addClientMachine(), Duration.ofMinutes(3))
                .sender("ops/jobs");
        rig.await(sender.ask("a", "hello"));
        Runnable hear = rig.drop(CallFrame.Return.class::isInstance);
        List<CompletableFuture<Problem>> ends = Rig.numbered("job", 300).stream()
                .map(job -> sender.ask("a", job)
                        .handle((_, thrown) -> thrown instanceof HopmailException e ? e.problem() : Problem.INVALID))
                .toList();
        rig.until(() -> rig.copies() == 0);
        hear.run();

        assertThat(rig.await(ends.getLast())).isIn(Problem.RETIRED, Problem.OUT_OF_ORDER);
    }

    @Test
    void aPausedAgentThatHasEndedIsInNoAlertOrListing() {
        pauseOn("bad");
        rig.await(rig.client.retire("a"));
        rig.await(rig.client.purge("a"));
        rig.runSeconds(3);

        assertThatThrownBy(() -> rig.inspect("a")).hasMessageContaining("has retired");
        assertThat(rig.await(rig.client.agents(new ServerRequest.ListAgents("", 10, "", "", "", null))))
                .isEmpty();
        assertThat(rig.alerts()).isEmpty();
        assertThat(rig.leaderOf(rig.depotOf("host-1"))
                        .members()
                        .get(rig.depotOf("host-1"))
                        .service()
                        .agents())
                .isZero();
    }

    @Test
    void anAgentThatRejectsMailInTwoDistrictsHasOneAlert() {
        rig.on("bad", (turn, _) -> turn.reject("it makes no sense"));
        for (String host : List.of("host-3", "host-5", "host-3")) {
            rig.move("a", host);
            rig.send("a", "bad");
            rig.runSeconds(1);
        }

        assertThat(Rejections.merged(rig.depots().stream()
                        .flatMap(depot -> depot.alerts().stream())
                        .toList()))
                .singleElement()
                .satisfies(
                        alert -> assertThat(alert.detail()).contains("3 messages in 2 districts", "it makes no sense"));
    }

    @Test
    void aRetirementHasOneRecordAsSoonAsTheAgentHasEnded() {
        rig.send("a", "from outside");
        rig.await(rig.client.retire("a"));
        rig.runSeconds(0.2);
        assertThat(life()).containsExactly("created", "retired");

        rig.runSeconds(90);
        assertThat(life()).containsExactly("created", "retired");
    }

    private List<String> life() {
        return rig.await(rig.client.feed(FeedQuery.of("agents").agent("a"), FeedPage.START)).records().stream()
                .map(FeedRecord::topic)
                .toList();
    }

    @Test
    void closingAClientEndsItsWaitForAFeed() {
        SimMachine machine = rig.cluster.addClientMachine();
        SimNode thread = machine.boot(rig.network, new Identity(Identity.Role.ADMIN, "ops"))
                .newNode(Link.SUPERVISOR);
        // As a real client's does, its thread stops once the closing has run.
        ClientNode client = new ClientNode(
                thread,
                rig.cluster.founding().map().seeds(),
                Duration.ofSeconds(30),
                null,
                () -> thread.execute(machine::kill));
        thread.run(client);
        CompletableFuture<FeedPage> read =
                client.feed(FeedQuery.of("emits").waiting(Duration.ofSeconds(20)), FeedPage.END);
        rig.runSeconds(3.123);
        client.close();
        rig.runSeconds(1);

        assertThat(read).isCompletedExceptionally();
    }
}
