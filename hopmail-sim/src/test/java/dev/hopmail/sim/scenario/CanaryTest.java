package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Message;
import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.CanaryPlan;
import dev.hopmail.client.CanaryStatus.State;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimCanaries;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What {@code CanarySimulation} meets seldom or never. */
class CanaryTest {
    private static final CanaryPlan BRIEF =
            CanaryPlan.of(30, 60).soak(Duration.ofSeconds(2)).turns(3);
    private static final List<String> INSIDE = Rig.numbered("a", 40).stream()
            .filter(new Canary(0, 1, 30)::includes)
            .toList();
    private static final String FIRST = INSIDE.getFirst();
    private static final String SECOND = INSIDE.getLast();
    private static final String OUTSIDER = Rig.numbered("a", 40).stream()
            .filter(Predicate.not(new Canary(0, 1, 60)::includes))
            .findFirst()
            .orElseThrow();

    private final Rig rig = new Rig();
    private final SimCanaries canaries = new SimCanaries(rig.cluster, rig.client);

    @BeforeEach
    void create() {
        rig.create(FIRST, "host-1");
        rig.create(SECOND, "host-5");
        rig.create(OUTSIDER, "host-3");
    }

    private static void candidate(Turn turn, Message message) {
        switch (message.as(String.class)) {
            case "throw" -> throw new IllegalStateException("a bug");
            case "reject" -> turn.reject("not understood");
            case "tell" -> turn.send(OUTSIDER, "news");
            default -> {}
        }
    }

    private long start(CanaryPlan plan) {
        long id = canaries.start(plan, Map.of(Rig.TYPE, _ -> CanaryTest::candidate))
                .id();
        rig.runSeconds(0.5);
        return id;
    }

    private void giveTurns(int count) {
        Rig.numbered("fine", count).forEach(text -> rig.send(SECOND, text));
    }

    private void assertWithdrawnFor(String... words) {
        rig.until(() -> !canaries.latest().running());
        assertThat(canaries.latest().state()).isEqualTo(State.WITHDRAWN);
        assertThat(canaries.latest().share()).isEqualTo(30);
        assertThat(canaries.latest().detail()).contains(words);
    }

    private boolean paused(String agent) {
        return rig.inspect(agent).phase() == AgentInfo.Phase.PAUSED;
    }

    private void oldCodeFailsOn(String text) {
        rig.on(text, (_, _) -> {
            throw new IllegalStateException("the old code cannot");
        });
    }

    @Test
    void itsMailPausesAnAgentOnTheOldCode() {
        oldCodeFailsOn("news");
        start(BRIEF);
        rig.send(FIRST, "tell");

        assertWithdrawnFor(OUTSIDER, "the old code cannot");
        rig.runSeconds(10);
        assertThat(paused(OUTSIDER)).isTrue();
        assertThat(rig.count(Counter.TURNS_FAILED))
                .as("it is resumed only once")
                .isEqualTo(6);
    }

    @Test
    void earlierPausesAndAnOperatorsAreNeitherHarmNorUndone() {
        oldCodeFailsOn("old");
        rig.send(OUTSIDER, "old");
        rig.until(() -> paused(OUTSIDER));
        long id = start(BRIEF.tolerating(1, 0));
        rig.send(FIRST, "throw");
        rig.until(() -> paused(FIRST));
        rig.await(rig.client.pause(FIRST));
        giveTurns(3);
        rig.until(() -> canaries.latest().share() == 60);

        canaries.end(id, false);
        rig.runSeconds(3);

        assertThat(List.of(FIRST, OUTSIDER)).allMatch(this::paused);
        assertThat(rig.count(Counter.TURNS_FAILED)).isEqualTo(6);
    }

    @Test
    void rejectionsPastTheLimitAreHarm() {
        start(BRIEF.turns(10).tolerating(0, 20));
        rig.send(FIRST, "reject");
        rig.send(FIRST, "reject");
        rig.runSeconds(3);
        assertThat(canaries.latest().running()).isTrue();

        rig.send(FIRST, "reject");

        assertWithdrawnFor("3 messages", "not understood");
    }

