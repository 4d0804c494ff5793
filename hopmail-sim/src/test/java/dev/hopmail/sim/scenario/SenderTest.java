package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.SendException;
import dev.hopmail.client.Sender;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Receipts stay true whatever a caller does with its futures and lanes, and whatever servers do with its calls. */
class SenderTest {
    private final Rig rig = new Rig();

    @BeforeEach
    void createAgent() {
        rig.create("a", "host-1");
    }

    private ClientNode hastyClient() {
        return rig.cluster.connect(rig.cluster.addClientMachine(), Duration.ofSeconds(2));
    }

    @Test
    void aRefusedSendOrPostFailsItsFuture() {
        Lane lane = rig.await(rig.client.openLane("ops/lane", "a"));
        rig.await(rig.client.post(lane, 1, Payload.of("trip"), null));

        assertThat(failureOf(rig.client.sender("ops/plain").send("nobody", "trip")))
                .returns(Problem.UNKNOWN_AGENT, SendException::problem)
                .returns(false, SendException::inDoubt);
        assertThat(failureOf(rig.client.post(lane, 1, Payload.of("reset"), null)))
                .returns(Problem.NUMBER_REUSED, SendException::problem)
                .returns(false, SendException::inDoubt);
    }

    @Test
    void aSendWithoutAnAnswerFailsInDoubt() {
        Sender sender = hastyClient().sender("ops/hasty");
        rig.await(sender.send("a", "first"));
        rig.drop(frame -> frame instanceof CallFrame.Return answer && answer.answer() instanceof AgentAnswer.Posted);

        assertThat(failureOf(sender.send("a", "second")))
                .returns(Problem.TIMEOUT, SendException::problem)
                .returns(true, SendException::inDoubt)
                .returns(2L, failure -> failure.receipt().number());
    }

    private SendException failureOf(CompletableFuture<Receipt> sent) {
        rig.until(sent::isDone);
        assertThat(sent).isCompletedExceptionally();
        return (SendException) sent.exceptionNow();
    }

    @Test
    void aCallerThatGivesUpOnItsFuturesChangesNoReceipt() {
        Sender sender = new ReceiptSender(hastyClient().sender("ops/hasty"));
        rig.await(sender.send("a", "first"));
        Runnable mend = rig.network.hold(frame -> Calling.called(frame) instanceof AgentRequest.LaneOp);
        Map<String, CompletableFuture<Receipt>> receipts = new LinkedHashMap<>();
        for (int i = 0; i < 400; i++) {
            CompletableFuture<Receipt> receipt = sender.send("a", "m" + i);
            receipts.put("m" + i, receipt);
            rig.world.after(300 * World.MILLI, () -> receipt.cancel(false));
            rig.world.runFor(10 * World.MILLI);
            if (i == 250) {
                mend.run();
            }
        }
        rig.runSeconds(5);

        rig.await(sender.send("a", "last"));
        rig.runSeconds(1);
        receipts.values()
                .removeIf(receipt -> receipt.isCancelled() || !receipt.join().acknowledged());
        assertThat(rig.diary("a")).containsAll(receipts.keySet()).endsWith("last");
    }

    @Test
    void mailSentAfterAnUnawaitedCloseKeepsItsOrder() {
        List<String> texts = Rig.numbered("m", 300);
        List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
        List<CompletableFuture<Void>> closings = new ArrayList<>();
        for (String text : texts) {
            Sender sender = new ReceiptSender(rig.client.sender("ops/jobs"));
            receipts.add(sender.send("a", text));
            closings.add(sender.close());
            rig.world.runFor(rig.world.dice().anyScale(100 * World.MICRO, 50 * World.MILLI));
        }

        assertThat(receipts).allMatch(receipt -> rig.await(receipt).acknowledged());
        closings.forEach(rig::await);
        assertThat(rig.awaitDiary("a", texts.size())).isEqualTo(texts);
        assertThat(rig.await(rig.client.lanes("a"))).isEmpty();
    }

    @Test
    void anAskThatWasAppliedNeverFailsAsARefusalDoes() {
        rig.send("a", "first");
        ServerAnswer.Refused overloaded = new ServerAnswer.Refused(Problem.OVERLOADED, "no room");
        rig.network.forge((_, frame) -> frame instanceof CallFrame.Return answer
                        && (answer.answer() instanceof AgentAnswer.Posted
                                || answer.answer() instanceof AgentAnswer.Opened)
                ? CallFrame.Return.of(answer.id(), overloaded)
                : frame);

        CompletableFuture<Optional<Payload>> reply = rig.sender.ask("a", "trip");

        assertThat(Calling.problem(rig, reply)).isEqualTo(Problem.TIMEOUT);
        assertThat(rig.awaitDiary("a", 2)).containsExactly("first", "trip");
    }

