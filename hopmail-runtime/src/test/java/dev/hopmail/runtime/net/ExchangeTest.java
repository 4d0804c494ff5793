package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.link.Exchange;
import dev.hopmail.core.link.TrunkFrame;
import dev.hopmail.core.link.TrunkFrame.Carriage;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Identity.Role;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.runtime.fault.Faults;
import dev.hopmail.runtime.fault.Impairment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class ExchangeTest {
    @TempDir
    Path folder;

    private final Faults farFaults = new Faults();
    private Networks networks;
    private Network near;
    private Network far;
    private String farAddress;
    private Probe caller;

    @BeforeEach
    void start() {
        networks = new Networks(folder);
        near = networks.open(Role.SERVER, "near");
        far = networks.open(Role.SERVER, "far", farFaults);
        farAddress = "127.0.0.1:" + far.listen("127.0.0.1:0");
        near.listen("127.0.0.1:0");
        caller = new Probe(near.loop("depot-1", 1), false);
        var _ = new Probe(far.loop("depot-7", 7), true);
    }

    @AfterEach
    void stop() {
        networks.close();
    }

    private Link answered(Probe from) throws InterruptedException {
        Link link = from.dial("far", farAddress, 7);
        from.send(link, 1, "");
        from.expect(1);
        return link;
    }

    @Test
    void membersOnTheExchangesThreadComeAndGoWithoutDisturbingEachOther() throws InterruptedException {
        Probe leaving = new Probe(far.sharingLoop("home-8", 8), true);
        Probe staying = new Probe(far.sharingLoop("home-9", 9), true);
        leaving.awaitThread("exchange");
        staying.awaitThread("exchange");
        Link toLeaving = caller.dial("far", farAddress, 8);
        Link toStaying = caller.dial("far", farAddress, 9);
        caller.send(toLeaving, 1, "");
        caller.expect(1);
        assertThat(leaving.next().thread()).isEqualTo("exchange");

        leaving.loop().close();
        caller.expectEnd(toLeaving);
        caller.send(toStaying, 2, "");
        caller.expect(2);
        assertThat(staying.next().thread()).isEqualTo("exchange");

        var _ = new Probe(far.sharingLoop("home-8", 8), true);
        caller.send(caller.dial("far", farAddress, 8), 3, "");
        caller.expect(3);
    }

    private static Carriage carriageOf(int from, byte[] frame) {
        byte[] record = ByteBuffer.allocate(2 + frame.length)
                .putShort((short) frame.length)
                .put(frame)
                .array();
        return new Carriage(new TrunkFrame.Ends(from, 8, 1, 0), Frame.Priority.ORDINARY, 0, 0, 0, Slice.of(record));
    }

    private static Carriage carriageOf(long number) {
        return carriageOf(1, Codec.of(Frame.class).encode(new CallFrame.NotLeader(number, "", 0)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"near", "far"})
    void framesArriveInOrderFromTheirOwnGroup(String server) throws Exception {
        Probe target = new Probe((server.equals("far") ? far : near).loop("depot-8", 8), true);
        Link link = caller.dial(server, farAddress, 8);
        Random random = new Random(1);
        List<String> texts = random.ints(2_000, 0, 16)
                .mapToObj(bits -> "x".repeat(random.nextInt(1 << bits)))
                .toList();
        for (int i = 0; i < texts.size(); i++) {
            caller.send(link, i, texts.get(i));
        }
        for (int i = 0; i < texts.size(); i++) {
            Probe.Event echoed = caller.next();
            assertThat(echoed.link()).isSameAs(link);
            assertThat(echoed.frame().equals(new CallFrame.NotLeader(i, texts.get(i), 0)))
                    .isTrue();
        }
        Probe.Event first = target.next();
        assertThat(first.thread()).isEqualTo("depot-8");
        assertThat(first.link().peer()).isEqualTo(new Identity(Role.SERVER, "near"));
        assertThat(first.link().peerGroup()).isEqualTo(1);
    }

    @Test
    void aSecondGroupNeedsNoConnectionOfItsOwn() throws Exception {
        answered(caller);
        Probe second = new Probe(near.loop("depot-2", 2), false);
        second.send(second.dial("far", "no address", 7), 2, "");
        second.expect(2);
    }

    @Test
    void aCircuitEndsWhenItsMemberStopsAndSoDoesALaterOne() throws Exception {
        Probe stopping = new Probe(far.loop("depot-8", 8), true);
        Link link = caller.dial("far", farAddress, 8);
        caller.send(link, 1, "");
        caller.expect(1);
        stopping.loop().close();
        caller.expectEnd(link);
        Link again = caller.dial("far", farAddress, 8);
        caller.send(again, 2, "");
        caller.expectEnd(again);
    }

    @Test
    void aTrunkThatIsUsedInOneDirectionStaysOpen() throws Exception {
        Probe quiet = new Probe(far.loop("depot-8", 8), false);
        Link link = caller.dial("far", farAddress, 8);
        for (int i = 0; i < 20; i++) {
            caller.send(link, i, "");
            quiet.expect(i);
            caller.expectSilence();
        }
    }

    @Test
    void onASlowNetworkOtherGroupsMailPassesABulkyFrameAndItsOwnMailFollowsIt() throws Exception {
        Probe quiet = new Probe(far.loop("depot-8", 8), false);
        Probe other = new Probe(near.loop("depot-2", 2), false);
        farFaults
                .impair(1, new Impairment(List.of("near"), Impairment.Cut.NONE, 0, 0, 0, 1_000_000))
                .join();
        Link link = caller.dial("far", farAddress, 8);
        caller.send(link, 2, "x".repeat(8 << 20));
        caller.send(link, 3, "");
        caller.expectSilence();
        other.send(other.dial("far", farAddress, 8), 1, "");
        quiet.expect(1);
        farFaults.heal(1).join();
        quiet.expect(2);
        quiet.expect(3);
    }

    @Test
    void everyGroupHearsWhenTheOtherServerEnds() throws Exception {
        Probe second = new Probe(near.loop("depot-2", 2), false);
        Link first = answered(caller);
        Link other = answered(second);
        far.close();
        caller.expectEnd(first);
        second.expectEnd(other);
    }

    @Test
    void revokingAServerEndsItsCircuits() throws Exception {
        Link link = answered(caller);
        near.revoke(Set.of(new Identity(Role.SERVER, "far")));
        caller.expectEnd(link);
    }

    @Test
    void aStuckMemberHoldsUpNoOtherAndWhatItHasNoRoomForWaitsAtItsSender() throws Exception {
        Probe stuck = new Probe(far.loop("depot-8", 8), false);
        CompletableFuture<Void> release = new CompletableFuture<>();
        stuck.loop().execute(release::join);
        Link link = caller.dial("far", farAddress, 8);
        Probe follower = new Probe(near.loop("depot-2", 2), false);
        Link behind = follower.dial("far", farAddress, 7);
        try {
            for (int i = 0; i < 20; i++) {
                caller.send(link, i, "x".repeat(8 << 20));
                caller.onLoop(link::peer);
                follower.send(behind, i, "x".repeat(64 << 10));
                follower.expect(i);
            }
            assertThat(caller.onLoop(link::backlogBytes)).isGreaterThan(160 << 20);
        } finally {
            release.complete(null);
        }
        for (int i = 0; i < 20; i++) {
            stuck.expect(i);
        }
        stuck.expectSilence();
    }

    @Test
    void aTrunkThatStallsLosesNothingAndItsSendersHearWhenItHasDrained() throws Exception {
        Probe quiet = new Probe(far.loop("depot-8", 8), false);
        Link link = caller.dial("far", farAddress, 8);
        caller.send(link, 0, "");
        quiet.expect(0);
        farFaults
                .impair(1, new Impairment(List.of("near"), Impairment.Cut.NONE, 0, 0, 0, 1_000_000))
                .join();
        String text = "x".repeat(10_000);
        for (int i = 1; i <= 12_000; i++) {
            caller.send(link, i, text);
        }
        CompletableFuture<Long> drained = new CompletableFuture<>();
        caller.loop().execute(() -> link.whenDrained(0, () -> drained.complete(link.backlogBytes())));
        assertThat(caller.onLoop(link::backlogBytes)).isGreaterThan(100 << 20);
        assertThat(drained).isNotDone();
        farFaults.heal(1).join();
        for (int i = 1; i <= 12_000; i++) {
            quiet.expect(i);
        }
        assertThat(drained.get()).isZero();
    }

    @Test
    void bothMembersHearWhenOneClosesTheirCircuitAndTheNextStartsAfresh() throws Exception {
        Probe quiet = new Probe(far.loop("depot-8", 8), false);
        Link link = caller.dial("far", farAddress, 8);
        caller.send(link, 1, "");
        Link accepted = quiet.next().link();
        caller.loop().execute(link::close);
        quiet.expectEnd(accepted);
        caller.send(caller.dial("far", farAddress, 8), 2, "");
        quiet.expect(2);
    }

    @Test
    void aHostCannotSpeakThroughTheExchange() throws Exception {
        Probe quiet = new Probe(far.loop("depot-8", 8), false);
        Probe host = new Probe(networks.open(Role.HOST, "host-0").loop("claimant", Exchange.GROUP), false);
        Link forged = host.dial("far", farAddress, Exchange.GROUP);
        host.loop().execute(() -> forged.send(carriageOf(1)));
        quiet.expectSilence();

        Probe server = new Probe(networks.open(Role.SERVER, "third").loop("exchange", Exchange.GROUP), false);
        Link genuine = server.dial("far", farAddress, Exchange.GROUP);
        server.loop().execute(() -> genuine.send(carriageOf(2)));
        quiet.expect(2);
    }

    @Test
    void aMalformedFrameEndsOnlyItsOwnCircuit() throws Exception {
        Probe quiet = new Probe(far.loop("depot-8", 8), false);
        Probe server = new Probe(networks.open(Role.SERVER, "third").loop("exchange", Exchange.GROUP), false);
        Link trunk = server.dial("far", farAddress, Exchange.GROUP);
        server.loop().execute(() -> {
            trunk.send(carriageOf(2, new byte[] {(byte) 255}));
            trunk.send(carriageOf(3));
        });
        assertThat(List.of(quiet.next(), quiet.next()))
                .extracting(event -> event.link().peerGroup() + (event.frame() == null ? " ended" : " spoke"))
                .containsExactlyInAnyOrder("2 ended", "1 spoke");
    }

    @Test
    void aPatientFrameKeepsItsPlaceAndLeavesAloneIfNothingFollows() throws Exception {
        BlockingQueue<Frame> received = new LinkedBlockingQueue<>();
        far.loop("depot-8", 8).start(new Node() {
            @Override
            public void start() {}

            @Override
            public void receive(Link link, Frame frame) {
                received.add(frame);
            }

            @Override
            public void closed(Link link) {}
        });
        Link link = caller.dial("far", farAddress, 8);
        Frame patient = Envelope.of("agent", 1, new Body.Mark("sender", 1));
        Frame urgent = new CallFrame.NotLeader(1, "", 0);
        assertThat(patient.patient()).isTrue();
        for (List<Frame> burst :
                List.of(List.of(urgent), List.of(patient), List.of(patient, urgent), List.of(patient))) {
            long sentAt = System.nanoTime();
            caller.loop().execute(() -> burst.forEach(link::send));
            for (Frame frame : burst) {
                assertThat(received.take()).isEqualTo(frame);
            }
            assertThat(System.nanoTime() - sentAt).isGreaterThan(burst.contains(urgent) ? 0 : 20_000_000);
        }
    }
}
