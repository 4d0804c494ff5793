package dev.hopmail.bridges;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Reads topics as a member of a consumer group. Each partition is a source, whose positions are its leader epochs and offsets. */
public final class KafkaBridge {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int MOST_FETCHED_BYTES = 32 << 20;

    /** What the promise rests on. */
    private static final Map<String, String> FIXED = Map.of(
            "enable.auto.commit",
            "false",
            "auto.offset.reset",
            "none",
            "key.deserializer",
            ByteArrayDeserializer.class.getName(),
            "value.deserializer",
            ByteArrayDeserializer.class.getName());

    /**
     * What to read.
     *
     * @param properties more of the consumer's settings
     * @param rewindTo from when to read each partition again, unless that was done in this era, or null
     */
    public record Settings(
            String brokers,
            List<String> topics,
            String group,
            Map<String, String> properties,
            @Nullable Instant rewindTo,
            boolean acceptsCompaction,
            boolean allowsCleartext) {
        public Settings {
            if (group.isBlank()) {
                throw new IllegalArgumentException("--group needs a name");
            }
            Map<String, String> fixed = new HashMap<>(FIXED);
            fixed.put("bootstrap.servers", brokers);
            fixed.put("group.id", group);
            KafkaProperties.check(properties, fixed, allowsCleartext);
        }

        /** Under which a bridge's folder has the id of a topic that it has read. */
        String noteKey(String topic) {
            return "kafka " + group + " " + topic;
        }

        Map<String, Object> config(String addresses, int partitions) {
            // A poll unpacks all its records, and each paused partition keeps its last fetch.
            Map<String, Object> config = new HashMap<>(Map.of(
                    "isolation.level",
                    "read_committed",
                    "allow.auto.create.topics",
                    "false",
                    "max.poll.records",
                    "32",
                    "max.partition.fetch.bytes",
                    Math.clamp(MOST_FETCHED_BYTES / Math.max(1, partitions), 16 << 10, 1 << 20)));
            if (properties.getOrDefault("group.protocol", "classic").equalsIgnoreCase("classic")) {
                // So long do a killed bridge's partitions wait.
                config.put("session.timeout.ms", "10000");
            }
            config.putAll(properties);
            config.putAll(FIXED);
            config.put("bootstrap.servers", addresses);
            config.put("group.id", group);
            return config;
        }
    }

    private final Bridge bridge;
    private final Settings settings;
    private final KafkaBrokers brokers;
    private final Map<TopicPartition, Long> waitingBytes = new HashMap<>();
    private final Function<Map<String, Object>, Admin> admins;
    private final Function<Map<String, Object>, Consumer<byte[], byte[]>> consumers;
    private final Map<String, String> notedIds = new HashMap<>();
    private final KafkaLetters letters;
    private final List<Uuid> claimed = new ArrayList<>();
    private final Set<String> compacted = new HashSet<>();
    private boolean ready;