    @Test
    void aServerThatFindsItsPeerAgainDoesNotRepeatARefusedMessage() {
        Lane lane = rig.await(rig.client.openLane("ops/lane", "a"));
        Runnable release = rig.block("a");
        for (int i = 0; i < Limits.QUEUE_BYTES / Limits.MESSAGE_BYTES; i++) {
            rig.await(rig.sender.send("a", new Payload("", new byte[Limits.MESSAGE_BYTES])));
        }
        ClientNode stranger = rig.newClient();
        rig.await(stranger.topology());
        Runnable mend = rig.drop(frame -> frame instanceof GroupFrame.Leading);
        rig.runSeconds(2.7);

        Receipt receipt =
                rig.await(stranger.post(lane, 1, Payload.of("trip"), null).exceptionally(Receipt::of));
        rig.await(rig.client.pause("a"));
        release.run();
        rig.await(rig.client.purge("a"));
        mend.run();
        rig.runSeconds(2);

        assertThat(receipt.status()).isEqualTo(Receipt.Status.REFUSED);
        assertThat(rig.inspect("a").mailbox()).isZero();
    }

    @Test
    void aClosedLaneGoesOnFromItsLastNumber() {
        Lane lane = rig.await(rig.client.openLane("ops/lane", "a"));
        rig.await(rig.client.post(lane, 1, Payload.of("trip"), null));

        rig.await(rig.client.closeLane(lane));
        rig.move("a", "host-3");

        assertThat(rig.await(rig.client.openLane("ops/lane", "a")).last()).isEqualTo(1);
    }

    @Test
    void aSenderThatClosesWithAMessageInDoubtLeavesItsNumber() {
        Sender sender = new ReceiptSender(hastyClient().sender("ops/hasty"));
        rig.await(sender.send("a", "first"));
        Runnable mend = rig.drop(
                frame -> frame instanceof CallFrame.Return answer && answer.answer() instanceof AgentAnswer.Posted);
        Receipt receipt = rig.await(sender.send("a", "trip"));
        assertThat(receipt.status()).isEqualTo(Receipt.Status.UNKNOWN);
        mend.run();

        rig.await(sender.close());

        assertThat(rig.await(rig.client.openLane("ops/hasty", "a")).last()).isEqualTo(receipt.number());
    }

    @Test
    void aNewLaneIsRefusedBeforeAClosedOneIsForgotten() {
        ClientNode client = rig.client;
        for (String sender : Rig.numbered("ops/", Limits.OUTSIDE_LANES)) {
            Lane lane = rig.await(client.openLane(sender, "a"));
            rig.await(client.post(lane, 1, Payload.of("once"), null));
            rig.await(client.closeLane(lane));
        }
        rig.move("a", "host-5");

        assertThatThrownBy(() -> rig.await(client.openLane("ops/new", "a"))).hasMessageContaining("closed lanes");
        Lane oldest = rig.await(client.openLane("ops/0", "a"));
        assertThat(oldest.last()).isEqualTo(1);
        rig.await(client.closeLane(oldest));
        ClientNode other = rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(30), new Identity(Identity.Role.SEND, "other"));
        assertThat(rig.await(other.openLane("other/new", "a")).last()).isZero();

