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

    private final RuntimeException end = new IllegalStateException("the test is over");
    /** Each runs as one admin client is made. */
    private final Queue<Runnable> connections = new ArrayDeque<>(List.<Runnable>of(() -> {}));

    private final List<Object> bootstraps = new ArrayList<>();
    private final Path deadLetters;
    private boolean revoked;

    /** As under the newer group protocol, its assignment still shows a partition after that was revoked. */
    private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none") {
        @Override
        public synchronized Set<TopicPartition> assignment() {
            return revoked ? Set.of(PARTITION) : super.assignment();
        }
    };

    KafkaClientsTest(@TempDir Path home) {
        deadLetters = home.resolve("dead");
    }

    private Admin admin(Map<String, Object> config, Uuid id) {
        bootstraps.add(config.get("bootstrap.servers"));
        List<Node> replicas = List.of(new Node(1, "kafka-2", 9092), new Node(2, "::1", 9093), new Node(3, "", -1));
        var partitions = List.of(new TopicPartitionInfo(0, replicas.getFirst(), replicas, replicas));
        connections.remove().run();
        var topic = KafkaFuture.completedFuture(new TopicDescription("alarms", false, partitions, Set.of(), id));
        var described = new DescribeTopicsResult(null, Map.of("alarms", topic)) {};
        return (Admin) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Admin.class}, (_, _, _) -> described);
    }

    private Throwable run(Uuid topicId) throws IOException {
        try (Bridge bridge = new BridgeTest().bridge(deadLetters)) {
            return run(bridge, topicId);
        }
    }

    private Throwable run(Bridge bridge, Uuid topicId) {
        var settings = new KafkaBridge.Settings("played", List.of("alarms"), "hopmail", Map.of(), null, true);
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
    void aPartitionComesWithWhatItsLastBridgeSkipped() throws IOException {
        BridgeTest.skip(deadLetters, 1);
        consumer.updateBeginningOffsets(Map.of(PARTITION, 0L));
        consumer.schedulePollTask(() -> BridgeTest.skip(deadLetters, 2));
        consumer.schedulePollTask(() -> consumer.rebalance(List.of(PARTITION)));
        consumer.schedulePollTask(throwing(end));
        try (Bridge bridge = new BridgeTest().bridge(deadLetters)) {
            assertThat(run(bridge, Uuid.ONE_UUID)).isSameAs(end);
            assertThat(bridge.deadLetters.hasSkipped("scada/plain", "f-12", 2)).isTrue();
        }
    }
}