    @Test
    void anOutsidersRejectionOfABroadcastIsNoHarm() {
        rig.on("odd", (turn, _) -> turn.reject("as usual"));
        start(BRIEF);
        for (String id : Rig.numbered("storm", 20)) {
            assertThat(rig.await(rig.client.broadcast(
                                    id, AgentFilter.all().onHost("host-3").ofType(Rig.TYPE), "odd"))
                            .receivers())
                    .isOne();
        }
        rig.runSeconds(3);

        assertThat(canaries.latest().running()).isTrue();
    }

    @Test
    void aRejectionOutlastsItsDepotsLeader() {
        start(BRIEF);
        Runnable hear = rig.drop(RosterFrame.CanaryHealth.class::isInstance);
        rig.send(FIRST, "reject");
        rig.runSeconds(0.2);
        rig.leaderOf(rig.depotOf("host-1")).machine().kill();
        rig.runSeconds(5);
        hear.run();

        assertWithdrawnFor(FIRST, "not understood");
    }

    @Test
    void aRejectionAfterAStepsLastAnswerCountsInTheNextStep() {
        start(BRIEF);
        rig.runSeconds(3);
        // The depot of FIRST has answered the round that this holds open.
        Runnable hear = rig.drop(frame -> frame instanceof RosterFrame.CanaryHealth health && health.turns() > 0);
        giveTurns(3);
        rig.runSeconds(1.5);
        rig.send(FIRST, "reject");
        rig.runSeconds(0.2);
        hear.run();
        rig.until(() -> !canaries.latest().running());

        assertThat(canaries.latest().share()).isEqualTo(60);
        assertThat(canaries.latest().detail()).contains("a message was rejected");
    }

    @Test
    void rejectionsThatOneStepToleratedDoNotCountInTheNext() {
        start(BRIEF.turns(10).tolerating(0, 20));
        rig.runSeconds(2);
        rig.send(FIRST, "reject");
        rig.send(FIRST, "reject");
        giveTurns(8);
        rig.until(() -> canaries.latest().share() == 60);
        rig.leaderOf(ClusterMap.ROSTER).machine().kill();
        rig.runSeconds(5);
        rig.send(FIRST, "reject");
        giveTurns(9);
        rig.until(() -> !canaries.latest().running());

        assertThat(canaries.latest().state()).isEqualTo(State.PROMOTED);
    }

    @Test
    void turnsOutlastElectionsAsRejectionsDo() {
        start(BRIEF.soak(Duration.ofSeconds(20)).tolerating(0, 10));
        rig.runSeconds(2);
        Rig.numbered("fine", 30).forEach(text -> rig.send(FIRST, text));
        rig.send(FIRST, "reject");
        rig.runSeconds(0.2);
        for (int group : List.of(rig.depotOf("host-1"), ClusterMap.ROSTER)) {
            var leader = rig.leaderOf(group);
            leader.machine().kill();
            rig.runSeconds(3);
            rig.cluster.restart(leader.machine());
            rig.runSeconds(3);
        }
        rig.until(() -> !canaries.latest().running() || canaries.latest().share() == 60);

        assertThat(canaries.latest().state()).isEqualTo(State.RUNNING);
    }

    @Test
    void usualRejectionsBeforeTheJarArrivesDoNotWithdrawIt() {
        CompletableFuture<Void> fetched = new CompletableFuture<>();
        rig.cluster.hosts().forEach(host -> host.holdCodeUntil(fetched));
        rig.on("odd", (turn, _) -> turn.reject("as usual"));
        start(BRIEF.tolerating(0, 10));
        rig.runSeconds(2);
        giveTurns(30);
        rig.send(SECOND, "odd");
        rig.runSeconds(3);
        fetched.complete(null);
        rig.runSeconds(2);
        giveTurns(5);
        rig.runSeconds(5);
        assertThat(canaries.latest().running()).isTrue();
        assertThat(canaries.latest().share())
                .as("the old code's turns widen nothing")
                .isEqualTo(30);

        giveTurns(5);
        rig.until(() -> canaries.latest().share() == 60);
    }

