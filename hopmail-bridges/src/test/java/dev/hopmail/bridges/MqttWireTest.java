package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;

import com.hivemq.client.internal.mqtt.datatypes.MqttVariableByteInteger;
import com.hivemq.client.internal.mqtt.message.ping.MqttPingResp;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bridge against a broker that the test plays, and a cluster that settles nothing. */
class MqttWireTest {
    private static final int CONNECT = 0x10;
    private static final int PUBACK = 0x40;
    private static final int SUBSCRIBE = 0x82;
    private static final int PINGREQ = 0xC0;

    private final ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final CountDownLatch ready = new CountDownLatch(1);
    private final Path deadLetters;
    private final Future<?> firstRun;

    MqttWireTest(@TempDir Path home) throws IOException {
        deadLetters = home.resolve("dead");
        broker.setSoTimeout(60_000);
        firstRun = start("127.0.0.1", new BridgeTest(), ready);
    }

    private Future<?> start(String host, BridgeTest cluster, CountDownLatch started) {
        return threads.submit(() -> {
            try (Bridge bridge = cluster.bridge(deadLetters)) {
                var login = new MqttBroker.Login(null, null, null, null, null, false);
                new MqttBridge(
                                bridge,
                                new MqttBroker(host + ":" + broker.getLocalPort(), "hopmail", login),
                                new MqttBridge.Settings(List.of("t"), "{topic}", null, null, null, null))
                        .run(started::countDown);
                return true;
            }
        });
    }

    @AfterEach
    void stop() throws IOException {
        broker.close();
        threads.shutdownNow();
        threads.close();
    }

    private Socket accept() throws IOException {
        Socket line = broker.accept();
        line.setSoTimeout(60_000);
        await(line, CONNECT);
        return line;
    }

    /** Gives the body of the next packet of that type. All of a bridge's are short. */
    private static String await(Socket line, int type) throws IOException {
        while (true) {
            int head = line.getInputStream().read();
            assertThat(head).as("the next packet").isNotNegative();
            byte[] body = line.getInputStream().readNBytes(line.getInputStream().read());
            if (head == type) {
                return HexFormat.of().formatHex(body);
            }
        }
    }

    private static void write(Socket line, String hex) throws IOException {
        line.getOutputStream().write(HexFormat.of().parseHex(hex.replace(" ", "")));
    }

    private static void publish(Socket line, int id, int bytes) throws IOException {
        ByteBuf packet = Unpooled.buffer().writeByte(0x32);
        MqttVariableByteInteger.encode(6 + bytes, packet);
        packet.writeShort(1).writeByte('t').writeShort(id).writeByte(0).writeZero(bytes);
        line.getOutputStream().write(ByteBufUtil.getBytes(packet));
    }

    @Test
    void flawedAndHugeMessagesAreDeadLetters() throws IOException {
        try (Socket line = accept()) {
            // With the CONNACK comes a message to the topic #, with an empty response topic and the payload format 2.
            write(line, "2003000000 320b 000123 0001 05 080000 0102");
            assertThat(await(line, PUBACK)).startsWith("0001");
            publish(line, 2, 20 << 20);
            assertThat(await(line, PUBACK)).startsWith("0002");
        }
        assertThat(deadLetters.toFile().length()).isBetween(8L << 20, 12L << 20);
    }

    @Test
    void pingsGoOnWhileThereIsNoRoom() throws Exception {
        try (Socket line = accept()) {
            // It sets a keep-alive of 3 s.
            write(line, "2006 0000 03 130003");
            var flood = threads.submit(() -> {
                for (int id = 1; id <= 200; id++) {
                    publish(line, id, 1 << 20);
                }
                return true;
            });
            for (int pings = 0; pings < 3; pings++) {
                await(line, PINGREQ);
            }
            assertThat(flood).isNotDone();
        }
    }

    @Test
    void aBrokenConnectionIsMadeAgainAndALostConnackIsAGap() throws Exception {
        try (Socket line = accept()) {
            write(line, "2003000000");
            await(line, SUBSCRIBE);
        }
        try (Socket line = accept()) {
            write(line, "2003010000");
            write(line, "9004" + await(line, SUBSCRIBE).substring(0, 4) + "0001");
            assertThat(ready.await(1, TimeUnit.MINUTES)).isTrue();
        }
        try (Socket _ = accept()) {
            assertThat(deadLetters).isEmptyFile();
        }
        accept().close();
        assertThat(deadLetters).content().containsOnlyOnce("gap");
    }

    @Test
    void aLostSessionAndARestoreAreGapsAtAnotherAddressToo() throws Exception {
        try (Socket line = accept()) {
            welcomeAfresh(line, ready);
            firstRun.cancel(true);
        }
        assertThat(deadLetters).isEmptyFile();
        BridgeTest restored = new BridgeTest();
        restored.era++;
        CountDownLatch readyAgain = new CountDownLatch(1);
        var _ = start("localhost", restored, readyAgain);
        try (Socket line = accept()) {
            welcomeAfresh(line, readyAgain);
            assertThat(deadLetters).content().contains("has lost this session", "was restored");
        }
    }

    private static void welcomeAfresh(Socket line, CountDownLatch started) throws Exception {
        write(line, "2003000000");
        write(line, "9004" + await(line, SUBSCRIBE).substring(0, 4) + "0001");
        assertThat(started.await(1, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void theBridgeCanSeeThatAMessageHasAnExpiry() {
        EmbeddedChannel channel = new EmbeddedChannel(new MqttSieve());
        String expiry = "0200000001";
        channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex("321000017400010a" + expiry + expiry)));
        assertThat(ByteBufUtil.hexDump(channel.<ByteBuf>readInbound())).containsOnlyOnce(expiry);
    }

    @Test
    void aPartOfAMessageIsASignOfLife() {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.freezeTime();
        channel.pipeline().addLast(new MqttSieve(), new MqttValve(() -> true));
        channel.writeInbound(Unpooled.buffer().writeByte(0x32).writeByte(100));
        for (int second = 0; second < 3; second++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runScheduledPendingTasks();
        }
        assertThat(channel.inboundMessages()).containsExactly(MqttPingResp.INSTANCE);
        channel.finishAndReleaseAll();
    }
}
