package dev.hopmail.bridges;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Reads topics as a member of a consumer group. Each partition is a source, and its offsets are the positions. */
public final class KafkaBridge {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** What the promise rests on. */
    private static final Map<String, String> FIXED = Map.of("enable.auto.commit", "false", "auto.offset.reset", "none");

    /**
     * What to read.
     *
     * @param properties more of the consumer's settings
     * @param rewindTo where to start a partition whose offset is from another era, or null
     */
    public record Settings(
            String brokers,
            List<String> topics,
            String group,
            Map<String, String> properties,
            @Nullable Instant rewindTo) {
        Map<String, Object> config() {
            Map<String, Object> config = new HashMap<>(Map.of(
                    "isolation.level",
                    "read_committed",
                    "allow.auto.create.topics",
                    "false",
                    "max.poll.records",
                    "10000"));
            if (!properties.containsKey("group.protocol")) {
                // So long do a killed bridge's partitions wait.
                config.put("session.timeout.ms", "10000");
            }
            config.putAll(properties);
            config.putAll(FIXED);
            config.put("bootstrap.servers", brokers);
            config.put("group.id", group);
            return config;
        }
    }

    private KafkaBridge() {}

    /** Runs until its thread is interrupted. It fails if the topics cannot be found at first, and later waits for them. */
    public static void run(Bridge bridge, Settings settings, Runnable onReady)
            throws IOException, InterruptedException {
        Map<TopicPartition, Long> waitingBytes = new HashMap<>();
        Map<String, Uuid> topicIds = new HashMap<>();
        boolean ready = false;
        while (true) {
            try (Admin admin = Admin.create(settings.config());
                    KafkaConsumer<byte[], byte[]> consumer = new KafkaConsumer<>(
                            settings.config(), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
                KafkaSession session = new KafkaSession(bridge, settings, admin, consumer, waitingBytes);
                session.topicIds().forEach((topic, id) -> {
                    Uuid before = topicIds.put(topic, id);
                    if (before != null && !before.equals(id)) {
                        bridge.deadLetters.gap(
                                topic, "the topic was made anew, and whatever was unread in the old one is gone");
                    }
                });
                if (!ready) {
                    ready = true;
                    onReady.run();
                }
                session.serve();
            } catch (KafkaException e) {
                String why = "cannot read " + String.join(", ", settings.topics()) + " at " + settings.brokers() + ": "
                        + e.getMessage()
                        + (e.getCause() == null ? "" : ": " + e.getCause().getMessage());
                if (!ready || !(e instanceof RetriableException)) {
                    throw new IOException(why, e);
                }
                bridge.warnings.add("broker", why);
            } catch (HopmailException e) {
                throw e.problem() != Problem.WENT_BACK
                        ? e
                        : new HopmailException(
                                e.problem(),
                                e.getMessage()
                                        + "; start again with --rewind-to start, or with a time before the oldest record that the backup may lack");
            }
            Thread.sleep(PAUSE);
        }
    }
}