    public KafkaBridge(Bridge bridge, Settings settings) {
        this(
                bridge,
                settings,
                Admin::create,
                config -> new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer()));
    }

    KafkaBridge(
            Bridge bridge,
            Settings settings,
            Function<Map<String, Object>, Admin> admins,
            Function<Map<String, Object>, Consumer<byte[], byte[]>> consumers) {
        this.admins = admins;
        this.consumers = consumers;
        this.bridge = bridge;
        this.settings = settings;
        brokers = new KafkaBrokers(settings.brokers());
        letters = new KafkaLetters(bridge, settings.group());
    }

    /** Runs until its thread is interrupted. It fails if the topics cannot be read at first, and later waits for them. */
    public void run(Runnable onReady) throws IOException, InterruptedException {
        bridge.openSidings("kafka", false);
        while (true) {
            try {
                bridge.settle(Duration.ZERO);
                serve(onReady);
            } catch (KafkaException e) {
                String why = "cannot read " + String.join(", ", settings.topics()) + " at " + settings.brokers() + ": "
                        + Warnings.rootOf(e).getMessage();
                if (!ready) {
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

    private void serve(Runnable onReady) throws IOException, InterruptedException {
        try (Admin admin = admins.apply(settings.config(brokers.addresses(), 0))) {
            KafkaTopics topics = KafkaTopics.read(admin, settings.topics());
            brokers.note(topics);
            for (String topic : settings.topics()) {
                check(admin, topic, topics.ids().get(topic));
            }
            if (topics.ids().isEmpty()) {
                noteIds(topics);
                return;
            }
            try (Consumer<byte[], byte[]> consumer = consumers.apply(
                    settings.config(brokers.addresses(), topics.partitions().size()))) {
                KafkaSession session = new KafkaSession(
                        bridge, settings, brokers, admin, consumer, topics.ids(), waitingBytes, letters);
                session.requireOwnOffsets(topics);
                claimUses(topics);
                noteIds(topics);
                if (!ready) {
                    ready = true;
                    onReady.run();
                }
                session.serve(() -> watchCompaction(admin, topics));
            }
        }
    }

    /** A topic that is made anew has another id, and so other sources. */
    private void claimUses(KafkaTopics topics) throws IOException, InterruptedException {
        for (Uuid id : topics.ids().values()) {
            if (!claimed.contains(id)) {
                bridge.uses(bridge.owner(List.of())).claim("kafka " + id, settings.group(), List.of(Uses.ALL_TOPICS));
                claimed.add(id);
            }
        }
    }

    private void check(Admin admin, String topic, @Nullable Uuid id) throws IOException, InterruptedException {
        if (id == null) {
            object("there is no topic " + topic + " at " + settings.brokers());
        } else if (!settings.acceptsCompaction()) {
            checkCompaction(admin, topic);
        }
    }

    /** Kafka deletes a group's offsets with their topic, so only the bridge's notes can tell that there was another. */
    private void noteIds(KafkaTopics topics) throws InterruptedException {
        for (String topic : settings.topics()) {
            String id = Objects.toString(topics.ids().get(topic), "");
            if (!id.equals(notedIds.get(topic))) {
                noteId(topic, id);
                notedIds.put(topic, id);
            }
        }
    }

    /** The roster's note outlasts this disk. The folder's outlasts a restore, and a change of the brokers' addresses. */
    private void noteId(String topic, String id) throws InterruptedException {
        String folderKey = settings.noteKey(topic);
        String rosterKey = "kafka/" + Owner.digest(List.of(settings.brokers(), settings.group(), topic));
        String inRoster = bridge.roster.get(rosterKey);
        if (!List.of("", id).containsAll(List.of(inRoster, bridge.notebook.get(folderKey)))) {
            bridge.deadLetters.gap(topic, "the topic was deleted or made anew, and whatever was unread in it is gone");
        }
        bridge.notebook.put(folderKey, id);
        RosterNotes.await(bridge.roster.swap(rosterKey, inRoster, id));
    }

    private void watchCompaction(Admin admin, KafkaTopics topics) throws IOException, InterruptedException {
        try {
            for (Map.Entry<String, Uuid> topic : topics.ids().entrySet()) {
                check(admin, topic.getKey(), topic.getValue());
            }
        } catch (RetriableException _) {
            // Records may flow all the same, and the next check asks again.
        }
    }

    private void checkCompaction(Admin admin, String topic) throws IOException, InterruptedException {
        try {
            if (!KafkaTopics.isCompacted(admin, topic)) {
                compacted.remove(topic);
            } else if (compacted.add(topic)) {
                object(
                        "the topic " + topic
                                + " is compacted, so Kafka may remove a record before it is read, and leave no trace;"
                                + " set its cleanup.policy to delete, or give --accept-compaction if only each key's latest record matters");
                bridge.deadLetters.gap(
                        topic, "the topic is now compacted, so Kafka may remove records before they are read");
            }
        } catch (AuthorizationException _) {
            // Kafka's usual rights for a consumer leave this one out.
            object("the bridge may not read the settings of " + topic
                    + ", so it cannot tell whether compaction removes records unseen;"
                    + " grant it DescribeConfigs on that topic, or give --accept-compaction");
        }
    }

    private void object(String why) throws IOException {
        if (!ready) {
            throw new IOException(why);
        }
        bridge.warnings.add(why, "The bridge goes on, but " + why);
    }
}
