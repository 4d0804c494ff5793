package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.Segments;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.parcel.SegmentFrame;
import dev.hopmail.core.restore.Losses;
import dev.hopmail.core.route.Body;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent moves with a long backlog, of which only the head travels with it. */
class TailsTest {
    private static final int LETTERS = 1_500;

    private final Rig rig = Rig.forBacklogs();

    /** What the agent is to handle, in order. */
    private final List<String> due = new ArrayList<>();

    private Runnable unblock = () -> {};

    @BeforeEach
    void createAgents() {
        rig.create("a", "host-1");
        rig.create("writer", "host-5");
    }

    private void post(String prefix, int count) {
        List<String> letters = Rig.numbered(prefix, count);
        letters.stream().map(text -> rig.sender.send("a", text)).toList().forEach(rig::await);
        due.addAll(letters);
    }

    private void moveWithBacklog() {
        unblock = rig.block("a");
        post("old ", LETTERS);
        rig.move("a", "host-3");
        assertThat(segments(held -> held.held().size())).isOne();
    }

    private int segments(ToIntFunction<Segments> figure) {
        return rig.cluster.founding().depots().stream()
                .map(depot -> (Depot) rig.leaderOf(depot).members().get(depot).service())
                .mapToInt(depot -> figure.applyAsInt(depot.state().segments))
                .sum();
    }

    private void awaitNoSegments() {
        rig.until(() -> segments(all -> all.held().size() + all.spent().size()) == 0);
    }

    private void assertAllIsHandledInOrder() {
        unblock.run();
        assertThat(rig.awaitDiary("a", due.size())).isEqualTo(due);
        awaitNoSegments();
    }

    private Runnable dropPieces() {
        return rig.drop(frame -> frame instanceof SegmentFrame.Piece);
    }

    @Test
    void mailFromEveryStayIsHandledInOrderAlsoAfterHopsBack() {
        moveWithBacklog();
        for (String host : List.of("host-5", "host-1", "host-3", "host-1")) {
            post("before " + host + " at " + due.size() + ": ", host.equals("host-3") ? 5 : 400);
            rig.move("a", host);
        }

        assertThat(segments(all -> all.held().size())).isEqualTo(4);
        assertAllIsHandledInOrder();
    }

