package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.node.Frame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a client is told of its mail, and what it costs the cluster to ask. */
class ReceiptScenariosTest {
    private static final Payload LARGEST = new Payload("", new byte[Limits.MESSAGE_BYTES]);

    private final Rig rig = new Rig();
    private final List<AgentRequest.Op> arrived = new ArrayList<>();

    @Test
    void contentThatTheLastReleaseWouldHaveSpeltAlikeIsNoRepeat() {
        Lane lane = open();
        rig.await(rig.client.pause("a"));
        BiFunction<String, String, Receipt.Status> post = (kind, json) -> rig.await(rig.client
                        .post(lane, 1, new Payload(kind, json.getBytes(StandardCharsets.UTF_8)), null)
                        .exceptionally(Receipt::of))
                .status();

        assertThat(post.apply("List", "[{\"live\":true}]")).isEqualTo(Receipt.Status.SAVED);
        assertThat(post.apply("List", "[{\"live\":true}]")).isEqualTo(Receipt.Status.DUPLICATE);
        assertThat(post.apply("List<Open>", "[{\"live\":true}]")).isEqualTo(Receipt.Status.REFUSED);
        assertThat(post.apply("List", "[{\"live\"\t:false}]")).isEqualTo(Receipt.Status.REFUSED);
        assertThat(post.apply("List", "[{\"live\"\t:true}]"))
                .as("spacing is no content")
                .isEqualTo(Receipt.Status.DUPLICATE);
    }

    private Lane open() {
        rig.create("a", "host-1");
        Lane lane = rig.await(rig.client.openLane("ops/lane", "a"));
        rig.drop(frame -> {
            if (frame instanceof CallFrame.Call(long _, AgentRequest.ToAgent request, var _)) {
                arrived.add(request.op());
            }
            return false;
        });
        return lane;
    }

    /** Its agent is busy until the returned action is run, and then fails on the first of these. */
    private Runnable fillMailbox() {
        Runnable release = rig.block("a");
        for (int i = 0; i < Limits.QUEUE_BYTES / Limits.MESSAGE_BYTES; i++) {
            assertThat(rig.await(rig.sender.send("a", LARGEST))).matches(Receipt::acknowledged);
        }
        arrived.clear();
        return release;
    }

    private long count(Class<? extends AgentRequest.Op> kind) {
        return arrived.stream().filter(kind::isInstance).count();
    }

    private CompletableFuture<Receipt> post(Lane lane, long number) {
        return rig.client.post(lane, number, Payload.of("m" + number), null).exceptionally(Receipt::of);
    }

    private static boolean isPost(Frame frame) {
        return frame instanceof CallFrame.Call(long _, AgentRequest.ToAgent request, var _)
                && request.op() instanceof AgentRequest.Post;
    }

    @Test
    void aSlowCommitBringsNoSecondCopyAndFewQuestions() {
        Lane lane = open();
        rig.onDisksOf(rig.depotOf("host-1"), disk -> disk.syncDelay(600 * World.MILLI, 600 * World.MILLI));
        var receipts =
                IntStream.rangeClosed(1, 200).mapToObj(n -> post(lane, n)).toList();

        assertThat(receipts).allMatch(receipt -> rig.await(receipt).status() == Receipt.Status.SAVED);
        assertThat(count(AgentRequest.Post.class)).isEqualTo(200);
        assertThat(count(AgentRequest.Offer.class)).isLessThan(20);
    }

    @Test
    void aRefusalIsNotPassedOnWhileAnotherCopyIsUnanswered() {
        Lane lane = open();
        fillMailbox();
        Runnable mend = rig.drop(ReceiptScenariosTest::isPost);

        Receipt receipt = rig.await(post(lane, 1));

        assertThat(receipt.status()).isEqualTo(Receipt.Status.UNKNOWN);
        assertThat(receipt.detail()).contains("is full", "unanswered copy");
        mend.run();
        assertThat(rig.await(post(lane, 1)).status()).isEqualTo(Receipt.Status.REFUSED);
    }