    @Test
    void noOrderHidesAPauseAndAnAgentCountsOnce() {
        start(BRIEF.tolerating(1, 0));
        rig.send(FIRST, "throw");
        rig.until(() -> paused(FIRST));
        rig.move(FIRST, "host-3");
        assertThatThrownBy(() -> rig.await(rig.client.retry(FIRST))).hasMessageContaining("paused again");
        rig.runSeconds(3);
        assertThat(canaries.latest().running()).isTrue();

        rig.await(rig.client.pause(FIRST));
        rig.send(SECOND, "throw");
        assertWithdrawnFor("2 agents were paused");
    }

    @Test
    void aCandidateThatKillsHostsIsWithdrawn() {
        canaries.start(BRIEF, Map.of(Rig.TYPE, host -> (_, _) -> {
            host.crash();
            rig.world.after(10 * World.SECOND, () -> rig.cluster.restart(host.machine()));
        }));
        rig.runSeconds(1);
        rig.send(FIRST, "deadly");

        assertWithdrawnFor(FIRST, "its host died");
        assertThat(rig.awaitDiary(FIRST, 1)).containsExactly("deadly");
    }

    @Test
    void anAgentWhoseLastAttemptFailsAfterTheWithdrawalIsResumed() {
        rig.allowBlocking();
        long id = canaries.start(BRIEF, Map.of(Rig.TYPE, _ -> (_, _) -> {
                    Fiber.sleep(3 * World.SECOND);
                    throw new IllegalStateException("a slow bug");
                }))
                .id();
        rig.runSeconds(1);
        rig.send(FIRST, "slow");
        rig.until(() -> rig.count(Counter.TURNS_FAILED) == 2);
        rig.runSeconds(1);

        canaries.end(id, false);

        assertThat(rig.awaitDiary(FIRST, 1)).containsExactly("slow");
        assertThat(rig.count(Counter.TURNS_FAILED)).isEqualTo(3);
    }

    @Test
    void aPausedAgentCountsWhileItIsBetweenDepots() {
        start(BRIEF);
        Runnable hear = rig.drop(RosterFrame.CanaryHealth.class::isInstance);
        rig.send(FIRST, "throw");
        rig.until(() -> paused(FIRST));
        Runnable deliver = rig.drop(ParcelFrame.Piece.class::isInstance);
        new RosterDesk(rig).ask(new RosterRequest.MoveHosts(List.of("host-1"), rig.depotOf("host-3")));
        rig.until(() -> rig.sum(DepotStatus::parcels) == 1);
        giveTurns(3);
        hear.run();

        assertWithdrawnFor(FIRST);
        deliver.run();
        assertThat(rig.awaitDiary(FIRST, 1)).containsExactly("throw");
    }

    @Test
    void aPausedAgentCannotHideAtADepotThatHasAnswered() {
        start(BRIEF);
        Runnable hear = rig.drop(frame -> frame instanceof RosterFrame.CanaryHealth health && health.paused() > 0);
        rig.send(FIRST, "throw");
        rig.until(() -> paused(FIRST));
        giveTurns(3);
        for (String host : List.of("host-3", "host-1", "host-3", "host-1")) {
            rig.move(FIRST, host);
            rig.runSeconds(2);
        }
        hear.run();

        assertWithdrawnFor(FIRST);
    }

    @Test
    void aPauseOutlastsItsDepotsLeader() {
        start(BRIEF);
        Runnable hear = rig.drop(RosterFrame.CanaryHealth.class::isInstance);
        rig.send(FIRST, "throw");
        rig.until(() -> paused(FIRST));
        rig.leaderOf(rig.depotOf("host-1")).machine().kill();
        rig.runSeconds(5);
        giveTurns(3);
        hear.run();

        assertWithdrawnFor(FIRST);
        assertThat(rig.awaitDiary(FIRST, 1)).containsExactly("throw");
    }

    @Test
    void aNewLeaderCallsNoRoundCleanAtFirst() {
        start(BRIEF);
        rig.leaderOf(rig.depotOf("host-1")).machine().kill();
        giveTurns(3);

        rig.until(() -> canaries.latest().detail().contains("before its election"));
        assertThat(canaries.latest().share()).isEqualTo(30);
        rig.until(() -> canaries.latest().share() == 60);
    }