        assertThatThrownBy(() -> rig.await(other.forgetClosedLanes("a", "ops"))).hasMessageContaining("needs ADMIN");
        rig.await(client.forgetClosedLanes("a", "ops/7"));
        assertThat(rig.await(client.openLane("ops/new", "a")).last()).isZero();
        assertThat(rig.await(client.openLane("ops/70", "a")).last()).isEqualTo(1);
    }

    @Test
    void sendersThatCloseWithNothingInDoubtUseUpNoLanes() {
        for (String name : Rig.numbered("ops/", Limits.OUTSIDE_LANES + 10)) {
            Sender sender = new ReceiptSender(rig.client.sender(name));
            assertThat(rig.await(sender.send("a", "once")).acknowledged()).isTrue();
            rig.await(sender.close());
        }
    }

    @Test
    void aSenderThatClosesKeepsANumberThatItFound() {
        rig.await(rig.client.post(rig.await(rig.client.openLane("ops/mixed", "a")), 1, Payload.of("trip"), null));
        Sender sender = new ReceiptSender(rig.client.sender("ops/mixed"));
        rig.await(sender.send("a", "reset"));
        rig.await(sender.close());

        assertThat(rig.await(rig.client.openLane("ops/mixed", "a")).last()).isEqualTo(2);
    }

    @Test
    void aNullArgumentFailsItsCallAndNothingLater() {
        ClientNode client = rig.newClient();
        List<CompletableFuture<?>> slips = List.of(
                client.move("a", null),
                client.create("b", null),
                client.skip("a", null),
                client.failure("a", null),
                client.locate(null),
                client.openLane(null, "a"),
                client.closeLane(new Lane("ops/lane", null, 1, 0)));

        assertThat(slips)
                .allSatisfy(slip -> assertThat(Calling.problem(rig, slip)).isEqualTo(Problem.INVALID));
        assertThat(rig.await(client.post(new Lane(null, "a", 1, 0), 1, Payload.of("m"), null)
                                .exceptionally(Receipt::of))
                        .problem())
                .isEqualTo(Problem.INVALID);
        rig.leaderOf(rig.depotOf("host-1")).machine().kill();
        assertThat(rig.await(client.move("a", "host-2")).host()).isEqualTo("host-2");
    }

    @Test
    void aBufferThatIsUsedAgainChangesNoMessage() {
        Lane lane = rig.await(rig.client.openLane("ops/bridge", "a"));
        byte[] buffer = "\"?\"".getBytes(StandardCharsets.UTF_8);
        Payload reused = new Payload("String", buffer);

        buffer[1] = '1';
        var _ = rig.sender.send("a", reused);
        buffer[1] = '2';
        var _ = rig.sender.ask("a", reused);
        buffer[1] = '3';
        var _ = rig.client.post(lane, 1, reused, null);
        buffer[1] = '4';
        var _ = rig.client.create("b", Rig.TYPE, "host-1", reused);
        buffer[1] = '5';

        assertThat(rig.awaitDiary("a", 3)).containsExactlyInAnyOrder("1", "2", "3");
        assertThat(rig.awaitDiary("b", 1)).containsExactly("4");
    }

    @Test
    void mailThatWouldFillTheClientsHeapIsRefusedUntilThereIsRoom() {
        rig.client.limitWaitingMail(5_000);
        rig.create("b", "host-1");
        String text = "x".repeat(1_000);
        Lane lane = rig.await(rig.client.openLane("ops/other", "b"));

        var posted = rig.client.post(lane, 1, Payload.of(text), null).exceptionally(Receipt::of);
        var asked = rig.sender.ask("b", text);

        assertThat(rig.sender.send("b", text)).isCompletedWithValueMatching(this::isOverloaded);
        assertThat(rig.client.post(lane, 2, Payload.of(text), null).exceptionally(Receipt::of))
                .isCompletedWithValueMatching(this::isOverloaded);
        assertThat(rig.client.create("c", Rig.TYPE, "host-1", text)).isCompletedExceptionally();
        rig.await(posted);
        rig.await(asked);
        for (int i = 0; i < 3; i++) {
            assertThat(rig.await(rig.sender.send("b", text.repeat(3))).status()).isEqualTo(Receipt.Status.SAVED);
        }
        assertThat(rig.diary("b")).hasSize(5);
    }

    @Test
    void creationsThatWaitForSlowLinksAreNotAllCopiedIntoThem() {
        SimMachine machine = rig.cluster.addClientMachine();
        ClientNode client = rig.cluster.connect(machine, Duration.ofSeconds(30));
        client.limitWaitingMail(8 << 20);
        rig.await(client.topology());
        rig.network.bandwidth(List.of(machine), 20_000_000);
        List<String> names = Rig.numbered("new", 70);
        String text = "x".repeat(100_000);
        var all = CompletableFuture.allOf(names.stream()
                .map(name -> client.create(name, Rig.TYPE, "host-1", text))
                .toArray(CompletableFuture<?>[]::new));

        SimProcess process = Objects.requireNonNull(machine.process());
        LongSummaryStatistics queued = new LongSummaryStatistics();
        rig.until(() -> {
            queued.accept(process.queuedBytes());
            return all.isDone();
        });
        rig.await(all);
        names.forEach(name -> assertThat(rig.awaitDiary(name, 1)).containsExactly(text));
        assertThat(queued.getMax()).isLessThan(2 << 20);
    }

    @Test
    void norAreLargePostsToManyDepots() {
        Rig wide = new Rig(8, 1, Tuning.DEFAULT);
        List<String> agents =
                wide.cluster.hosts().stream().map(host -> host.machine().name()).toList();
        SimMachine machine = wide.cluster.addClientMachine();
        ClientNode client = wide.cluster.connect(machine, Duration.ofSeconds(30));
        client.limitWaitingMail(16 << 20);
        Sender sender = new ReceiptSender(client.sender("ops/wide"));
        for (String agent : agents) {
            wide.create(agent, agent);
            wide.await(sender.send(agent, "first"));
        }
        wide.network.bandwidth(List.of(machine), 20_000_000);
        String text = "x".repeat(500_000);
        var all = CompletableFuture.allOf(IntStream.range(0, 24)
                .mapToObj(i -> sender.send(agents.get(i % 8), text))
                .toArray(CompletableFuture<?>[]::new));

        LongSummaryStatistics queued = new LongSummaryStatistics();
        wide.until(() -> {
            queued.accept(Objects.requireNonNull(machine.process()).queuedBytes());
            return all.isDone();
        });
        agents.forEach(agent -> assertThat(wide.awaitDiary(agent, 4)).hasSize(4));
        assertThat(queued.getMax()).isLessThan(3 << 20);
    }

    @Test
    void aFrozenServerDoesNotKeepLargePostsFromTheOthers() {
        Rig wide = new Rig(8, 1, Tuning.DEFAULT);
        ClientNode client = wide.newClient();
        client.limitWaitingMail(16 << 20);
        Sender sender = new ReceiptSender(client.sender("ops/wide"));
        for (String agent : List.of("host-1", "host-2")) {
            wide.create(agent, agent);
            wide.await(sender.send(agent, "first"));
        }
        var frozen = wide.leaderOf(wide.depotOf("host-1"));
        assertThat(wide.leaderOf(wide.depotOf("host-2"))).isNotSameAs(frozen);
        wide.network.bandwidth(List.of(frozen.machine()), 8_000);
        String text = "x".repeat(500_000);
        var behind = IntStream.range(0, 20)
                .mapToObj(_ -> sender.send("host-1", text))
                .toList();
        var healthy = sender.send("host-2", text);

        wide.runSeconds(0.5);
        assertThat(healthy).isCompletedWithValueMatching(Receipt::acknowledged);
        assertThat(behind).allMatch(receipt -> wide.await(receipt).acknowledged());
    }

    @Test
    void manySmallMessagesCountForMoreThanTheirBytes() {
        rig.client.limitWaitingMail(100 * 1_150);

        assertThat(IntStream.range(0, 100)
                        .mapToObj(i -> rig.sender.send("a", i))
                        .toList()
                        .getLast())
                .isCompletedWithValueMatching(this::isOverloaded);
    }

    @Test
    void aCallbackThatSendsAgainAtEachRefusalDoesNotOverflowItsStack() {
        rig.client.limitWaitingMail(1);
        Lane lane = rig.await(rig.client.openLane("ops/other", "a"));
        Runnable mend = rig.network.hold(frame -> Calling.called(frame) instanceof AgentRequest.LaneOp);
        var first = rig.sender.send("a", "first");

        assertThat(rig.await(insist(() -> rig.sender.send("a", "sent"), 20_000)))
                .matches(this::isOverloaded);
        assertThat(rig.await(insist(
                        () -> rig.client
                                .post(lane, 1, Payload.of("posted"), null)
                                .exceptionally(Receipt::of),
                        20_000)))
                .matches(this::isOverloaded);
        mend.run();
        rig.await(first);
        rig.await(rig.sender.send("a", "second"));
        assertThat(rig.awaitDiary("a", 2)).containsExactly("first", "second");
    }

    /** Gives the last receipt. */
    private static CompletableFuture<Receipt> insist(Supplier<CompletableFuture<Receipt>> send, int times) {
        return send.get()
                .thenCompose(
                        receipt -> times == 1 ? CompletableFuture.completedFuture(receipt) : insist(send, times - 1));
    }

    private boolean isOverloaded(Receipt receipt) {
        return receipt.status() == Receipt.Status.REFUSED && receipt.problem() == Problem.OVERLOADED;
    }
}