    @Test
    void aFullMailboxIsAskedWithoutPayloadsUntilItHasRoom() {
        Lane lane = open();
        Runnable release = fillMailbox();

        for (int i = 0; i < 20; i++) {
            assertThat(rig.await(post(lane, 1)).status()).isEqualTo(Receipt.Status.REFUSED);
            Receipt receipt = rig.await(rig.sender.send("a", "refused"));
            assertThat(receipt.status()).isEqualTo(Receipt.Status.REFUSED);
            assertThat(receipt.problem()).isEqualTo(Problem.OVERLOADED);
        }
        assertThat(count(AgentRequest.Post.class)).isEqualTo(1);
        assertThat(count(AgentRequest.Open.class)).isEqualTo(1);

        release.run();
        for (int i = 0; i < Limits.QUEUE_BYTES / Limits.MESSAGE_BYTES; i++) {
            rig.until(() -> rig.await(rig.client.diagnose("a")).failure() != null);
            rig.await(rig.client.skip(
                    "a", rig.await(rig.client.diagnose("a")).failure().id()));
        }
        rig.send("a", "after");
        assertThat(rig.await(post(lane, 1)).status()).isEqualTo(Receipt.Status.SAVED);
        assertThat(rig.awaitDiary("a", 2)).containsExactly("after", "m1");
    }

    @Test
    void aLostMessageCostsItsSuccessorsOneRepeatEach() {
        open();
        Runnable mend = rig.drop(frame -> isPost(frame) && count(AgentRequest.Post.class) == 1);
        List<String> texts = Rig.numbered("m", 100);
        var receipts = texts.stream().map(text -> rig.sender.send("a", text)).toList();

        assertThat(receipts).allMatch(receipt -> rig.await(receipt).acknowledged());
        mend.run();
        assertThat(count(AgentRequest.Post.class)).isEqualTo(200);
        assertThat(rig.awaitDiary("a", 100)).isEqualTo(texts);
    }

    @Test
    void mailBeyondTheWindowWaitsInTheClient() {
        Lane lane = open();
        Runnable mend =
                rig.drop(frame -> frame instanceof CallFrame.Return(long _, AgentAnswer.Posted _, int _, long _));
        var receipts =
                IntStream.rangeClosed(1, 6_000).mapToObj(n -> post(lane, n)).toList();
        rig.world.runFor(100 * World.MILLI);
        assertThat(count(AgentRequest.Post.class)).isBetween(4_000L, 4_096L);
        assertThat(receipts).noneMatch(CompletableFuture::isDone);
        mend.run();

        rig.await(receipts.getLast());
        assertThat(rig.await(receipts.getLast()).status()).isEqualTo(Receipt.Status.SAVED);
    }

    @Test
    void aReceiptIsTrueWhenItsRefusalIsSlowAndTheMailboxHasSinceFoundRoom() {
        Lane lane = open();
        fillMailbox();
        SimMachine far = rig.cluster.addClientMachine();
        ClientNode client = rig.cluster.connect(far, Duration.ofSeconds(30));
        rig.await(client.locate("a"));
        rig.await(client.locate("a"));
        List<SimMachine> servers =
                rig.cluster.servers().stream().map(SimServer::machine).toList();
        Runnable mend = rig.network.partition(servers, List.of(far), false);

        CompletableFuture<Receipt> receipt =
                client.post(lane, 1, Payload.of("once"), null).exceptionally(Receipt::of);
        rig.runSeconds(0.1);
        // This lifts the cap at once.
        rig.await(rig.client.pause("a"));
        rig.runSeconds(0.6);
        mend.run();

        Receipt.Status told = rig.await(receipt).status();
        rig.runSeconds(3);
        boolean saved = rig.await(rig.client.openLane("ops/lane", "a")).last() == 1;
        assertThat(told).isEqualTo(saved ? Receipt.Status.SAVED : Receipt.Status.REFUSED);
    }

    @Test
    void aBurstFarPastASlowDepotsCapacityIsSentOnce() {
        List<String> agents = Rig.numbered("a", 80);
        agents.forEach(agent -> rig.create(agent, "host-1"));
        open();
        int depot = rig.depotOf("host-1");
        for (SimServer server : rig.cluster.servers()) {
            ((SimNode) server.members().get(depot).member().env()).limit(new Capacity(100_000, 0));
        }

        var receipts = agents.stream()
                .flatMap(agent -> Rig.numbered("m", 250).stream().map(text -> rig.sender.send(agent, text)))
                .toList();
        receipts.forEach(rig::await);

        assertThat(receipts).allMatch(receipt -> receipt.join().acknowledged());
        assertThat(count(AgentRequest.Post.class) + count(AgentRequest.Offer.class))
                .isLessThan(receipts.size() * 105L / 100);
    }
}
