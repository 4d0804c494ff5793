package dev.hopmail.cli.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import dev.hopmail.client.Client;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.cluster.Ports;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MqttBridgeTest {
    private static Yard yard;
    private static int port;
    private static Process mosquitto;

    @BeforeAll
    static void start(@TempDir Path home) throws Exception {
        yard = new Yard(home);
        port = Ports.freeRange(1);
        mosquitto = Brokers.mosquitto(yard, port);
    }

    @AfterAll
    static void stop() {
        yard.close();
    }

    private static Process bridge(String name, String more) throws IOException {
        return yard.bridge(
                name,
                "mqtt --broker tcp://127.0.0.1:%d --topic %2$s/+ --client-id %2$s --agent f-{1}-{2} %3$s"
                        .formatted(port, name, more));
    }

    private static Process subscribed(String name, String more) throws IOException {
        Process bridge = bridge(name, more);
        yard.awaitText(name, "Bridging");
        return bridge;
    }

    private static void publish(String topic, Stream<String> messages) {
        Mqtt5BlockingClient device =
                Mqtt5Client.builder().serverHost("127.0.0.1").serverPort(port).buildBlocking();
        device.connect();
        messages.forEach(text -> device.publishWith()
                .topic(topic)
                .qos(MqttQos.AT_LEAST_ONCE)
                .retain(true)
                .payload(text.getBytes(StandardCharsets.UTF_8))
                .send());
        device.disconnect();
    }

    private static Stream<String> events(int from, int until, String note) {
        return IntStream.range(from, until).mapToObj(seq -> Yard.event(seq, note));
    }

    @Test
    void eachMessageTakesEffectOnceThoughTheBridgeIsKilledAndTheBrokerRestarts() throws Exception {
        String options = "--position {seq} --never-restarts --create Sequence";
        Process bridge = subscribed("kill", options);
        AtomicBoolean flowing = new AtomicBoolean(true);
        AtomicInteger published = new AtomicInteger();
        Thread device = Thread.ofPlatform()
                .daemon()
                .start(() -> publish(
                        "kill/a",
                        Stream.generate(() -> "").takeWhile(_ -> flowing.get()).map(note -> {
                            LockSupport.parkNanos(200_000);
                            return Yard.event(published.getAndIncrement(), note);
                        })));
        int earlierOutput = 0;
        for (int kills = 0; kills < 4; kills++) {
            long goal = yard.count("f-kill-a") + 1_000;
            yard.await("kill", () -> yard.count("f-kill-a") > goal);
            Yard.kill(bridge);
            earlierOutput = yard.text("kill").length();
            bridge = bridge("kill", options);
        }
        flowing.set(false);
        device.join();
        yard.awaitExactly("kill", "f-kill-a", published.get());
        // A run that was killed in its backlog may never have said so.
        int lastRun = earlierOutput;
        yard.await("kill", () -> yard.text("kill").indexOf("Bridging", lastRun) >= 0);

        mosquitto.destroy();
        mosquitto.waitFor();
        mosquitto = Brokers.mosquitto(yard, port);
        publish("kill/a", events(published.get(), published.get() + 100, ""));
        yard.awaitExactly("kill", "f-kill-a", published.get() + 100);
        assertThat(yard.deadCodes("kill")).isEmpty();
        Yard.kill(bridge);
    }

    @Test
    void aBacklogOfMoreThanAllPacketIdsNeedsOneConnectionAndPassesAMissingAgent() throws Exception {
        String options = "--position {seq} --never-restarts";
        yard.client.create("f-long-a", "Sequence").join();
        Yard.kill(subscribed("long", options));
        publish("long/nobody", events(0, 1, ""));
        Mqtt5AsyncClient device =
                Mqtt5Client.builder().serverHost("127.0.0.1").serverPort(port).buildAsync();
        device.connect().join();
        events(0, 80_000, "")
                .map(text -> device.publishWith()
                        .topic("long/a")
                        .qos(MqttQos.AT_LEAST_ONCE)
                        .payload(text.getBytes(StandardCharsets.UTF_8))
                        .send())
                .toList()
                .forEach(CompletableFuture::join);
        device.disconnect().join();
        Process bridge = bridge("long", options);
        yard.awaitExactly("long", "f-long-a", 80_000);
        assertThat(yard.text("long")).doesNotContain("trying again");
        yard.client.create("f-long-nobody", "Sequence").join();
        yard.awaitExactly("long", "f-long-nobody", 1);
        assertThat(yard.deadCodes("long")).doesNotContain("unknown-agent");
        Yard.kill(bridge);
    }

    @Test
    void whatCannotBeDeliveredIsKept() throws Exception {
        yard.client.create("f-dead-a", "Sequence").join();
        yard.client.create("f-dead-gone", "Sequence").join();
        yard.client.retire("f-dead-gone").join();
        Process bridge = subscribed("dead", "--position {seq} --never-restarts --skip-unknown");
        publish("dead/a", Stream.of("{\"seq\":", "{}", "{\"seq\": -1}"));
        yard.await("dead", () -> yard.deadCodes("dead").size() == 3);
        publish("dead/gone", events(0, 1, ""));
        publish("dead/nobody", events(0, 1, ""));
        publish("dead/a", events(0, 100, "first life"));
        publish("dead/a", events(0, 2, "first life"));
        publish("dead/a", events(0, 100, "second life"));
        yard.await("dead", () -> yard.deadCodes("dead").size() == 105);
        assertThat(yard.deadCodes("dead"))
                .containsOnly("invalid", "retired", "unknown-agent", "number-reused", "too-old");
        yard.awaitExactly("dead", "f-dead-a", 100);

        yard.admin("sources f-dead-a --forget scada/dead/a --accept-repeats");
        publish("dead/a", events(0, 1, "third life"));
        yard.await("dead", () -> yard.count("f-dead-a") == 101);
        Yard.kill(bridge);
    }

    @Test
    void aNewBootTakesEffectAndAnOldSubscriptionsMessageIsKept() throws Exception {
        String options = "--position {seq} --boot {note} --create Sequence";
        Process bridge = subscribed("anew", options + " --topic other/+");
        publish("anew/a", events(0, 60, "first"));
        yard.awaitExactly("anew", "f-anew-a", 60);
        Yard.kill(bridge);
        bridge = bridge("anew", options);
        yard.await("anew", () -> yard.text("anew").split("Bridging", -1).length > 2);
        publish("anew/a", events(32, 44, "first"));
        publish("other/a", events(0, 1, "first"));
        publish("anew/a", events(0, 1, "x".repeat(1_000)));
        publish("anew/a", events(0, 8, "second"));
        yard.await(
                "anew",
                () -> yard.count("f-anew-a") >= 68 && yard.deadCodes("anew").size() >= 2);
        assertThat(yard.count("f-anew-a")).isEqualTo(68);
        assertThat(yard.deadCodes("anew")).containsExactly("invalid", "invalid");
        assertThat(yard.count("f-other-a")).isZero();
        Yard.kill(bridge);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--position {seq}",
                "--position {seq} --boot {boot} --never-restarts",
                "--at-least-once --source {2}",
                "--at-least-once --counter",
                "--at-least-once --create Sequence --skip-unknown"
            })
    void optionsThatAreMissingOrWouldHaveNoEffectAreRefused(String options) throws Exception {
        assertThat(yard.exitOf("refused", bridge("refused", options))).isEqualTo(2);
    }

    @Test
    void withoutAPositionItStartsOnlyIfAtLeastOnceIsAskedFor() throws Exception {
        assertThat(yard.exitOf("plain", bridge("plain", "--create Sequence"))).isEqualTo(2);
        assertThat(yard.exitOf(
                        "plain", bridge("plain", "--position {seq} --never-restarts --topic $share/all/plain/+")))
                .isEqualTo(2);
        assertThat(yard.text("plain").lines()).hasSize(2).allMatch(line -> line.contains("--at-least-once"));

        try (Client earlier = Hopmail.connect(
                yard.cluster.folder().map().seeds(), yard.cluster.folder().credentials("scada"))) {
            // As if a run with a fast clock had sent it.
            earlier.source("scada/plain", earlier.era().join())
                    .neverRestarts()
                    .creating("Sequence")
                    .send("f-plain-a", Long.MAX_VALUE / 2, new Sequence.Event(0, ""))
                    .join();
        }
        Process bridge = subscribed("plain", "--at-least-once");
        publish("plain/a", Stream.generate(() -> Yard.event(7, "")).limit(50));
        yard.await("plain", () -> yard.count("f-plain-a") == 51);
        assertThat(yard.deadCodes("plain")).isEmpty();
        Yard.kill(bridge);
    }

    @Test
    void aSessionThatWasLostWhileTheBridgeWasStoppedIsAGap() throws Exception {
        Yard.kill(subscribed("lost", "--position {seq} --never-restarts"));
        Mqtt5BlockingClient cleaner = Mqtt5Client.builder()
                .identifier("lost")
                .serverHost("127.0.0.1")
                .serverPort(port)
                .buildBlocking();
        cleaner.connect();
        cleaner.disconnect();
        Process bridge = bridge("lost", "--position {seq} --never-restarts");
        yard.awaitText("lost.dead", "has lost this session");
        Yard.kill(bridge);
    }

    @Test
    void soIsAFolderThatWasLost() throws Exception {
        Yard.kill(subscribed("moved", "--position {seq} --never-restarts"));
        Files.move(yard.home.resolve("moved.dead.state"), yard.home.resolve("left behind"));
        Process bridge = bridge("moved", "--position {seq} --never-restarts");
        yard.awaitText("moved.dead", "is new");
        Yard.kill(bridge);
    }

    @Test
    void aWidenedFilterBringsNoSecondCopy() throws Exception {
        String options = "--position {seq} --never-restarts --create Sequence --topic wider/";
        Yard.kill(subscribed("wide", options + "a"));
        Process bridge = bridge("wide", options + "#");
        yard.await("wide", () -> yard.text("wide").split("Bridging", -1).length > 2);
        publish("wider/a", events(0, 5, ""));
        yard.awaitExactly("wide", "f-wider-a", 5);
        publish("wider/a", events(0, 1, "other"));
        yard.awaitText("wide.dead", "number-reused");
        assertThat(yard.deadCodes("wide")).containsExactly("number-reused");
        Yard.kill(bridge);
        assertThat(yard.exitOf("wide", bridge("wide", options + "# --topic +/a")))
                .isEqualTo(2);
    }

    @Test
    void aRestoreIsReportedAsAGap() throws Exception {
        Process bridge = subscribed("back", "--position {seq} --never-restarts --create Sequence");
        publish("back/a", events(0, 10, ""));
        yard.awaitExactly("back", "f-back-a", 10);
        yard.admin("backup " + yard.home.resolve("backup"));
        yard.admin("restore " + yard.home.resolve("backup"));
        publish("back/a", events(10, 300, ""));
        yard.awaitExactly("back", "f-back-a", 300);
        assertThat(yard.deadCodes("back")).containsExactly("gap");
        Yard.kill(bridge);
    }
}