    @ParameterizedTest
    @CsvSource({
        "Ask, host-1",
        "Ask, host-3",
        "Piece, host-1",
        "Piece, host-3",
        "Spent, host-1",
        "Spent, host-3",
        "Freed, host-1",
        "Freed, host-3"
    })
    void eitherLeaderMayLosePowerAtEachStep(String step, String hostOfVictim) {
        moveWithBacklog();
        SimServer victim = rig.leaderOf(rig.depotOf(hostOfVictim));
        AtomicBoolean struck = new AtomicBoolean();
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof SegmentFrame
                    && frame.getClass().getSimpleName().equals(step)
                    && !struck.getAndSet(true)) {
                rig.world.after(World.MILLI / 2, () -> victim.machine().cutPower());
                rig.world.after(3 * World.SECOND, () -> rig.cluster.restart(victim.machine()));
            }
            return true;
        });

        assertAllIsHandledInOrder();
        assertThat(struck).isTrue();
    }

    @Test
    void whileTheTailIsOutOfReachNewMailWaitsBehindItButOutcomesAndHopsDoNot() {
        Runnable mend = dropPieces();
        moveWithBacklog();
        rig.on("write", (turn, _) -> turn.send("a", "from the writer"));
        rig.on("old 0", (turn, _) -> turn.hop("nowhere"));
        unblock.run();
        rig.runSeconds(1);
        rig.send("writer", "write");
        rig.runSeconds(1);
        post("new ", 1);
        rig.runSeconds(6);

        List<String> early = rig.diary("a");
        assertThat(early)
                .hasSizeLessThan(LETTERS / 4)
                .contains("hop failed")
                .doesNotContain("from the writer", "new 0");
        assertThat(rig.alerts()).contains("mail-held a");
        assertThat(rig.inspect("a").mailbox()).isEqualTo(LETTERS + 3 - early.size());
        assertThat(rig.sum(DepotStatus::mailbox)).isEqualTo(LETTERS + 3 - early.size());
        rig.move("a", "host-5");
        mend.run();
        due.add(LETTERS, "from the writer");
        due.add(early.indexOf("hop failed"), "hop failed");
        assertAllIsHandledInOrder();
        assertThat(rig.alerts()).isEmpty();
    }

    @Test
    void oneSendersNewMailIsNotHandedToTheHostAheadOfItsOldMail() {
        Runnable mend = dropPieces();
        unblock = rig.block("a");
        rig.on("write", (turn, _) -> Rig.numbered("old ", 900).forEach(text -> turn.send("a", text)));
        rig.on("write again", (turn, _) -> turn.send("a", "new"));
        rig.send("writer", "write");
        rig.until(() -> rig.inspect("a").mailbox() > 900);
        rig.move("a", "host-3");
        unblock.run();
        rig.runSeconds(2);
        long fenced = rig.count(Counter.TURNS_FENCED);

        rig.send("writer", "write again");
        rig.runSeconds(2);
        mend.run();

        due.addAll(Rig.numbered("old ", 900));
        due.add("new");
        assertAllIsHandledInOrder();
        assertThat(rig.count(Counter.TURNS_FENCED)).isEqualTo(fenced);
    }

    @Test
    void aReadWaitsForTheTail() {
        Runnable mend = dropPieces();
        moveWithBacklog();
        unblock.run();
        rig.runSeconds(1);

        var read = rig.client.read("a");
        rig.runSeconds(2);
        assertThat(read).isNotDone();
        mend.run();

        assertThat(rig.await(read).get(Rig.COUNT)).contains(LETTERS);
    }

    @Test
    void noticesThatPassTheTailDoNotLetAReadReturnEarly() {
        Runnable mend = dropPieces();
        moveWithBacklog();
        for (int i = 0; i < 100; i++) {
            rig.on("old " + i, (turn, _) -> turn.effect(Effect.shared("breaker", "breaker", "open")));
        }
        var read = rig.client.read("a");
        rig.runSeconds(0.1);
        unblock.run();
        rig.runSeconds(3);
        mend.run();

        assertThat(rig.await(read).get(Rig.COUNT)).contains(LETTERS);
    }

    @Test
    void anAgentThatStaysFetchesAllAndThenNeedsNoOtherDepot() {
        moveWithBacklog();
        rig.await(rig.client.pause("a"));
        rig.runSeconds(5);
        assertThat(segments(all -> all.held().size())).isOne();

        rig.runSeconds(8);
        assertThat(segments(all -> all.held().size())).isZero();
        var _ = dropPieces();
        rig.await(rig.client.resume("a"));
        assertAllIsHandledInOrder();
    }

    @Test
    void aPurgeDropsTheTailAndFreesIt() {
        unblock = rig.block("a");
        Lane lane = rig.await(rig.client.openLane("ops/lane", "a"));
        LongStream.rangeClosed(1, LETTERS)
                .forEach(number -> rig.await(rig.client.post(lane, number, Payload.of("old"), null)));
        rig.move("a", "host-3");
        post("rear ", 300);
        rig.await(rig.client.pause("a"));

        rig.await(rig.client.purge("a"));

        for (int number : List.of(1, LETTERS / 2, LETTERS)) {
            assertThatThrownBy(() -> rig.await(rig.client.awaitReply(lane, number)))
                    .hasMessageContaining("skipped");
        }

        assertThat(rig.inspect("a").mailbox()).isZero();
        due.clear();
        post("after ", 3);
        rig.await(rig.client.resume("a"));
        assertAllIsHandledInOrder();
    }

    @Test
    void aRetiredAgentEndsOnlyWhenItsTailIsHandled() {
        Runnable mend = dropPieces();
        rig.on("old " + (LETTERS - 1), (turn, _) -> turn.effect(Effect.shared("breaker", "last", "open")));
        moveWithBacklog();
        rig.await(rig.client.retire("a"));
        unblock.run();
        rig.runSeconds(3);
        assertThat(rig.inspect("a").phase()).isEqualTo(AgentInfo.Phase.RETIRING);

        mend.run();

        awaitNoSegments();
        rig.runSeconds(3);
        assertThat(rig.breakerActions).hasSize(1);
        assertThatThrownBy(() -> rig.inspect("a")).hasMessageContaining("retired");
    }

    @Test
    void aRecallTakesBackNothingThatWasSavedInATail() {
        unblock = rig.block("a");
        List<String> letters = Rig.numbered("x".repeat(1_000), 600);
        rig.on("write", (turn, _) -> letters.forEach(text -> turn.send("a", text)));
        Runnable acknowledge = rig.drop(frame -> Rig.carries(frame, Body.Response.class));
        rig.send("writer", "write");
        rig.until(() -> rig.inspect("a").mailbox() > 100);
        rig.move("a", "host-3");
        assertThat(segments(all -> all.held().size())).isOne();

        rig.await(rig.client.recall("writer", "a", false));
        acknowledge.run();
        unblock.run();

        awaitNoSegments();
        rig.runSeconds(3);
        Stream<String> returned = rig.diary("writer").stream().skip(1).map(line -> line.replace("returned ", ""));
        assertThat(Stream.concat(rig.diary("a").stream(), returned)).isEqualTo(letters);
    }

    @Test
    void theMailboxsCapCountsTheTail() {
        unblock = rig.block("a");
        IntStream.range(0, 30).forEach(_ -> rig.await(rig.sender.send("a", "x".repeat(1_000_000))));
        rig.move("a", "host-3");

        IntStream.range(0, 4).forEach(_ -> rig.send("a", "x".repeat(1_000_000)));

        assertThat(segments(all -> all.held().size())).isOne();
        assertThat(rig.await(rig.sender.send("a", "x")).problem()).isEqualTo(Problem.OVERLOADED);
    }

    @Test
    void eachQuestionInALongBacklogGetsItsOwnReplyThoughTheAgentKeepsMoving() {
        Lane lane = rig.await(rig.client.openLane("ops/asker", "a"));
        unblock = rig.block("a");
        List<String> questions = Rig.numbered("question ", LETTERS);
        for (int i = 0; i < LETTERS; i++) {
            String answer = "answer to question " + i;

            rig.on(questions.get(i), (turn, _) -> {
                turn.reply(answer);
                Fiber.sleep(5 * World.MILLI);
            });
        }
        IntStream.range(0, LETTERS)
                .forEach(i -> rig.await(rig.client.post(lane, i + 1, Payload.of(questions.get(i)), null)));
        rig.move("a", "host-5");
        var replies = LongStream.rangeClosed(1, LETTERS)
                .mapToObj(number -> rig.client.awaitReply(lane, number))
                .toList();
        rig.runSeconds(1);
        unblock.run();

        for (int move = 0; !replies.stream().allMatch(CompletableFuture::isDone); move++) {
            rig.runSeconds(0.2);
            rig.move("a", move % 2 == 0 ? "host-1" : "host-3");
        }

        assertThat(replies.stream().map(reply -> reply.join().orElseThrow().as(String.class)))
                .isEqualTo(Rig.numbered("answer to question ", LETTERS));
        assertThat(rig.count(Counter.HOPS_BETWEEN_DEPOTS)).isGreaterThan(25);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreOrASalvageKeepsTailsWhole(boolean salvage) {
        moveWithBacklog();
        post("rear ", 400);
        rig.move("a", "host-5");
        post("last ", 5);
        assertThat(segments(all -> all.held().size())).isEqualTo(2);

        Losses losses = (salvage ? Backup.salvage(rig.cluster) : new Backup(rig.cluster).restore()).losses();

        assertThat(losses.lostMail()).isEmpty();
        rig.runSeconds(3);
        assertAllIsHandledInOrder();
    }

    @Test
    void aRestoreFreesASegmentThatWasSpent() {
        Runnable mend = rig.drop(frame -> frame instanceof SegmentFrame.Spent);
        moveWithBacklog();
        unblock.run();
        rig.awaitDiary("a", LETTERS);
        assertThat(segments(all -> all.held().size())).isOne();

        new Backup(rig.cluster).restore();

        assertThat(segments(all -> all.held().size() + all.spent().size())).isZero();
        mend.run();
    }

    private Losses salvageWithoutTheDepotOf(String host) {
        Runnable elect = rig.drop(frame -> frame instanceof LogFrame.Poll);
        List<SimServer> servers = rig.cluster.servers();
        servers.forEach(server -> server.machine().kill());
        servers.forEach(server -> server.folder().put(rig.depotOf(host), new MemoryStorage(1)));
        servers.forEach(server -> rig.cluster.restart(server.machine()));
        rig.world.after(World.SECOND / 2, elect);
        return Backup.salvage(rig.cluster).losses();
    }

    @Test
    void aSalvageWithoutTheDepotThatHeldATailSaysWhatIsLostAndTheAgentGoesOn() {
        moveWithBacklog();
        post("rear ", 5);

        Losses losses = salvageWithoutTheDepotOf("host-1");

        unblock.run();
        rig.runSeconds(5);
        List<String> diary = rig.diary("a");
        int kept = diary.size() - 5;
        assertThat(losses.lostMail()).containsExactly("a (" + (LETTERS - kept) + ")");
        due.subList(kept, LETTERS).clear();
        assertThat(diary).isEqualTo(due);
    }

    @Test
    void aPurgeAfterSuchASalvageDoesNotCallHandledMessagesSkipped() {
        unblock = rig.block("a");
        Lane lane = rig.await(rig.client.openLane("ops/lane", "a"));
        IntConsumer post = number -> rig.await(rig.client.post(lane, number, Payload.of("letter " + number), null));
        IntStream.rangeClosed(1, LETTERS).forEach(post);
        rig.move("a", "host-3");
        IntStream.rangeClosed(LETTERS + 1, 2 * LETTERS).forEach(post);
        rig.move("a", "host-5");
        salvageWithoutTheDepotOf("host-1");
        unblock.run();
        rig.runSeconds(5);
        assertThat(rig.diary("a")).contains("letter " + (LETTERS + 1));

        rig.await(rig.client.pause("a"));
        rig.await(rig.client.purge("a"));

        Lane again = rig.await(rig.client.openLane("ops/lane", "a"));
        assertThat(Calling.problem(rig, rig.client.awaitReply(again, LETTERS + 1)))
                .isEqualTo(Problem.TOO_OLD);
    }

    @Test
    void eachOfALanesLastMessagesCanBeRepeatedWhileItLiesInATail() {
        unblock = rig.block("a");
        Lane lane = rig.await(rig.client.openLane("ops/lane", "a"));
        IntConsumer post = number -> rig.await(rig.client.post(lane, number, Payload.of("letter " + number), null));
        IntStream.rangeClosed(1, LETTERS).forEach(post);
        int oldest = LETTERS - Limits.LANE_WINDOW + 1;

        for (String host : List.of("host-3", "host-5")) {
            rig.move("a", host);
            assertThat(segments(held -> held.held().size())).isPositive();
            IntStream.rangeClosed(oldest, LETTERS).forEach(post);
        }
        assertThat(Calling.problem(rig, rig.client.post(lane, oldest, Payload.of("another"), null)))
                .isEqualTo(Problem.NUMBER_REUSED);
        unblock.run();

        assertThat(rig.awaitDiary("a", LETTERS)).hasSize(LETTERS).doesNotHaveDuplicates();
        IntStream.rangeClosed(oldest, LETTERS).forEach(post);
    }

    @Test
    void piecesForManyAgentsStayWithinTheirDepotsGrant() {
        List<String> agents = Rig.numbered("many-", 40);
        agents.forEach(agent -> rig.create(agent, "host-1"));
        String letter = "x".repeat(100_000);
        for (String agent : agents) {
            unblock = rig.block(agent);
        }
        for (String agent : agents) {
            IntStream.range(0, 3).forEach(_ -> rig.send(agent, letter));
        }
        List<Frame> asked = new ArrayList<>();
        Runnable mend =
                rig.drop(frame -> frame instanceof SegmentFrame.Ask ask && (ask.footprint() == 0 || asked.add(ask)));
        agents.stream().map(agent -> rig.client.move(agent, "host-3")).toList().forEach(rig::await);
        rig.runSeconds(13);

        long calmShareBytes = (2 << 20) / 2;
        assertThat(asked.size() * Credits.cost(letter.length())).isBetween(1L, calmShareBytes);
        mend.run();
        awaitNoSegments();
    }
}
