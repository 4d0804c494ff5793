package dev.hopmail.cli.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaBridgeTest {
    private static Yard yard;
    private static String address;
    private static Admin kafka;
    private static KafkaProducer<String, String> producer;

    @BeforeAll
    static void start(@TempDir Path home) throws Exception {
        yard = new Yard(home);
        address = Brokers.kafka(yard);
        kafka = Admin.create(Map.of("bootstrap.servers", address));
        producer = newProducer();
    }

    private static KafkaProducer<String, String> newProducer() {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", address), new StringSerializer(), new StringSerializer());
    }

    @AfterAll
    static void stop() {
        try (Yard _ = yard) {
            producer.close();
            kafka.close();
        }
    }

    private static void createTopic(String name, int partitions) throws Exception {
        kafka.createTopics(List.of(new NewTopic(name, partitions, (short) 1)))
                .all()
                .get();
        for (int i = 0; i < partitions; i++) {
            awaitLeader(name, i);
        }
    }

    /** A producer can lose its place in a partition that has no leader yet. */
    private static void awaitLeader(String topic, int partition) {
        Map<TopicPartition, OffsetSpec> end = Map.of(new TopicPartition(topic, partition), OffsetSpec.latest());
        yard.await(
                "kafka",
                () -> kafka.listOffsets(end)
                        .all()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .handle((_, failure) -> failure == null)
                        .join());
    }

    private static Process bridge(String topic, String more) throws IOException {
        return yard.bridge(
                topic,
                "kafka --broker %s --topic %s --agent f-{topic}-{key} --create Sequence --config consumer.properties %s"
                        .formatted(address, topic, more));
    }

    private static void produce(String topic, List<String> keys, int from, int until) {
        for (int seq = from; seq < until; seq++) {
            for (String key : keys) {
                var _ = producer.send(new ProducerRecord<>(topic, key, Yard.event(seq, "")));
            }
        }
        producer.flush();
    }

    private static void awaitCommitted(String group, long records) {
        yard.await(
                group,
                () -> kafka
                                .listConsumerGroupOffsets(group)
                                .partitionsToOffsetAndMetadata()
                                .toCompletionStage()
                                .toCompletableFuture()
                                .join()
                                .values()
                                .stream()
                                .mapToLong(OffsetAndMetadata::offset)
                                .sum()
                        == records);
    }

    @Test
    void eachRecordTakesEffectOnceThoughBridgesAndAServerAreKilled() throws Exception {
        List<String> keys = List.of("a", "b", "c", "d", "e");
        createTopic("kill", 3);
        Process bridge = bridge("kill", "--group kill");
        for (int round = 0; round < 4; round++) {
            int before = 5_000 * round;
            produce("kill", keys, before, before + 5_000);
            yard.await("kill", () -> yard.count("f-kill-a") > before);
            Yard.kill(bridge);
            bridge = bridge("kill", "--group kill");
        }
        Process rival = bridge("kill", "--group rival");
        yard.cluster.servers().getFirst().kill();
        produce("kill", keys, 20_000, 21_000);
        yard.cluster.servers().getFirst().start();
        awaitCommitted("kill", 105_000);
        awaitCommitted("rival", 105_000);
        keys.forEach(key -> yard.awaitExactly("kill", "f-kill-" + key, 21_000));
        assertThat(yard.deadCodes("kill")).isEmpty();
        Yard.kill(bridge);
        Yard.kill(rival);
    }

    @Test
    void aRecordThatWaitsHoldsBackOnlyTheOffset() throws Exception {
        createTopic("wait", 1);
        yard.client.create("f-wait-a", "Sequence").join();
        produce("wait", List.of("a"), 0, 5);
        produce("wait", List.of("late"), 0, 5);
        produce("wait", Collections.singletonList(null), 0, 1);
        produce("wait", List.of("a"), 5, 10);
        String options = "kafka --broker " + address
                + " --topic wait --group wait --agent f-wait-{key} --config consumer.properties";
        Process bridge = yard.bridge("wait", options);
        yard.awaitExactly("wait", "f-wait-a", 10);
        yard.awaitText("wait", "Records for f-wait-late wait");
        awaitCommitted("wait", 5);
        Yard.kill(bridge);
        yard.client.create("f-wait-late", "Sequence").join();
        bridge = yard.bridge("wait", options);
        yard.awaitExactly("wait", "f-wait-late", 5);
        awaitCommitted("wait", 16);
        assertThat(yard.deadCodes("wait")).containsOnly("invalid");
        Yard.kill(bridge);
    }

    @Test
    void afterARestoreItStopsUntilItIsRewound() throws Exception {
        createTopic("back", 1);
        Process bridge = bridge("back", "--group back");
        produce("back", List.of("a"), 0, 100);
        awaitCommitted("back", 100);
        yard.admin("backup " + yard.home.resolve("backup"));
        produce("back", List.of("a"), 100, 200);
        awaitCommitted("back", 200);
        yard.admin("restore " + yard.home.resolve("backup"));
        assertThat(yard.exitOf("back", bridge)).as("though its topic is quiet").isOne();
        produce("back", List.of("a"), 200, 300);
        assertThat(yard.exitOf("back", bridge("back", "--group back"))).isOne();
        assertThat(yard.text("back").lines().filter(line -> line.contains("--rewind-to")))
                .hasSize(2);
        kafka.deleteRecords(Map.of(new TopicPartition("back", 0), RecordsToDelete.beforeOffset(50)))
                .all()
                .get();
        bridge = bridge("back", "--group back --rewind-to 2020-01-01T00:00:00Z");
        yard.awaitExactly("back", "f-back-a", 300);
        assertThat(yard.text("back.dead")).contains("before offset 50");
        Yard.kill(bridge);
    }

    @Test
    void aTopicThatIsMadeAnewIsAnotherSourceAndTrimmedRecordsAreAGap() throws Exception {
        createTopic("anew", 1);
        Process bridge = bridge("anew", "--group anew");
        produce("anew", List.of("a"), 0, 50);
        awaitCommitted("anew", 50);
        kafka.deleteTopics(List.of("anew")).all().get();
        createTopic("anew", 1);
        producer.close();
        producer = newProducer();
        produce("anew", List.of("a"), 50, 150);
        yard.awaitExactly("anew", "f-anew-a", 150);
        awaitCommitted("anew", 100);
        Yard.kill(bridge);

        produce("anew", List.of("lost"), 0, 10);
        kafka.deleteRecords(Map.of(new TopicPartition("anew", 0), RecordsToDelete.beforeOffset(110)))
                .all()
                .get();
        produce("anew", List.of("a"), 150, 160);
        bridge = bridge("anew", "--group anew");
        yard.awaitExactly("anew", "f-anew-a", 160);
        assertThat(yard.text("anew.dead")).contains("made anew", "no longer has offset 100");
        Yard.kill(bridge);
    }

    @Test
    void anEarlierRewindReadsAgainButDeliversNoSkippedRecord() throws Exception {
        createTopic("twice", 1);
        String options = "kafka --broker " + address
                + " --topic twice --group twice --agent f-twice-{key} --config consumer.properties --skip-unknown";
        yard.client.create("f-twice-a", "Sequence").join();
        yard.client.create("f-twice-b", "Sequence").join();
        produce("twice", List.of("skipped"), 0, 5);
        yard.bridge("twice", options);
        awaitCommitted("twice", 5);
        yard.client.create("f-twice-skipped", "Sequence").join();
        yard.admin("backup " + yard.home.resolve("twice-backup"));
        produce("twice", List.of("a"), 0, 5);
        awaitCommitted("twice", 10);
        yard.stop("twice");
        yard.admin("restore " + yard.home.resolve("twice-backup"));

        Instant tooLate = Instant.now().plusSeconds(1);
        producer.send(new ProducerRecord<>("twice", 0, tooLate.toEpochMilli(), "b", Yard.event(0, "")))
                .get();
        yard.bridge("twice", options + " --rewind-to " + tooLate);
        awaitCommitted("twice", 11);
        yard.stop("twice");
        assertThat(yard.count("f-twice-a")).isZero();

        yard.bridge("twice", options + " --rewind-to start");
        yard.awaitExactly("twice", "f-twice-a", 5);
        assertThat(yard.deadCodes("twice")).hasSize(10).containsOnly("unknown-agent");
        assertThat(yard.count("f-twice-skipped")).isZero();
        yard.stop("twice");
    }

    @Test
    void topicsThatGoAreGapsAndStopNoOther() throws Exception {
        for (String topic : List.of("stays", "goes", "remade")) {
            createTopic(topic, 1);
        }
        String options = "--group stays --topic goes --topic remade";
        bridge("stays", options);
        yard.awaitText("stays", "Bridging");
        yard.stop("stays");
        kafka.deleteTopics(List.of("remade")).all().get();
        createTopic("remade", 1);
        bridge("stays", options);
        produce("stays", List.of("a"), 0, 5);
        yard.awaitExactly("stays", "f-stays-a", 5);
        assertThat(yard.text("stays.dead")).contains("remade");

        kafka.deleteTopics(List.of("goes")).all().get();
        yard.awaitText("stays.dead", "\"goes\"");
        produce("stays", List.of("a"), 5, 10);
        yard.awaitExactly("stays", "f-stays-a", 10);
        yard.stop("stays");
    }

    @Test
    void aCompactedTopicIsRefused() throws Exception {
        kafka.createTopics(List.of(new NewTopic("packed", 1, (short) 1).configs(Map.of("cleanup.policy", "compact"))))
                .all()
                .get();
        awaitLeader("packed", 0);
        assertThat(yard.exitOf("packed", bridge("packed", "--group packed"))).isOne();
        assertThat(yard.text("packed")).contains("--accept-compaction");
    }

    @Test
    void recordsThatUnpackToMoreThanTheHeapWaitInKafka() throws Exception {
        createTopic("bulk", 21);
        try (KafkaProducer<String, String> packer = new KafkaProducer<>(
                Map.of("bootstrap.servers", address, "compression.type", "zstd"),
                new StringSerializer(),
                new StringSerializer())) {
            String large = Yard.event(0, "x".repeat(200_000));
            for (int i = 0; i < 3_000; i++) {
                var _ = packer.send(new ProducerRecord<>("bulk", i % 20, "nobody", large));
            }
        }
        yard.client.create("f-bulk-a", "Sequence").join();
        List<String> usual = yard.jvmFlags;
        yard.jvmFlags = List.of("-XX:+UseSerialGC", "-Xmx512m");
        Process bridge =
                yard.bridge("bulk", "kafka --broker " + address + " --topic bulk --group bulk --agent f-bulk-{key}");
        yard.jvmFlags = usual;
        yard.awaitText("bulk", "more like it");
        producer.send(new ProducerRecord<>("bulk", 20, "a", Yard.event(0, ""))).get();
        yard.awaitExactly("bulk", "f-bulk-a", 1);
        Yard.kill(bridge);
    }

    @Test
    void abortedRecordsArePassedAndATombstoneIsKept() throws Exception {
        createTopic("deal", 1);
        Process bridge = bridge("deal", "--group deal");
        try (KafkaProducer<String, String> dealer = new KafkaProducer<>(
                Map.of("bootstrap.servers", address, "transactional.id", "dealer", "compression.type", "zstd"),
                new StringSerializer(),
                new StringSerializer())) {
            dealer.initTransactions();
            for (String value : Arrays.asList(Yard.event(0, ""), null, "\uFEFF" + Yard.event(1, "") + "\r\n")) {
                dealer.beginTransaction();
                dealer.send(new ProducerRecord<>("deal", "a", value)).get();
                dealer.commitTransaction();
                dealer.beginTransaction();
                dealer.send(new ProducerRecord<>("deal", "a", Yard.event(9, "")))
                        .get();
                dealer.abortTransaction();
            }
        }
        // The end of each transaction has an offset too.
        awaitCommitted("deal", 12);
        yard.awaitExactly("deal", "f-deal-a", 2);
        assertThat(yard.deadCodes("deal")).containsOnly("invalid");
        Yard.kill(bridge);
    }

    @Test
    void recordsUnderOffsetsThatKafkaUsedAgainAreDelivered() throws Exception {
        createTopic("cut", 1);
        Process bridge = bridge("cut", "--group cut");
        Path log = yard.home.resolve("kafka-data/cut-0/00000000000000000000.log");
        produce("cut", List.of("a"), 0, 5);
        byte[] shorter = Files.readAllBytes(log);
        produce("cut", List.of("a"), 5, 10);
        awaitCommitted("cut", 10);
        Yard.kill(bridge);

        producer.close();
        yard.stop("kafka");
        Files.write(log, shorter);
        Brokers.startKafka(yard);
        producer = newProducer();
        awaitLeader("cut", 0);
        produce("cut", List.of("a"), 10, 11);
        produce("cut", List.of("b"), 0, 10);
        bridge = bridge("cut", "--group cut");
        awaitCommitted("cut", 16);
        assertThat(yard.deadCodes("cut")).containsOnly("gap");
        yard.awaitExactly("cut", "f-cut-a", 11);
        yard.awaitExactly("cut", "f-cut-b", 10);
        Yard.kill(bridge);
    }
}
