package dev.hopmail.cli.bridge;

import dev.hopmail.runtime.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.Uuid;

/** Starts real brokers, which listen only on the loopback address. */
final class Brokers {
    private Brokers() {}

    /** Gives its address. */
    static String kafka(Yard yard) throws Exception {
        Path home = yard.home;
        int port = Ports.freeRange(2);
        String address = "127.0.0.1:" + port;
        Files.write(
                home.resolve("kafka.properties"),
                List.of(
                        "process.roles=broker,controller",
                        "node.id=1",
                        "listeners=PLAINTEXT://" + address + ",CONTROLLER://127.0.0.1:" + (port + 1),
                        "controller.listener.names=CONTROLLER",
                        "controller.quorum.voters=1@127.0.0.1:" + (port + 1),
                        "log.dirs=" + home.resolve("kafka-data"),
                        "offsets.topic.replication.factor=1",
                        "offsets.topic.num.partitions=1",
                        "transaction.state.log.replication.factor=1",
                        "transaction.state.log.min.isr=1",
                        "transaction.state.log.num.partitions=1",
                        "auto.create.topics.enable=false",
                        "group.initial.rebalance.delay.ms=0",
                        "group.min.session.timeout.ms=1000"));
        Files.write(
                home.resolve("consumer.properties"), List.of("session.timeout.ms=2000", "heartbeat.interval.ms=200"));
        yard.java("kafka", "kafka.tools.StorageTool format -c kafka.properties --cluster-id=" + Uuid.randomUuid())
                .waitFor();
        startKafka(yard);
        return address;
    }

    static void startKafka(Yard yard) throws IOException {
        Files.delete(yard.home.resolve("kafka"));
        yard.java("kafka", "kafka.Kafka kafka.properties");
        yard.awaitText("kafka", "Kafka Server started");
    }

    /** It keeps its sessions from one start to the next. */
    static Process mosquitto(Yard yard, int port) throws IOException {
        Files.write(
                yard.home.resolve("mosquitto.conf"),
                List.of(
                        "listener " + port + " 127.0.0.1",
                        "allow_anonymous true",
                        "max_queued_messages 0",
                        "persistence true",
                        "user " + System.getProperty("user.name")));
        Files.deleteIfExists(yard.home.resolve("mosquitto"));
        Path debian = Path.of("/usr/sbin/mosquitto");
        Process broker = yard.start(
                "mosquitto", List.of(Files.exists(debian) ? debian.toString() : "mosquitto", "-c", "mosquitto.conf"));
        yard.awaitText("mosquitto", " running");
        return broker;
    }
}
