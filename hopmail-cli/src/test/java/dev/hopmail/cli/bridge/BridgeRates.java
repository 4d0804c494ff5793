package dev.hopmail.cli.bridge;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import dev.hopmail.client.Sender;
import dev.hopmail.client.Source;
import dev.hopmail.runtime.cluster.Ports;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No test, and run only by name. Prints how fast each way in works off a backlog, once it is warm. */
class BridgeRates {
    private static final int AGENTS = Integer.getInteger("agents", 1_000);
    private static final int RECORDS = Integer.getInteger("records", 2_000_000);
    private static final int WINDOW = 20_000;
    private static final String NOTE = "x".repeat(80);

    @Test
    void print(@TempDir Path home) throws Exception {
        try (Yard yard = new Yard(home)) {
            yard.jvmFlags = List.of("-XX:+UseCompactObjectHeaders", "-XX:+UseSerialGC", "-Xms256m");
            Sender sender = yard.client.sender("admin");
            Source source =
                    yard.client.source("admin/rates", yard.client.era().join()).neverRestarts();
            pipeline(AGENTS, i -> yard.client.create(agent(i), "Sequence"));
            for (String name : List.of("warming up", "Sender")) {
                time(yard, name, () -> pipeline(RECORDS, i -> sender.send(agent(i), new Sequence.Event(i, NOTE))));
            }
            time(yard, "Source", () -> pipeline(RECORDS, i -> source.send(agent(i), i, new Sequence.Event(i, NOTE))));
            kafka(yard);
            mqtt(yard);
        }
    }

    private static void kafka(Yard yard) throws Exception {
        Map<String, Object> config = Map.of("bootstrap.servers", Brokers.kafka(yard));
        try (Admin admin = Admin.create(config);
                var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            admin.createTopics(List.of(new NewTopic("rates", 1, (short) 1)))
                    .all()
                    .get();
            producer.send(new ProducerRecord<>("rates", agent(0), Yard.event(0, NOTE)))
                    .get();
            for (int i = 1; i < RECORDS; i++) {
                var _ = producer.send(new ProducerRecord<>("rates", agent(i), Yard.event(i, NOTE)));
            }
        }
        Process bridge = yard.bridge(
                "Kafka", "kafka --topic rates --group rates --agent {key} --broker " + config.get("bootstrap.servers"));
        time(yard, "Kafka", () -> {});
        Yard.kill(bridge);
    }

    private static void mqtt(Yard yard) throws Exception {
        int port = Ports.freeRange(1);
        Brokers.mosquitto(yard, port);
        String options =
                "mqtt --topic rates/+ --client-id rates --agent {2} --position {seq} --never-restarts --broker 127.0.0.1:"
                        + port;
        Process first = yard.bridge("MQTT", options);
        yard.awaitText("MQTT", "Bridging");
        Yard.kill(first);
        Mqtt5AsyncClient device =
                Mqtt5Client.builder().serverHost("127.0.0.1").serverPort(port).buildAsync();
        device.connect().join();
        pipeline(
                RECORDS,
                i -> device.publishWith()
                        .topic("rates/" + agent(i))
                        .qos(MqttQos.AT_LEAST_ONCE)
                        .payload(Yard.event(i, NOTE).getBytes(StandardCharsets.UTF_8))
                        .send());
        yard.bridge("MQTT", options);
        time(yard, "MQTT", () -> {});
    }

    private static String agent(int record) {
        return "f-" + record % AGENTS;
    }

    private static void pipeline(int count, IntFunction<CompletableFuture<?>> call) {
        Semaphore room = new Semaphore(WINDOW);
        for (int i = 0; i < count; i++) {
            room.acquireUninterruptibly();
            var _ = call.apply(i).whenComplete((_, _) -> room.release());
        }
        room.acquireUninterruptibly(WINDOW);
    }

    /** By the turns of the last agent, over the last two thirds. */
    private static void time(Yard yard, String name, Runnable sending) {
        String last = agent(AGENTS - 1);
        long before = yard.count(last);
        CompletableFuture<Void> sent = CompletableFuture.runAsync(sending);
        yard.await(name, () -> yard.count(last) >= before + RECORDS / AGENTS / 3);
        long began = System.nanoTime();
        long left = before + RECORDS / AGENTS - yard.count(last);
        yard.await(name, () -> yard.count(last) >= before + RECORDS / AGENTS);
        System.out.printf("%s: %.0f records a second%n", name, left * AGENTS * 1e9 / (System.nanoTime() - began));
        sent.join();
    }
}
