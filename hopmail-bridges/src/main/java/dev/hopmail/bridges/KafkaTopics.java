package dev.hopmail.bridges;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Those of a bridge's topics that exist, their partitions, those of these that have no leader, and their live brokers' addresses. */
record KafkaTopics(
        Map<String, Uuid> ids, Set<TopicPartition> partitions, Set<TopicPartition> offline, Set<String> brokers) {
    private static final int DESCRIBE_MILLIS = 15_000;

    static KafkaTopics read(Admin admin, List<String> names) throws InterruptedException, IOException {
        Map<String, Uuid> ids = new HashMap<>();
        Set<TopicPartition> partitions = new HashSet<>();
        Set<TopicPartition> offline = new HashSet<>();
        Set<String> brokers = new TreeSet<>();
        for (var answer : admin.describeTopics(names, new DescribeTopicsOptions().timeoutMs(DESCRIBE_MILLIS))
                .topicNameValues()
                .values()) {
            try {
                var topic = await(answer);
                if (topic.topicId().equals(Uuid.ZERO_UUID)) {
                    throw new IOException("the topic " + topic.name() + " has no id, so its records cannot be told from"
                            + " those of a later topic of that name; the brokers need Kafka's protocol 2.8 or later");
                }
                ids.put(topic.name(), topic.topicId());
                topic.partitions().forEach(each -> partitions.add(new TopicPartition(topic.name(), each.partition())));
                topic.partitions().stream()
                        .filter(each -> each.leader() == null || each.leader().isEmpty())
                        .forEach(each -> offline.add(new TopicPartition(topic.name(), each.partition())));
                topic.partitions().stream()
                        .flatMap(partition -> partition.replicas().stream())
                        .filter(broker -> !broker.isEmpty())
                        .distinct()
                        .forEach(broker -> brokers.add(address(broker)));
            } catch (UnknownTopicOrPartitionException _) {
                // It must not stop the others.
            }
        }
        return new KafkaTopics(ids, partitions, offline, brokers);
    }

    private static String address(Node broker) {
        return (broker.host().contains(":") ? "[" + broker.host() + "]" : broker.host()) + ":" + broker.port();
    }

    static boolean isCompacted(Admin admin, String topic) throws InterruptedException {
        List<ConfigResource> resource = List.of(new ConfigResource(ConfigResource.Type.TOPIC, topic));
        return await(admin.describeConfigs(resource, new DescribeConfigsOptions().timeoutMs(DESCRIBE_MILLIS))
                        .all())
                .values()
                .stream()
                .map(config -> config.get(TopicConfig.CLEANUP_POLICY_CONFIG))
                .anyMatch(policy ->
                        policy != null && String.valueOf(policy.value()).contains(TopicConfig.CLEANUP_POLICY_COMPACT));
    }

    static <T> T await(KafkaFuture<T> answer) throws InterruptedException {
        try {
            return answer.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
        }
    }
}
