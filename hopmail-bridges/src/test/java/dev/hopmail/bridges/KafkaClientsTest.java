package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bridge against Kafka's clients as the test plays them. */
class KafkaClientsTest {
    private static final TopicPartition PARTITION = new TopicPartition("alarms", 0);
    private static final OffsetAndMetadata ANOTHERS = new KafkaBookmark(
                    new OffsetAndMetadata(5),
                    "trial.feeds.scada",
                    Uuid.ONE_UUID.toString(),
                    1,
                    KafkaBookmark.NEVER,
                    KafkaBookmark.NO_REACH,
                    false,
                    "")
            .stored();

    private final RuntimeException end = new IllegalStateException("the test is over");
    /** Each runs as one admin client is made. */
    private final Queue<Runnable> connections = new ArrayDeque<>(List.<Runnable>of(() -> {}));

    private final List<Object> bootstraps = new ArrayList<>();
    private final BridgeTest cluster = new BridgeTest();
    private final Path deadLetters;
    private boolean revoked;
    private boolean offline;
    private Map<TopicPartition, OffsetAndMetadata> stored = Map.of();

    private MockConsumer<byte[], byte[]> consumer = newConsumer();

    /** As under the newer group protocol, its assignment still shows a partition after that was revoked. */
    private MockConsumer<byte[], byte[]> newConsumer() {
        return new MockConsumer<>("none") {
            @Override
            public synchronized Set<TopicPartition> assignment() {
                return revoked ? Set.of(PARTITION) : super.assignment();
            }

            @Override
            public synchronized Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
                return stored;
            }
        };
    }

    KafkaClientsTest(@TempDir Path home) {
        deadLetters = home.resolve("dead");
    }

    private Admin admin(Map<String, Object> config, Uuid id) {
        bootstraps.add(config.get("bootstrap.servers"));
        List<Node> replicas = List.of(new Node(1, "kafka-2", 9092), new Node(2, "::1", 9093), new Node(3, "", -1));
        var partitions = List.of(new TopicPartitionInfo(0, offline ? null : replicas.getFirst(), replicas, replicas));
        connections.remove().run();
        var topic = KafkaFuture.completedFuture(new TopicDescription("alarms", false, partitions, Set.of(), id));
        var described = new DescribeTopicsResult(null, Map.of("alarms", topic)) {};
        return (Admin) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Admin.class}, (_, _, _) -> described);
    }

    private Throwable run(Uuid topicId) throws IOException {
        try (Bridge bridge = cluster.bridge(deadLetters)) {
            return run(bridge, topicId);
        }
    }

    private Throwable run(Bridge bridge, Uuid topicId) {
        var settings = new KafkaBridge.Settings("played", List.of("alarms"), "hopmail", Map.of(), null, true, false);
        return catchThrowable(
                () -> new KafkaBridge(bridge, settings, config -> admin(config, topicId), _ -> consumer).run(() -> {}));
    }

    private static Runnable throwing(RuntimeException failure) {
        return () -> {
            throw failure;
        };
    }

    @Test
    void aTopicWithNoIdIsRefused() throws IOException {
        consumer.schedulePollTask(throwing(end));
        assertThat(run(Uuid.ZERO_UUID)).hasMessageContaining("alarms has no id");
    }

    @Test
    void anotherOwnersGroupIsNotEvenJoined() throws IOException {
        stored = Map.of(PARTITION, ANOTHERS);
        consumer.schedulePollTask(throwing(end));
        assertThat(run(Uuid.ONE_UUID)).hasMessageContaining("another cluster");
        assertThat(consumer.subscription()).isEmpty();
    }

    @Test
    void theLastReleasesGroupNeedsItsFolderAndItsClientsName() throws IOException {
        stored = Map.of(PARTITION, new OffsetAndMetadata(5, "hopmail " + Uuid.ONE_UUID + " 1"));
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(run(Uuid.ONE_UUID)).hasMessageEndingWith("--take-over group");
            connections.add(() -> {});
            consumer = newConsumer();
        }
        new Notebook(Path.of(deadLetters + ".state"), new Warnings())
                .put("kafka hopmail alarms", Uuid.ONE_UUID.toString());
        assertThat(run(Uuid.ONE_UUID)).hasMessageEndingWith("--source-prefix scada");
        connections.add(() -> {});
        consumer = newConsumer();
        cluster.prefixDeclared = true;
        consumer.schedulePollTask(throwing(end));
        assertThat(run(Uuid.ONE_UUID)).isSameAs(end);
    }

    @Test
    void aPartitionThatAnotherOwnerHasMarkedSinceIsNotRead() throws IOException {
        consumer.updateBeginningOffsets(Map.of(PARTITION, 0L));
        consumer.schedulePollTask(() -> {
            stored = Map.of(PARTITION, ANOTHERS);
            consumer.rebalance(List.of(PARTITION));
        });
        consumer.schedulePollTask(throwing(end));
        assertThat(run(Uuid.ONE_UUID)).hasMessageContaining("another cluster");
    }

    @Test
    void anOutageThatTakesTheBrokersNameIsOutlasted() throws IOException {
        consumer.schedulePollTask(throwing(new TimeoutException()));
        connections.add(throwing(new ConfigException("No resolvable bootstrap urls")));
        connections.add(throwing(end));
        assertThat(run(Uuid.ONE_UUID)).isSameAs(end);
    }

    @Test
    void newClientsKnowTheBrokersThatTheOldOnesHeardOf() throws IOException {
        consumer.schedulePollTask(throwing(new TimeoutException()));
        connections.add(throwing(end));
        assertThat(run(Uuid.ONE_UUID)).isSameAs(end);
        assertThat(bootstraps).containsExactly("played", "played,[::1]:9093,kafka-2:9092");
    }

    @Test
    void aPartitionThatGoesToASecondBridgeIsLeftAlone() throws IOException {
        consumer.updateBeginningOffsets(Map.of(PARTITION, 0L));
        consumer.schedulePollTask(() -> consumer.rebalance(List.of(PARTITION)));
        consumer.schedulePollTask(() -> {
            consumer.rebalance(List.of());
            revoked = true;
        });
        consumer.schedulePollTask(throwing(end));
        assertThat(run(Uuid.ONE_UUID)).isSameAs(end);
    }

    @Test
    void aPartitionWithNoLeaderHoldsUpNoPoll() throws IOException {
        offline = true;
        consumer.schedulePollTask(() -> consumer.rebalance(List.of(PARTITION)));
        // A real consumer would wait for its offsets, and read no other partition meanwhile. This one would throw.
        consumer.schedulePollTask(() -> assertThat(consumer.paused()).containsExactly(PARTITION));
        consumer.schedulePollTask(throwing(end));

        assertThat(run(Uuid.ONE_UUID)).isSameAs(end);
    }

    @Test
    void aPartitionComesWithWhatItsLastBridgeSkipped() throws IOException {
        BridgeTest.skip(deadLetters, 1);
        consumer.updateBeginningOffsets(Map.of(PARTITION, 0L));
        consumer.schedulePollTask(() -> BridgeTest.skip(deadLetters, 2));
        consumer.schedulePollTask(() -> consumer.rebalance(List.of(PARTITION)));
        consumer.schedulePollTask(throwing(end));
        try (Bridge bridge = new BridgeTest().bridge(deadLetters)) {
            assertThat(run(bridge, Uuid.ONE_UUID)).isSameAs(end);
            assertThat(bridge.deadLetters.hasSkipped(new DeadLetters.Mail("scada/plain", null, null, "f-12", 2, null)))
                    .isTrue();
        }
    }
}