    @Test
    void aSilentDepotHoldsTheStep() {
        start(BRIEF);
        Runnable hear = rig.drop(frame -> frame instanceof RosterFrame.CanaryHealth health && health.turns() == 0);
        giveTurns(3);
        rig.runSeconds(20);
        assertThat(canaries.latest().share()).isEqualTo(30);
        assertThat(canaries.latest().detail()).contains("3 of 3 turns", "does not answer");

        hear.run();

        rig.until(() -> canaries.latest().share() == 60);
    }

    @Test
    void otherDeploysWaitAndALatePromotionIsRefused() {
        long id = start(BRIEF);
        RosterDesk desk = new RosterDesk(rig);
        assertThatThrownBy(() -> desk.deploy(7)).hasMessageContaining("is being tried on 30%");
        assertThatThrownBy(() -> desk.ask(new RosterRequest.Activate(1))).hasMessageContaining("is being tried");
        rig.send(FIRST, "throw");
        assertWithdrawnFor("a bug");

        assertThatThrownBy(() -> canaries.end(id, true)).hasMessageContaining("withdrawn already");
        start(BRIEF);
        assertThatThrownBy(() -> canaries.end(id, true)).hasMessageContaining("no canary with the id");
        assertThat(desk.current().map().bundle()).isZero();
    }

    @Test
    void oneThatWasComparedWithAVersionThatIsNoLongerActiveIsRefused() {
        RosterDesk desk = new RosterDesk(rig);
        desk.deploy(7);
        rig.until(() -> desk.current().map().bundle() == 1);
        desk.deploy(8);
        rig.until(() -> desk.current().map().bundle() == 2);
        byte[] jar = {9};
        var candidate = new RosterRequest.Deploy(Bundle.digestOf(List.of(jar)), 1, "app.jar", List.of(), false);
        desk.ask(new RosterRequest.PutPiece(candidate.sha256(), 1, 0, jar));

        assertThatThrownBy(() -> desk.ask(new RosterRequest.StartCanary(candidate, BRIEF, 1)))
                .hasMessageContaining("version 2 is active now");
        desk.ask(new RosterRequest.StartCanary(candidate, BRIEF, 2));
        assertThat(canaries.latest().running()).isTrue();
    }

    @Test
    void aRestoreOntoEmptyDisksWithdrawsItAndResumesItsAgents() {
        start(BRIEF.tolerating(1, 0));
        rig.send(FIRST, "throw");
        rig.until(() -> paused(FIRST));
        Backup backup = new Backup(rig.cluster);
        for (SimServer server : rig.cluster.servers()) {
            server.machine().kill();
            server.swapFolder(server.folder().empty());
            rig.cluster.restart(server.machine());
        }

        assertThat(backup.restore().map().canary()).isNull();
        rig.runSeconds(10);

        ClientNode client = rig.newClient();
        assertThat(new SimCanaries(rig.cluster, client).latest().detail()).contains("restored");
        assertThat(rig.await(client.read(FIRST)).get(Rig.COUNT)).contains(1);
    }

    @Test
    void aClientOfTheLevelBeforeWorksMeanwhile() {
        start(BRIEF);
        SimMachine machine = rig.cluster.addClientMachine();
        machine.install(RollingUpgrade.PREVIOUS);
        ClientNode old = rig.cluster.connect(machine, Duration.ofSeconds(10));

        assertThat(rig.await(old.sender("ops/old").send(OUTSIDER, "hello").exceptionally(Receipt::of))
                        .acknowledged())
                .isTrue();
        assertThat(((RosterAnswer.Bundles) rig.await(old.call(ClusterMap.ROSTER, new RosterRequest.ListBundles())))
                        .canary())
                .isNotNull();
    }

    @Test
    void aShareIsAboutItsSizeAndLiesWithinEachLarger() {
        List<String> names = Rig.numbered("feeder-", 100_000);
        List<String> few = names.stream().filter(new Canary(9, 2, 1)::includes).toList();

        assertThat(few).hasSizeBetween(900, 1_100).allMatch(new Canary(9, 2, 2)::includes);
        assertThat(few.stream().filter(new Canary(9, 3, 1)::includes)).hasSizeLessThan(50);
    }
}
