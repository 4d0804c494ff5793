package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hopmail.api.Effect;
import dev.hopmail.client.FeedBreak;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.client.LateHistory;
import dev.hopmail.core.feed.Feed;
import dev.hopmail.core.feed.FeedCursor;
import dev.hopmail.core.feed.FeedRequest;
import dev.hopmail.core.node.FeedAddress;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FeedsTest {
    private static final FeedQuery EMITS = FeedQuery.of("emits");

    private final Rig rig = new Rig(4, 6, 2, Tuning.DEFAULT);

    @BeforeEach
    void createAgent() {
        rig.create("a", "host-1");
    }

    private void emit(String... values) {
        rig.on("emit", (turn, _) -> List.of(values).forEach(value -> turn.emit("news", value)));
        rig.await(rig.newClient().sender("ops/new").ask("a", "emit"));
        rig.runSeconds(0.5);
    }

    private FeedPage read(String cursor) {
        return rig.await(rig.newClient().feed(EMITS, cursor));
    }

    private List<String> values(String cursor) {
        return read(cursor).records().stream()
                .map(record -> record.as(String.class))
                .toList();
    }

    private FeedBreak breakAt(String cursor, Problem problem) {
        FeedBreak broken = catchThrowableOfType(FeedBreak.class, () -> read(cursor));
        assertThat(broken).isNotNull();
        assertThat(broken.problem()).isEqualTo(problem);
        return broken;
    }

    private Runnable cutOffHistory() {
        return rig.drop(frame -> frame instanceof Envelope envelope && FeedAddress.is(envelope.to()));
    }

    @Test
    void aPausedAgentsOutcomeIsRecordedAndLeavesItsOutbox() {
        rig.breakerDelay = World.SECOND;
        rig.on("trip", (turn, _) -> turn.effect(Effect.of("breaker", "s1", "open")));
        rig.send("a", "trip");
        rig.until(() -> !rig.breakerActions.isEmpty());
        rig.await(rig.client.pause("a"));
        rig.runSeconds(5);

        assertThat(rig.await(rig.client.feed(FeedQuery.of("commands").device("s1"), FeedPage.START))
                        .records())
                .map(FeedRecord::topic)
                .containsExactly("recorded", "ended");
        assertThat(rig.sum(DepotStatus::outbox)).isZero();
    }

    @Test
    void discardingAnOutboxSparesItsHistory() {
        Runnable heal = cutOffHistory();
        emit("kept");
        assertThatThrownBy(() -> rig.await(rig.client.recall("a", null, true))).hasMessageContaining("no mail waits");
        rig.on("stray", (turn, _) -> turn.send("nobody", "dropped"));
        rig.await(rig.sender.ask("a", "stray"));

        rig.await(rig.client.recall("a", null, true));
        heal.run();
        rig.until(() -> rig.sum(DepotStatus::outbox) == 0);

        assertThat(values(FeedPage.START)).containsExactly("kept");
    }

    @Test
    void waitingHistoryHopsWithItsAgentAndIsWaitedForByItsRetirement() {
        Runnable heal = cutOffHistory();
        emit("one");
        rig.move("a", "host-5");
        emit("two");
        var _ = rig.client.retire("a");
        rig.runSeconds(3);
        assertThat(rig.copies()).isOne();

        heal.run();
        rig.until(() -> rig.copies() == 0);

        assertThat(values(FeedPage.START)).containsExactly("one", "two");
    }

    @Test
    void aSearchLearnsOfRecordsThatWaitInAnOutboxOrAtASilentDepot() {
        Runnable heal = cutOffHistory();
        emit("late");
        rig.runSeconds(2);
        assertThat(rig.await(LateHistory.reason(rig.client, "a")))
                .get()
                .asString()
                .contains("to a home waits");

        heal.run();
        rig.until(() -> rig.sum(DepotStatus::outbox) == 0);
        assertThat(rig.await(LateHistory.reason(rig.client, ""))).isEmpty();

        SimMachine leader = rig.leaderOf(rig.depotOf("host-1")).machine();
        var _ = rig.network.partition(
                List.of(leader),
                rig.cluster.machines().stream()
                        .filter(other -> !other.name().startsWith("server"))
                        .toList(),
                true);
        assertThat(rig.await(LateHistory.reason(rig.client, "")))
                .get()
                .asString()
                .contains("no leader");
    }

    @Test
    void aStrayCopyAfterTheRetirementAddsNothing() {
        AtomicBoolean first = new AtomicBoolean(true);
        Runnable release = rig.network.hold(
                frame -> frame instanceof Envelope envelope && FeedAddress.is(envelope.to()) && first.getAndSet(false));
        emit("once");
        rig.await(rig.client.retire("a"));
        rig.until(() -> rig.copies() == 0);

        release.run();
        rig.runSeconds(1);

        assertThat(values(FeedPage.START)).containsExactly("once");
    }

    @Test
    void aSlowReaderIsToldHowMuchItMissed() {
        String cursor = read(FeedPage.END).cursor();
        rig.await(rig.client.keepFeed("emits", 1 << 10));
        List<String> all = Rig.numbered("record ", 200);
        emit(all.toArray(String[]::new));

        FeedBreak gap = breakAt(cursor, Problem.GAP);

        assertThat(values(gap.cursor())).isNotEmpty().isEqualTo(all.subList((int) gap.count(), all.size()));
    }

    @Test
    void aLateCopyOfAnOrderToKeepLessTrimsNothing() {
        rig.await(rig.client.keepFeed("emits", 1 << 10));
        rig.await(rig.client.keepFeed("emits", 1 << 20));
        emit(Rig.numbered("record ", 200).toArray(String[]::new));

        assertThatThrownBy(() -> rig.await(rig.client.call(rig.home(), new FeedRequest.Keep(Feed.EMITS, 1 << 10, 0))))
                .hasMessageContaining("someone else");
        assertThat(values(FeedPage.START)).hasSize(200);
    }

    @Test
    void everyReaderIsToldOfARestoreAndGoesOnWhereTheHistoriesPart() {
        String behind = read(FeedPage.END).cursor();
        emit("kept");
        Backup backup = new Backup(rig.cluster);
        emit("lost");
        String ahead = read(FeedPage.END).cursor();
        backup.restore();
        emit("new", "newer");

        FeedBreak undone = breakAt(ahead, Problem.WENT_BACK);
        assertThat(undone.ranges()).containsExactly(new FeedBreak.Range(rig.home(), 1, 2));
        assertThat(values(undone.cursor())).containsExactly("new", "newer");
        FeedBreak unseen = breakAt(behind, Problem.WENT_BACK);
        assertThat(unseen.ranges()).isEmpty();
        assertThat(values(unseen.cursor())).containsExactly("kept", "new", "newer");
    }

    @Test
    void restoringALaterBackupAfterAnEarlierSkipsNothing() {
        emit("first");
        Backup earlier = new Backup(rig.cluster);
        emit("second", "third");
        Backup later = new Backup(rig.cluster);
        earlier.restore();
        emit("detour");
        String cursor = read(FeedPage.END).cursor();

        later.restore();

        assertThat(values(breakAt(cursor, Problem.WENT_BACK).cursor())).containsExactly("second", "third");
    }

    @Test
    void aSalvageKeepsTheRecordsAndIsToldToo() {
        emit("before");
        String cursor = read(FeedPage.END).cursor();

        Backup.salvage(rig.cluster);
        emit("after");

        assertThat(values(breakAt(cursor, Problem.WENT_BACK).cursor())).containsExactly("after");
        assertThat(values(FeedPage.START)).containsExactly("before", "after");
    }

    @Test
    void aLongBacklogOfARestlessAgentDrainsInOrder() {
        Runnable heal = cutOffHistory();
        List<String> all = Rig.numbered("r", 25_000);
        emit(all.toArray(String[]::new));
        rig.on("arrival", (turn, _) -> turn.hop(turn.host().equals("host-1") ? "host-5" : "host-1"));
        var _ = rig.client.move("a", "host-3");
        rig.runSeconds(1);

        heal.run();

        List<String> seen = new ArrayList<>();
        for (String cursor = FeedPage.START; seen.size() < all.size(); ) {
            FeedPage page = rig.await(rig.client.feed(EMITS.waiting(Duration.ofSeconds(10)), cursor));
            assertThat(page.records()).as("after %d records", seen.size()).isNotEmpty();
            page.records().forEach(record -> seen.add(record.as(String.class)));
            cursor = page.cursor();
        }
        assertThat(seen).isEqualTo(all);
    }

    @Test
    void aCursorOfAnotherHistoryNeverPasses() {
        FeedsTest other = new FeedsTest();
        other.createAgent();
        other.emit("theirs");
        emit("ours", "more");

        FeedBreak broken = breakAt(other.read(FeedPage.END).cursor(), Problem.WENT_BACK);

        assertThat(values(broken.cursor())).containsExactly("ours", "more");
    }

    @Test
    void aDeposedLeaderDoesNotCallANewerCursorLost() {
        SimMachine deposed = rig.leaderOf(rig.home()).machine();
        rig.await(rig.client.feed(EMITS, FeedPage.END));
        Runnable heal = rig.network.partition(
                List.of(deposed),
                rig.cluster.servers().stream()
                        .map(SimServer::machine)
                        .filter(other -> !other.equals(deposed))
                        .toList(),
                true);
        deposed.process().pause(8 * World.SECOND);
        emit("later");
        rig.until(() -> !values(FeedPage.START).isEmpty());

        CompletableFuture<Answer> answer = rig.client.callMember(
                deposed.name(),
                rig.home(),
                new FeedRequest.Read(
                        Feed.EMITS,
                        new FeedRequest.Filter("", "", "", ""),
                        FeedCursor.decode(Feed.EMITS, "", read(FeedPage.END).cursor())
                                .getFirst(),
                        false,
                        1,
                        1));
        rig.runSeconds(9);
        heal.run();

        assertThat(answer).isNotDone();
    }

    @Test
    void aCursorServesOnlyItsOwnFeedAndAgent() {
        String cursor = read(FeedPage.END).cursor();

        assertThatThrownBy(() -> rig.await(rig.client.feed(FeedQuery.of("agents"), cursor)))
                .hasMessageContaining("another feed");
        assertThatThrownBy(() -> rig.await(rig.client.feed(EMITS.agent("a"), cursor)))
                .hasMessageContaining("another agent");
        assertThatThrownBy(() -> read(cursor.substring(0, 3))).hasMessageContaining("the cursor is not");
        assertThatThrownBy(() -> read("")).hasMessageContaining("the cursor is not");
    }
}
