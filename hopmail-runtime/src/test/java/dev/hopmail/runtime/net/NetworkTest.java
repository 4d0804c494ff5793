package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Limits;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Fence;
import dev.hopmail.core.cluster.Restore;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.link.FrameReader;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Identity.Role;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.runtime.tls.Credentials;
import java.io.DataInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class NetworkTest {
    @TempDir
    Path folder;

    private final BlockingQueue<String> dialFailures = new LinkedBlockingQueue<>();
    private Networks networks;
    private Network server;
    private Network hostNetwork;
    private Probe member;
    private Probe host;
    private int port;
    private String address;

    @BeforeEach
    void start() {
        networks = new Networks(folder);
        server = networks.open(Role.SERVER, "server-0");
        member = new Probe(server.loop("depot-7", 7), true);
        port = server.listen("127.0.0.1:0");
        address = "127.0.0.1:" + port;
        hostNetwork = networks.open(Role.HOST, "host-0");
        hostNetwork.onDialFailure((_, cause) -> dialFailures.add(cause));
        host = new Probe(hostNetwork.loop("host"), false);
    }

    @AfterEach
    void stop() {
        networks.close();
    }

    private Link openLink() throws Exception {
        Link link = host.dial("server-0", address, 7);
        host.send(link, 1, "");
        host.expect(1);
        return link;
    }

    private void assertRefused(Link link, String cause) throws Exception {
        host.send(link, 1, "");
        host.expectEnd(link);
        assertThat(dialFailures.take()).contains(cause);
    }

    @Test
    void aServerCountsTheHandshakesThatItAnswers() throws Exception {
        openLink();
        openLink();

        assertThat(server.loop("other").handshakesAnswered()).isEqualTo(2);
        assertThat(hostNetwork.loop("other").handshakesAnswered()).isZero();
    }

    @Test
    void aHostsFramesThatWaitForTheNextBurstBringOneAbout() throws Exception {
        Link link = openLink();
        member.hostsMayWait = true;
        for (int number = 2; number < 500; number++) {
            host.send(link, number, "");
            host.expect(number);
        }
    }

    @Test
    void aFrameCanLeaveInTheMiddleOfALongStep() throws Exception {
        openLink();
        Link accepted = member.next().link();
        CompletableFuture<Void> release = new CompletableFuture<>();
        member.loop().execute(() -> {
            accepted.sendNow(new CallFrame.NotLeader(2, "", 0));
            release.join();
        });
        try {
            host.expect(2);
        } finally {
            release.complete(null);
        }
    }

    @Test
    void aLoopKeepsItsLinksAndMakesNewOnesWhileItsThreadIsCaughtInATask() throws Exception {
        Link link = openLink();
        CompletableFuture<Thread> caught = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<>();
        NodeLoop loop = host.loop();
        loop.execute(() -> loop.afterFlush(() -> {
            if (caught.complete(Thread.currentThread())) {
                loop.risk(release::join);
            }
        }));
        Thread first = caught.join();

        host.send(link, 2, "");
        host.expect(2);
        openLink();
        assertThat(host.onLoop(Thread::currentThread)).isNotSameAs(first);

        release.complete(null);
        first.join();
        host.send(link, 3, "");
        host.expect(3);
    }

    @Test
    void framesOfEverySizeArriveInOrderOnTheMembersThread() throws Exception {
        Link link = host.dial("", "localhost:" + port, 7);
        Random random = new Random(1);
        List<String> texts = new ArrayList<>();
        for (int i = 0; i < 3_000; i++) {
            texts.add("é".repeat(i == 1_500 ? 10 << 20 : random.nextInt(1 << random.nextInt(15))));
            host.send(link, i, texts.get(i));
        }
        for (int i = 0; i < texts.size(); i++) {
            assertThat(host.next().frame().equals(new CallFrame.NotLeader(i, texts.get(i), 0)))
                    .isTrue();
        }
        Probe.Event first = member.next();
        assertThat(first.thread()).isEqualTo("depot-7");
        assertThat(first.link().peer()).isEqualTo(new Identity(Role.HOST, "host-0"));
        assertThat(link.peer()).isEqualTo(new Identity(Role.SERVER, "server-0"));
    }

    @Test
    void manyLinksMadeAtOnceAllReachTheirGroups() throws Exception {
        Probe steward = new Probe(server.loop("steward", Link.SUPERVISOR), true);
        for (int i = 0; i < 200; i++) {
            host.send(host.dial("server-0", address, i % 2 == 0 ? 7 : Link.SUPERVISOR), i % 2, "");
        }
        for (int i = 0; i < 100; i++) {
            member.expect(0);
            steward.expect(1);
        }
    }

    @Test
    void onlyAServerSpeaksForAGroup() throws Exception {
        Probe peer = new Probe(networks.open(Role.SERVER, "server-1").loop("home-3", 3), false);
        peer.send(peer.dial("server-0", address, 7), 1, "");
        assertThat(member.next().link().peerGroup()).isEqualTo(3);
        Probe claimant = new Probe(hostNetwork.loop("claimant", 3), false);
        claimant.send(claimant.dial("server-0", address, 7), 1, "");
        assertThat(member.next().link().peerGroup()).isEqualTo(Link.SUPERVISOR);
    }

    @Test
    void aCloseFollowsWhatWasSentAndOnlyThePeerIsTold() throws Exception {
        Link link = openLink();
        Link accepted = member.next().link();
        member.send(accepted, 2, "");
        member.loop().execute(accepted::close);
        host.expect(2);
        host.expectEnd(link);
        member.expectSilence();
    }

    @Test
    void aLinkThatCannotBeMadeEndsWithItsCause() throws Exception {
        assertRefused(host.dial("server-9", address, 7), "the peer there is server-0");
        assertRefused(host.dial("server-0", address, 8), "no member of group 8");
        assertRefused(host.dial("server-0", "nonsense", 7), "is not an address");
        server.close();
        assertRefused(host.dial("server-0", address, 7), "refused");
    }

    @Test
    void aLinkClosedBeforeItIsMadeIsNeverHeardOf() throws Exception {
        host.loop().execute(() -> host.loop().connect("server-0", address, 7).close());
        host.expectSilence();
        openLink();
    }

    @Test
    void anotherClustersCredentialsAreRefusedAtBothEnds() throws Exception {
        try (Networks other = new Networks(folder.resolve("other"))) {
            int otherPort = other.open(Role.SERVER, "server-0").listen("127.0.0.1:0");
            assertRefused(host.dial("server-0", "127.0.0.1:" + otherPort, 7), "TLS failed");
            Credentials stranger = Credentials.load(other.issue(Role.ADMIN, "admin"));
            assertThatThrownBy(() -> greet(new KeyManager[] {stranger.keyManager()}, Frame.VERSION))
                    .isInstanceOf(IOException.class);
        }
        assertThatThrownBy(() -> greet(new KeyManager[0], Frame.VERSION)).isInstanceOf(IOException.class);
    }

    @Test
    void aHostCannotPoseAsAServer() throws Exception {
        int posing = networks.open(Role.HOST, "server-1").listen("127.0.0.1:0");
        assertRefused(host.dial("server-1", "127.0.0.1:" + posing, 7), "TLS failed");
    }

    @Test
    void serversOfLevelsTooFarApartStillHearEachOthersEra() throws Exception {
        Era restored = new Era(200, true);
        server.eras().enter(new Era(100, false));
        server.levels().learn(Release.CURRENT.newest());
        Release old = Release.firstOf(Release.CURRENT.oldest());
        KeyManager[] keys = {
            networks.open(Role.SERVER, "server-1").credentials().keyManager()
        };

        try (Raw raw = greet(connect(keys), Frame.VERSION, new Greeting.Standing(old, old.newest(), restored, false))) {
            assertThat(raw.welcome().refusal()).contains("too old");
        }
        assertThat(server.eras().highest()).isEqualTo(restored);
    }

    @Test
    void aDrillsEraReachesNoServerOrHostOfTheClusterInUse() throws Exception {
        Era inUse = new Era(100, false);
        Network drill = networks.open(Role.SERVER, "server-3");
        drill.eras().joinDrill();
        drill.eras().enter(new Era(200, true));
        String lab = "127.0.0.1:" + drill.listen("127.0.0.1:0");
        Probe drilling = new Probe(drill.loop("drill"), false);

        for (Role role : List.of(Role.SERVER, Role.HOST)) {
            Network live = networks.open(role, role == Role.SERVER ? "server-4" : "host-4");
            live.eras().enter(inUse);
            Probe dialler = new Probe(live.loop("live"), false);
            dialler.expectEnd(dialler.dial("server-3", lab, 7));
            if (role == Role.SERVER) {
                drilling.expectEnd(drilling.dial("server-4", "127.0.0.1:" + live.listen("127.0.0.1:0"), 7));
            }
            assertThat(live.eras().highest()).isEqualTo(inUse);
        }
    }

    @Test
    void revokingEndsLiveLinksAndRefusesNewOnes() throws Exception {
        Link link = openLink();
        server.revoke(Set.of(new Identity(Role.HOST, "host-0")));
        host.expectEnd(link);
        assertRefused(host.dial("server-0", address, 7), "host-0 has been revoked");
    }

    @Test
    void aRestoredServerRefusesOnlyUnlistedServersFromBeforeTheRestore() throws Exception {
        long issued = 50;
        networks.authority().raiseGeneration(issued);
        Network other = networks.open(Role.SERVER, "server-9");
        other.onDialFailure((_, cause) -> dialFailures.add(cause));
        Probe dialler = new Probe(other.loop("steward", Link.SUPERVISOR), false);

        server.list(restored(issued + 1, "server-0"));
        dialler.expectEnd(dialler.dial("server-0", address, 7));
        assertThat(dialFailures.take()).contains("server-9 is not a server of the restored cluster");

        for (ClusterMap map : List.of(restored(issued + 1, "server-9"), restored(issued, "server-0"))) {
            server.list(map);
            dialler.send(dialler.dial("server-0", address, 7), 1, "");
            dialler.expect(1);
        }
    }

    @Test
    void afterATakeOverAHostRefusesEveryOlderServerAlsoAfterARestart() throws Exception {
        Link link = openLink();

        hostNetwork.distrust(9, takenOver(5).revokedServers());

        host.expectEnd(link);
        hostNetwork.close();
        try (Network restarted = new Network(hostNetwork.credentials())) {
            restarted.onDialFailure((_, cause) -> dialFailures.add(cause));
            Probe dialler = new Probe(restarted.loop("host"), false);
            dialler.expectEnd(dialler.dial("server-0", address, 7));
            assertThat(dialFailures.take()).contains("from before other servers took over");
        }
    }

    @Test
    void andANewServerRefusesItsOlderNamesake() throws Exception {
        Network old = networks.open(Role.SERVER, "server-9");
        old.onDialFailure((_, cause) -> dialFailures.add(cause));
        Probe dialler = new Probe(old.loop("steward", Link.SUPERVISOR), false);

        server.bar(takenOver(5));

        dialler.expectEnd(dialler.dial("server-0", address, 7));
        assertThat(dialFailures.take()).contains("from before other servers took over");
    }

    @ParameterizedTest(name = "the new server is in era {0}, and the old in 7")
    @ValueSource(longs = {6, 8})
    void aNewServerTellsAnOldOneItsEraAndTakesNoneFromIt(long era) throws Exception {
        server.eras().enter(new Era(7, true));
        networks.authority().raiseGeneration(5);
        Network heir = networks.open(Role.SERVER, "server-9");
        heir.eras().enter(new Era(era, true));
        heir.bar(takenOver(5));
        Probe dialler = new Probe(heir.loop("steward", Link.SUPERVISOR), false);

        dialler.expectEnd(dialler.dial("server-0", address, 7));

        assertThat(server.eras().highest().number()).isEqualTo(Math.max(7, era));
        assertThat(heir.eras().highest().number()).isEqualTo(era);
    }

    private static ClusterMap takenOver(long generation) {
        ClusterMap map = restored(generation + 1, "server-9");
        return map.reseated(map.servers(), List.of(), List.of(), List.of(Fence.revokingBelow(generation)));
    }

    private static ClusterMap restored(long era, String server) {
        List<ClusterMap.Server> servers = List.of(new ClusterMap.Server(server, "m:7400", "north", "m"));
        return new ClusterMap("grid", 1, servers, List.of(), List.of(), List.of(), 0)
                .after(new Restore(era, 1, 1, Restore.Source.BACKUP));
    }

    @Test
    void neitherALinkNorASessionOutlivesItsCertificate() throws Exception {
        KeyPair keys = Credentials.newKeyPair();
        Credentials.save(
                hostNetwork.credentials().folder(),
                networks.authority().certificate(),
                networks.authority()
                        .sign(new Identity(Role.HOST, "host-0"), keys.getPublic(), List.of(), Duration.ofSeconds(10)),
                keys.getPrivate());
        SSLSocketFactory sessions = tls(hostKeys());
        greet((SSLSocket) sessions.createSocket(InetAddress.getLoopbackAddress(), port), Frame.VERSION)
                .close();

        host.expectEnd(openLink());

        try (Raw resumed =
                greet((SSLSocket) sessions.createSocket(InetAddress.getLoopbackAddress(), port), Frame.VERSION)) {
            assertThat(resumed.welcome().refusal()).contains("has expired");
        } catch (IOException refusedInTheHandshake) {
            assertThat(hostNetwork.credentials().hasExpired()).isTrue();
        }
        networks.issue(Role.HOST, "host-0");
        openLink();
    }

    @Test
    void bothEndsKnowWhenTheCertificateThatOpenedALinkIsEnding() throws Exception {
        Link lasting = openLink();
        assertThat(List.of(lasting, member.next().link())).noneMatch(Link::certificateEnding);

        KeyPair keys = Credentials.newKeyPair();
        Network ending = networks.open(Role.HOST, "host-1");
        Credentials.save(
                ending.credentials().folder(),
                networks.authority().certificate(),
                networks.authority()
                        .sign(new Identity(Role.HOST, "host-1"), keys.getPublic(), List.of(), Duration.ofMinutes(5)),
                keys.getPrivate());
        host = new Probe(ending.loop("host"), false);
        Link link = openLink();
        networks.issue(Role.HOST, "host-1");

        assertThat(List.of(link, member.next().link())).allMatch(Link::certificateEnding);
    }

    @Test
    void aRenewedCertificateIsServedWithoutARestart() throws Exception {
        openLink();
        X509Certificate before = server.credentials().certificate();
        networks.issue(Role.SERVER, "server-0");
        try (Raw raw = greet(hostKeys(), Frame.VERSION)) {
            assertThat(raw.socket().getSession().getPeerCertificates()[0]).isNotEqualTo(before);
        }
    }

    @Test
    void aPortInUseIsNamed() {
        assertThatThrownBy(() -> server.listen(address)).hasMessageContaining(address + ": the port is in use");
    }

    @Test
    void anotherProtocolVersionIsNamed() throws Exception {
        try (Raw raw = greet(hostKeys(), 99)) {
            assertThat(raw.welcome().refusal()).contains("version " + Frame.VERSION + ", not 99");
        }
    }

    @Test
    void olderTlsIsRefused() throws Exception {
        try (SSLSocket socket = connect(hostKeys())) {
            socket.setEnabledProtocols(new String[] {"TLSv1.2"});
            assertThatThrownBy(socket::startHandshake).hasMessageContaining("protocol_version");
        }
    }

    @Test
    void silentConnectionsAreClosedButAnIdleLinkLasts() throws Exception {
        Link idle = openLink();
        try (Socket unfinished = new Socket(InetAddress.getLoopbackAddress(), port);
                Raw silent = greet(hostKeys(), Frame.VERSION)) {
            unfinished.setSoTimeout(40_000);
            assertThat(unfinished.getInputStream().readAllBytes()).hasSizeLessThan(100);
            silent.socket().setSoTimeout(40_000);
            assertThat(silent.socket().getInputStream().readNBytes(60))
                    .as("a few heartbeats, and then the end")
                    .containsOnly(0)
                    .hasSizeLessThan(60);
        }
        host.send(idle, 2, "");
        host.expect(2);
    }

    @Test
    void aMalformedOrOversizeFrameEndsOnlyItsOwnLink() throws Exception {
        Link healthy = openLink();
        for (byte[] bad : List.of(firstFragment(Role.HOST.mostFrameBytes() + 1), new byte[] {0, 1, (byte) 255})) {
            try (Raw raw = greet(hostKeys(), Frame.VERSION)) {
                raw.socket().getOutputStream().write(bad);
                assertThat(raw.socket().getInputStream().read()).isEqualTo(-1);
            }
        }
        host.send(healthy, 2, "");
        host.expect(2);
    }

    @Test
    void oneHostsUnfinishedFramesShareALimit() throws Exception {
        Link healthy = openLink();
        byte[] fragment = ByteBuffer.allocate(2 + 16_384)
                .putShort((short) (0x8000 | 16_384))
                .array();
        List<Raw> links = new ArrayList<>();
        assertThatThrownBy(() -> {
                    while (links.size() < 10) {
                        links.add(greet(hostKeys(), Frame.VERSION));
                        OutputStream out = links.getLast().socket().getOutputStream();
                        out.write(firstFragment(Role.HOST.mostFrameBytes()));
                        for (int i = 0; i < 1_400; i++) {
                            out.write(fragment);
                        }
                    }
                })
                .isInstanceOf(IOException.class);
        assertThat(links).hasSizeGreaterThan(2);
        for (Raw link : links) {
            link.close();
        }
        host.send(healthy, 2, "");
        host.expect(2);
    }

    @Test
    void framesThatHaveArrivedTakeNoneOfThatLimit() throws Exception {
        for (int number = 2; number < 16; number++) {
            host.send(openLink(), number, "x".repeat(7 << 20));
            host.expect(number);
        }
    }

    /** What a peer's TLS writes, changed on its way to the socket. */
    private interface Wiring {
        void pass(byte[] cipher, OutputStream socket) throws IOException;
    }

    private Raw greetThrough(Wiring wiring) throws Exception {
        Socket plain = new Socket(InetAddress.getLoopbackAddress(), port) {
            @Override
            public OutputStream getOutputStream() throws IOException {
                return new FilterOutputStream(super.getOutputStream()) {
                    @Override
                    public void write(byte[] bytes, int from, int length) throws IOException {
                        wiring.pass(Arrays.copyOfRange(bytes, from, from + length), out);
                    }
                };
            }
        };
        plain.setTcpNoDelay(true);
        return greet((SSLSocket) tls(hostKeys()).createSocket(plain, null, port, true), Frame.VERSION);
    }

    @Test
    void linksThatShareAThreadKeepTheirOwnPartsOfRecords() throws Exception {
        Link other = openLink();
        AtomicLong pieces = new AtomicLong();
        try (Raw raw = greetThrough((cipher, socket) -> {
            for (int at = 0; at < cipher.length; at += 3) {
                socket.write(cipher, at, Math.min(3, cipher.length - at));
                if (cipher.length < 100) {
                    echo(other, pieces.incrementAndGet());
                }
            }
        })) {
            Frame sent = new CallFrame.NotLeader(-1, "in pieces", 0);
            write(raw, sent);
            Probe.Event event = member.next();
            while (!sent.equals(event.frame())) {
                event = member.next();
            }
            assertThat(event.frame()).isEqualTo(sent);
        }
    }

    private void echo(Link link, long number) {
        try {
            host.send(link, number, "");
            host.expect(number);
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    @Test
    void aRecordChangedOnItsWayEndsTheLinkAndIsNotDelivered() throws Exception {
        AtomicBoolean damaging = new AtomicBoolean();
        try (Raw raw = greetThrough((cipher, socket) -> {
            cipher[cipher.length - 1] ^= (byte) (damaging.get() ? 1 : 0);
            socket.write(cipher);
        })) {
            damaging.set(true);
            assertThatThrownBy(() -> {
                        write(raw, new CallFrame.NotLeader(1, "", 0));
                        raw.socket().getInputStream().readAllBytes();
                    })
                    .isInstanceOf(IOException.class);
        }
        member.expectSilence();
    }

    @Test
    void aPeerThatDoesNotSpeakTlsIsClosed() throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(100);
        }
        openLink();
    }

    /** It has nothing but its frame's length. */
    private static byte[] firstFragment(int frameBytes) {
        return ByteBuffer.allocate(6)
                .putShort((short) 0x8004)
                .putInt(frameBytes)
                .array();
    }

    @Test
    void aClientIsAllowedNoFrameMuchLargerThanAMessage() throws Exception {
        Probe client = new Probe(networks.open(Role.SEND, "meter").loop("client"), false);
        Link link = client.dial("", "localhost:" + port, 7);
        client.send(link, 1, "x".repeat(Limits.MESSAGE_BYTES));
        client.expect(1);
        client.send(link, 2, "x".repeat(Limits.MESSAGE_BYTES + (1 << 20)));
        client.expectEnd(link);
    }

    @Test
    void aCallerThatReadsNoAnswersIsServedNoMoreUntilItDoes() throws Exception {
        assertThat(servedThoughUnread(i -> new CallFrame.Call(i, new ServerRequest.FindDistrict(), null), 1))
                .isFalse();
    }

    @Test
    void norIsAHostThatReadsNoAnswersToItsOtherFrames() throws Exception {
        assertThat(servedThoughUnread(HostFrame.Ping::new, 3)).isFalse();
    }

    @Test
    void andItsLinksShareThatLimit() throws Exception {
        Semaphore served = answerEachFrameWith("x".repeat(1 << 20));
        List<Raw> links = new ArrayList<>();
        try {
            for (int link = 0; link < 10; link++) {
                links.add(greet(hostKeys(), Frame.VERSION));
                for (int i = 0; i < 20; i++) {
                    write(links.getLast(), new HostFrame.Ping(i));
                }
            }
            served.acquire(32);
            assertThat(served.tryAcquire(100, 3, TimeUnit.SECONDS)).isFalse();
        } finally {
            for (Raw link : links) {
                link.close();
            }
        }
    }

    private Semaphore answerEachFrameWith(String text) {
        Semaphore served = new Semaphore(0);
        server.loop("depot-7", 7).start(new Node() {
            @Override
            public void start() {}

            @Override
            public void receive(Link link, Frame frame) {
                link.send(new CallFrame.NotLeader(1, text, 0));
                served.release();
            }

            @Override
            public void closed(Link link) {}
        });
        return served;
    }

    private boolean servedThoughUnread(IntFunction<Frame> question, int withinSeconds) throws Exception {
        int calls = 200;
        String text = "x".repeat(1 << 20);
        Semaphore served = answerEachFrameWith(text);
        try (Raw raw = greet(hostKeys(), Frame.VERSION)) {
            for (int i = 0; i < calls; i++) {
                write(raw, question.apply(i));
            }
            served.acquire(8);
            boolean early = served.tryAcquire(calls / 2, withinSeconds, TimeUnit.SECONDS);
            raw.socket().getInputStream().skipNBytes((long) calls * text.length());
            served.acquire((early ? calls / 2 : calls) - 8);
            return early;
        }
    }

    @Test
    void theKernelHoldsLittleOfALargeFrameAheadOfAControlFrame() throws Exception {
        try (Raw raw = greet(hostKeys(), Frame.VERSION)) {
            raw.socket().setReceiveBufferSize(128 << 10);
            write(raw, new CallFrame.NotLeader(1, "", 0));
            Link accepted = member.next().link();
            member.send(accepted, 2, "x".repeat(20 << 20));
            member.expectSilence();
            member.onLoop(() -> {
                accepted.send(new LogFrame.LaterTerm(3));
                return accepted;
            });
            FrameReader reader = new FrameReader();
            List<Frame> frames = new ArrayList<>();
            reader.append(raw.socket().getInputStream().readNBytes(1 << 20));
            for (Frame next = reader.next(Frame.MAX_BYTES); next != null; next = reader.next(Frame.MAX_BYTES)) {
                frames.add(next);
            }
            assertThat(frames).endsWith(new LogFrame.LaterTerm(3));
        }
    }

    @Test
    void partOfATlsRecordIsASignOfLife() throws Exception {
        AtomicBoolean thin = new AtomicBoolean();
        Socket line = new Socket(InetAddress.getLoopbackAddress(), port) {
            @Override
            public OutputStream getOutputStream() throws IOException {
                return new FilterOutputStream(super.getOutputStream()) {
                    @Override
                    public void write(byte[] bytes, int from, int length) throws IOException {
                        out.write(bytes, from, thin.get() ? length / 2 : length);
                    }
                };
            }
        };
        try (Raw raw = greet((SSLSocket) tls(hostKeys()).createSocket(line, "localhost", port, true), Frame.VERSION)) {
            thin.set(true);
            raw.socket().getOutputStream().write(new byte[8_000]);

            DataInputStream in = new DataInputStream(raw.socket().getInputStream());
            int header = 0;
            while (header == 0) {
                header = in.readUnsignedShort();
            }
            assertThat(header).as("a receipt, after any heartbeats").isEqualTo(0x8000);
        }
    }

    private static void write(Raw raw, Frame small) throws IOException {
        byte[] bytes = Codec.of(Frame.class).encode(small);
        raw.socket().getOutputStream().write(new byte[] {0, (byte) bytes.length});
        raw.socket().getOutputStream().write(bytes);
    }

    @Test
    void timersRunInOrderAndNeverEarly() {
        NodeLoop loop = host.loop();
        List<Long> ran = new ArrayList<>();
        CompletableFuture<Void> done = new CompletableFuture<>();
        loop.execute(() -> {
            for (long delay : new long[] {0, 200_000, 200_000, 3_000_000}) {
                long due = loop.nanos() + delay;
                loop.schedule(delay, () -> ran.add(loop.nanos() >= due ? delay : -1));
            }
            loop.schedule(Long.MAX_VALUE, () -> ran.add(-1L));
            loop.schedule(4_000_000, () -> done.complete(null));
        });
        done.join();
        assertThat(ran).containsExactly(0L, 200_000L, 200_000L, 3_000_000L);
    }

    /** A connection made with the JDK's own TLS. */
    private record Raw(SSLSocket socket, Greeting.Welcome welcome) implements AutoCloseable {
        @Override
        public void close() throws IOException {
            socket.close();
        }
    }

    private KeyManager[] hostKeys() {
        return new KeyManager[] {hostNetwork.credentials().keyManager()};
    }

    private SSLSocketFactory tls(KeyManager[] keys) throws Exception {
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keys, new TrustManager[] {server.credentials().trustManager()}, null);
        return context.getSocketFactory();
    }

    private SSLSocket connect(KeyManager[] keys) throws Exception {
        return (SSLSocket) tls(keys).createSocket(InetAddress.getLoopbackAddress(), port);
    }

    private Raw greet(KeyManager[] keys, int version) throws Exception {
        return greet(connect(keys), version);
    }

    private static Raw greet(SSLSocket socket, int version) throws Exception {
        return greet(socket, version, new Greeting.Standing(Release.CURRENT, 0, Era.NONE, false));
    }

    private static Raw greet(SSLSocket socket, int version, Greeting.Standing own) throws Exception {
        write(socket, Greeting.HELLO.encode(new Greeting.Hello(version, "tallow", 7, Link.SUPERVISOR)));
        boolean standing = version >= Greeting.FIRST_WITH_STANDING;
        if (standing) {
            write(socket, Greeting.STANDING.encode(own));
        }
        DataInputStream in = new DataInputStream(socket.getInputStream());
        Greeting.Welcome welcome = Greeting.WELCOME.decode(in.readNBytes(in.readInt()));
        if (standing) {
            assertThat(Greeting.STANDING.decode(in.readNBytes(in.readInt())).release())
                    .isEqualTo(Release.CURRENT);
        }
        return new Raw(socket, welcome);
    }

    private static void write(SSLSocket socket, byte[] frame) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(4 + frame.length)
                        .putInt(frame.length)
                        .put(frame)
                        .array());
    }
}
