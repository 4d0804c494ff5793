package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Limits;
import dev.hopmail.client.Client;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourcePosition;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.load.Backups;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SourceTest {
    private static final Instant NOON = Instant.parse("2020-01-01T12:00:00Z");

    private final Rig rig = Rig.brisk();

    private Source source(Client client) {
        return new ReceiptSource(client.source("ops/log", rig.await(client.era()))).neverRestarts();
    }

    private List<Receipt> send(Source source, String prefix, int count) {
        return IntStream.range(0, count).mapToObj(i -> source.send("a", 3L * i, prefix + i)).toList().stream()
                .map(rig::await)
                .toList();
    }

    @Test
    void aReplayTakesNoEffectAfterHopsAndSweeps() {
        rig.create("a", "host-1");
        assertThat(send(source(rig.client), "r", 600)).allMatch(receipt -> receipt.status() == Receipt.Status.SAVED);
        rig.move("a", "host-5");
        rig.runSeconds(10);
        assertThat(send(source(rig.newClient()), "r", 700))
                .allMatch(receipt -> receipt.status()
                        == (receipt.number() < 1_800 ? Receipt.Status.DUPLICATE : Receipt.Status.SAVED));
        assertThat(rig.awaitDiary("a", 700)).isEqualTo(Rig.numbered("r", 700));
        assertThat(rig.await(rig.client.sources("a"))).containsExactly(new SourcePosition("ops/log", 2_097, false));
    }

    @Test
    void aCounterThatStartsAgainIsNeverCalledADuplicate() {
        rig.create("a", "host-1");
        send(source(rig.client), "old", 100);
        assertThat(send(source(rig.client), "new", 100))
                .noneMatch(Receipt::acknowledged)
                .allMatch(Source::settles)
                .allMatch(receipt -> receipt.detail().contains("each boot its own id"));
        assertThat(rig.await(rig.client.sources("a")).getFirst().reused()).isTrue();
        rig.await(rig.client.forgetSourcesAcceptingRepeats("a", "ops"));
        assertThat(send(source(rig.client), "new", 100)).allMatch(receipt -> receipt.status() == Receipt.Status.SAVED);
    }

    @Test
    void theSameContentAtALaterTimeIsNewAtAnyPosition() {
        rig.create("a", "host-1");
        for (int position : List.of(0, 50, 99)) {
            Source source = new ReceiptSource(rig.client.source("ops/" + position, rig.await(rig.client.era())))
                    .neverRestarts();
            IntStream.range(0, 100).forEach(i -> rig.await(source.send("a", i, NOON.plusSeconds(i), "open")));
            assertThat(rig.await(source.send("a", position, NOON.plusSeconds(position), "open"))
                            .status())
                    .isEqualTo(Receipt.Status.DUPLICATE);
            assertThat(rig.await(source.send("a", position, NOON.plusSeconds(200), "open"))
                            .problem())
                    .isEqualTo(Problem.NUMBER_REUSED);
        }
    }

    @Test
    void aRetiredAgentsHomeStillKnowsWhatWasSaved() {
        rig.create("a", "host-1");
        send(source(rig.client), "r", 2);
        rig.await(rig.client.retire("a"));
        rig.until(() -> rig.copies() == 0);
        assertThat(send(source(rig.client).creating(Rig.TYPE), "r", 3))
                .extracting(Receipt::problem)
                .containsExactly(null, null, Problem.RETIRED);
    }

    @Test
    void noRecordPassesOneThatWasLeftUnsettled() {
        assertThat(rig.await(source(rig.client).send("a", 1, "first")).problem())
                .isEqualTo(Problem.UNKNOWN_AGENT);
        rig.create("a", "host-1");
        assertThat(rig.await(source(rig.client).send("a", 2, "second")).problem())
                .isEqualTo(Problem.OUT_OF_ORDER);
        assertThat(rig.await(source(rig.client).send("a", 1, "first"))).matches(Receipt::acknowledged);
        assertThat(rig.await(source(rig.client).send("a", 3, "third")).problem())
                .isEqualTo(Problem.OUT_OF_ORDER);
        source(rig.client).giveUp("a");
        assertThat(rig.await(source(rig.client).send("a", 4, "fourth"))).matches(Receipt::acknowledged);
        assertThat(rig.awaitDiary("a", 2)).containsExactly("first", "fourth");
    }

    @Test
    void creatingNeedsAGrant() {
        ClientNode scada = rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(30), new Identity(Identity.Role.SEND, "scada"));
        long era = rig.await(scada.era());
        Source source = new ReceiptSource(scada.source("scada/alarms", era).neverRestarts()).creating(Rig.TYPE);
        assertThat(rig.await(source.send("f-1", 1, "trip")).problem()).isEqualTo(Problem.DENIED);
        CreationGrant grant = new CreationGrant("scada", Rig.TYPE, "f-");
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Allow(grant, true)));
        assertThat(rig.await(source.send("f-1", 1, "trip")).status()).isEqualTo(Receipt.Status.SAVED);
        assertThat(rig.await(source.send("f-1", 1, "trip")).status()).isEqualTo(Receipt.Status.DUPLICATE);
        assertThat(rig.await(source.send("g-1", 1, "trip")).problem()).isEqualTo(Problem.DENIED);
        assertThat(rig.await(source.creating("Other").send("f-2", 1, "trip")).problem())
                .isEqualTo(Problem.DENIED);
        assertThat(rig.await(new ReceiptSource(scada.source("ops/log", era).neverRestarts()).send("f-1", 1, "trip"))
                        .problem())
                .isEqualTo(Problem.DENIED);
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Allow(grant, false)));
        rig.runSeconds(2);
        assertThat(rig.await(source.send("f-3", 1, "trip")).problem()).isEqualTo(Problem.DENIED);
        assertThat(rig.awaitDiary("f-1", 1)).containsExactly("trip");
    }

    @Test
    void aPatientSourceWaitsForRoomAndSaysWhy() {
        Rig slow = Rig.forBacklogs();
        slow.create("a", "host-1");
        Runnable unblock = slow.block("a");
        slow.on("x", (turn, _) -> Rig.forgetLastLine(turn));
        List<Problem> heard = new ArrayList<>();
        Source source = new ReceiptSource(slow.client
                        .source("ops/log", slow.await(slow.client.era()))
                        .neverRestarts())
                .retrying((_, failure) -> heard.add(failure.problem()));
        int count = Limits.MAILBOX_MESSAGES + 1_000;
        List<CompletableFuture<Receipt>> sent = IntStream.range(0, count)
                .mapToObj(i -> source.send("a", i, "x"))
                .toList();
        slow.until(() -> !heard.isEmpty());
        assertThat(heard).containsOnly(Problem.OVERLOADED);
        assertThat(sent.getLast()).isNotDone();
        slow.runSeconds(40);
        assertThat(alertsOfLeaders(slow)).contains("source-waits a");
        unblock.run();
        assertThat(sent.stream().map(slow::await)).allMatch(Receipt::acknowledged);
        slow.until(() -> slow.handled("a") == count);
    }

    @Test
    void anAgentHopsWithItsLimitOfSourcesAndRefusesOneMore() {
        rig.create("a", "host-1");
        long era = rig.await(rig.client.era());
        IntFunction<CompletableFuture<Receipt>> send = i -> new ReceiptSource(
                        rig.client.source("ops/" + "s".repeat(150) + i, era).neverRestarts())
                .send("a", 7, "x");
        assertThat(IntStream.range(0, Limits.SOURCES).mapToObj(send).toList().stream()
                        .map(rig::await))
                .allMatch(Receipt::acknowledged);
        assertThat(rig.await(send.apply(-1)).detail()).contains("limit of 4096 sources");
        rig.move("a", "host-5");
        assertThat(rig.await(rig.client.sources("a"))).hasSize(Limits.SOURCES);
        rig.await(rig.client.pause("a"));
        rig.await(rig.client.sender("ops/waits").send("a", "x"));
        rig.await(rig.client.forgetSourcesAcceptingRepeats("a", "ops/" + "s".repeat(150) + 0));
        assertThat(rig.await(send.apply(-1)).detail()).as("while mail waits").contains("limit of 4096 sources");
        rig.await(rig.client.resume("a"));
        rig.until(() -> rig.handled("a") == Limits.SOURCES + 1);
        rig.runSeconds(1);
        assertThat(rig.await(send.apply(-1)).status()).isEqualTo(Receipt.Status.SAVED);
        rig.await(rig.client.retire("a"));
        rig.until(() -> rig.copies() == 0);
        assertThat(rig.await(send.apply(4_000)).status()).isEqualTo(Receipt.Status.DUPLICATE);
    }

    @Test
    void aLaneOfTheSameNameIsApart() {
        rig.create("a", "host-1");
        Source source = new ReceiptSource(
                rig.client.source("ops/test", rig.await(rig.client.era())).neverRestarts());
        for (int i = 0; i < 20; i++) {
            CompletableFuture<Receipt> record = source.send("a", i, "record" + i);
            rig.world.runFor(100L * i * World.MICRO);
            rig.send("a", "post" + i);
            assertThat(rig.await(record).status()).isEqualTo(Receipt.Status.SAVED);
        }
        assertThat(rig.awaitDiary("a", 40)).hasSize(40).doesNotHaveDuplicates();
    }

    @Test
    void aReplayAfterARestoreTripsNoBreakerAgain() {
        rig.on("trip", (turn, _) -> turn.effect(Effect.of("breaker", "b1", "open")));
        rig.create("a", "host-1");
        // A backup that did not yet name the host's process would lock it whole.
        rig.runSeconds(3);
        MemoryStore store = new MemoryStore();
        rig.await(BackupJob.start(
                rig.newClient(), store, BackupJob.Settings.once(Backups.AUTHORITY), BackupJob.Listener.NONE));
        Source old = source(rig.client);
        rig.await(old.send("a", 1, "trip"));
        rig.until(() -> rig.breakerActions.size() == 1);
        new SimRestore(rig.cluster).run(Remains.of(Backup.open(store)));
        rig.runSeconds(5);

        assertThat(rig.await(old.retrying((_, _) -> true).send("a", 2, "later")).problem())
                .isEqualTo(Problem.WENT_BACK);
        assertThat(rig.await(source(rig.client).send("a", 1, "trip")).status()).isEqualTo(Receipt.Status.SAVED);
        assertThat(rig.awaitDiary("a", 1)).containsExactly("trip");
        rig.runSeconds(5);
        assertThat(rig.breakerActions).hasSize(1);
    }

    static List<String> alertsOfLeaders(Rig rig) {
        return Stream.concat(rig.cluster.founding().homes().stream(), rig.cluster.founding().depots().stream())
                .map(group -> rig.client.callMember(
                        rig.leaderOf(group).machine().name(), group, new ServerRequest.GetStatus()))
                .flatMap(status -> ((ServerAnswer.MemberStatus) rig.await(status)).alerts().stream())
                .map(alert -> alert.kind() + " " + alert.subject())
                .toList();
    }

    @Test
    void recordsThatWaitForLongRaiseAnAlertUntilTheyAreSaved() {
        CompletableFuture<Receipt> sent =
                source(rig.client).retrying((_, _) -> true).send("a", 1, "trip");
        rig.runSeconds(20);
        assertThat(alertsOfLeaders(rig)).isEmpty();
        rig.runSeconds(20);
        assertThat(alertsOfLeaders(rig)).containsExactly("source-waits a");
        rig.create("a", "host-1");
        rig.await(sent);
        // The call that succeeded may have gone to another leader.
        rig.runSeconds(16);
        assertThat(alertsOfLeaders(rig)).isEmpty();
    }

    @Test
    void soDoRecordsThatReachNoLeader() {
        rig.create("a", "host-1");
        List<Problem> heard = new ArrayList<>();
        Source source = source(rig.client).retrying((_, failure) -> heard.add(failure.problem()));
        Runnable mend = rig.drop(frame -> frame instanceof CallFrame.Call call
                && call.request() instanceof AgentRequest.ToAgent to
                && to.op() instanceof AgentRequest.Ingest);
        CompletableFuture<Receipt> sent = source.send("a", 1, "trip");
        rig.runSeconds(70);
        assertThat(heard).containsOnly(Problem.TIMEOUT);
        List<String> alerts = alertsOfLeaders(rig);
        mend.run();
        assertThat(rig.await(sent).acknowledged()).isTrue();
        assertThat(alerts).contains("source-waits a");
        rig.runSeconds(1);
        assertThat(alertsOfLeaders(rig)).isEmpty();
    }

    @Test
    void aRecordThatIsNotSavedFailsItsFuture() {
        Source raw = rig.client.source("ops/raw", rig.await(rig.client.era())).neverRestarts();
        CompletableFuture<Receipt> unsettled = raw.send("nobody", 1, "trip");
        CompletableFuture<Receipt> dead = raw.send("", 1, "trip");
        rig.runSeconds(5);

        assertThat(Receipt.of(unsettled.exceptionNow()).problem()).isEqualTo(Problem.UNKNOWN_AGENT);
        assertThat(Receipt.of(dead.exceptionNow()).problem()).isEqualTo(Problem.INVALID);
    }
}
