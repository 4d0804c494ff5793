package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Carriage;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Identity.Role;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.runtime.fault.Faults;
import dev.hopmail.runtime.fault.Impairment;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
        far.locate(Map.of("near", "127.0.0.1:" + near.listen("127.0.0.1:0")));
        near.locate(Map.of("far", farAddress));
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

    private static Carriage carriageOf(long number) {
        return new Carriage(1, 8, Codec.of(Frame.class).encode(new CallFrame.NotLeader(number, "", 0)));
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
        near.locate(Map.of());
        answered(new Probe(near.loop("depot-2", 2), false));
    }

    @Test
    void aCircuitToAMemberThatHasStoppedEnds() throws Exception {
        Probe stopping = new Probe(far.loop("depot-8", 8), true);
        Link link = caller.dial("far", farAddress, 8);
        caller.send(link, 1, "");
        caller.expect(1);
        stopping.loop().close();
        caller.send(link, 2, "");
        caller.expectEnd(link);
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
    void aStuckMemberHoldsUpNoOtherAndItsQueueIsBounded() throws Exception {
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
        } finally {
            release.complete(null);
        }
        for (int i = 0; i < 12; i++) {
            stuck.expect(i);
        }
        stuck.expectSilence();
    }

    @Test
    void aTrunkToAStalledServerDropsWhatItHasNoRoomForAndThenCarriesOn() throws Exception {
        Probe quiet = new Probe(far.loop("depot-8", 8), false);
        answered(caller);
        farFaults
                .impair(1, new Impairment(List.of("near"), Impairment.Cut.HOLD, 0, 0, 0, 0))
                .join();
        Trunks trunks = near.exchange().mail;
        // Between groups that have no members here, so that nobody has to take them in afterwards.
        Carriage filler = new Carriage(2, 9, new byte[1 << 20]);
        for (long offered = 0; offered < 2 * Link.MOST_BACKLOG_BYTES; offered += filler.frames().length) {
            trunks.consign("far", filler);
            trunks.dispatch();
            assertThat(trunks.backlogBytes("far")).isLessThan(Link.MOST_BACKLOG_BYTES + (8 << 20));
        }
        farFaults.heal(1).join();
        while (trunks.backlogBytes("far") > 0) {
            Thread.sleep(10);
        }
        caller.send(caller.dial("far", farAddress, 8), 2, "");
        quiet.expect(2);
    }

    @Test
    void aHostCannotSpeakThroughTheExchange() throws Exception {
        Probe quiet = new Probe(far.loop("depot-8", 8), false);
        Probe host = new Probe(networks.open(Role.HOST, "host-0").loop("claimant", Exchange.MAIL), false);
        Link forged = host.dial("far", farAddress, Exchange.MAIL);
        host.loop().execute(() -> forged.send(carriageOf(1)));
        quiet.expectSilence();

        Probe server = new Probe(networks.open(Role.SERVER, "third").loop("exchange", Exchange.MAIL), false);
        Link genuine = server.dial("far", farAddress, Exchange.MAIL);
        server.loop().execute(() -> genuine.send(carriageOf(2)));
        quiet.expect(2);
    }

    @Test
    void aMalformedFrameEndsOnlyItsOwnCircuit() throws Exception {
        Probe quiet = new Probe(far.loop("depot-8", 8), false);
        Probe server = new Probe(networks.open(Role.SERVER, "third").loop("exchange", Exchange.MAIL), false);
        Link trunk = server.dial("far", farAddress, Exchange.MAIL);
        server.loop().execute(() -> {
            trunk.send(new Carriage(2, 8, new byte[] {(byte) 255}));
            trunk.send(carriageOf(3));
        });
        Probe.Event end = quiet.next();
        assertThat(end.frame()).isNull();
        assertThat(end.link().peerGroup()).isEqualTo(2);
        quiet.expect(3);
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
