package dev.hopmail.bridges;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One stay in a consumer group. It ends when a topic comes or goes, since offsets then mean other records. */
final class KafkaSession implements ConsumerRebalanceListener {
    private static final long MOST_WAITING_BYTES = 64 << 20;
    private static final long MOST_BYTES_A_ROUND = 10 << 20;
    private static final long COMMIT_NANOS = 200_000_000;
    private static final long TOPIC_CHECK_NANOS = 5_000_000_000L;
    private static final String UNMARKED_GROUP = "group";
    private static final Duration OWNER_CHECK_WAIT = Duration.ofMillis(500);

    /** Of the topics' settings, which can change under a session. */
    interface Check {
        void run() throws IOException, InterruptedException;
    }

    private final Bridge bridge;
    private final KafkaBridge.Settings settings;
    private final KafkaBrokers brokers;
    private final Admin admin;
    private final Consumer<byte[], byte[]> consumer;
    private final Map<String, Uuid> topicIds;
    private final Owner owner;
    private final KafkaReach reach;
    private final KafkaLetters letters;
    private final Set<TopicPartition> unstarted = new HashSet<>();
    private final Map<TopicPartition, KafkaPartition> started = new HashMap<>();
    /** It counts the records of earlier assignments too. */
    private final Map<TopicPartition, Long> waitingBytes;

    /** The consumer would wait for the offsets of these, and read no other partition meanwhile. */
    private Set<TopicPartition> offline = Set.of();

    private long committedAt = System.nanoTime();
    private long topicsCheckedAt = System.nanoTime();
    private long ownersCheckedAt = System.nanoTime();
    private long settingsCheckedAt = System.nanoTime();

    KafkaSession(
            Bridge bridge,
            KafkaBridge.Settings settings,
            KafkaBrokers brokers,
            Admin admin,
            Consumer<byte[], byte[]> consumer,
            Map<String, Uuid> topicIds,
            Map<TopicPartition, Long> waitingBytes,
            KafkaLetters letters) {
        this.letters = letters;
        this.bridge = bridge;
        this.settings = settings;
        this.brokers = brokers;
        this.admin = admin;
        this.consumer = consumer;
        this.topicIds = topicIds;
        this.waitingBytes = waitingBytes;
        reach = new KafkaReach(admin);
        owner = bridge.owner(List.of());
    }

    /** Before the bridge joins the group, which would take partitions from their owner. */
    void requireOwnOffsets(KafkaTopics topics) throws IOException {
        offline = topics.offline();
        Map<TopicPartition, OffsetAndMetadata> stored = consumer.committed(topics.partitions());
        requireOwn(stored);
        // Release 0.6.0 named no owner, so only its folder shows that this bridge succeeds it.
        for (TopicPartition partition : stored.keySet()) {
            if (bookmarkIn(stored, partition)
                    .filter(mark -> mark.owner().isEmpty())
                    .isEmpty()) {
                continue;
            } else if (bridge.notebook.get(settings.noteKey(partition.topic())).isEmpty()
                    && !owner.takesOver(UNMARKED_GROUP)) {
                throw new IOException(
                        "the group " + settings.group() + " is in use by a bridge of an earlier release, and "
                                + bridge.stateFolder() + " is not that one's folder. Give this one its own --group."
                                + " If it replaces the other, stop that one and give --take-over " + UNMARKED_GROUP);
            }
            bridge.requireDeclaredPrefix("the group " + settings.group());
        }
        letters.check(stored.keySet().stream()
                .map(partition -> lettersIn(stored, partition))
                .toList());
    }

    private void requireOwn(Map<TopicPartition, OffsetAndMetadata> stored) throws IOException {
        for (TopicPartition partition : stored.keySet()) {
            owner.require(
                    bookmarkIn(stored, partition).map(KafkaBookmark::owner).orElse(""),
                    "the group " + settings.group(),
                    "--group");
        }
    }

    private static Optional<KafkaBookmark> bookmarkIn(
            Map<TopicPartition, OffsetAndMetadata> stored, TopicPartition partition) {
        return Optional.ofNullable(stored.get(partition)).flatMap(KafkaBookmark::of);
    }

    private static String lettersIn(Map<TopicPartition, OffsetAndMetadata> stored, TopicPartition partition) {
        return bookmarkIn(stored, partition).map(KafkaBookmark::letters).orElse("");
    }

    /** Two owners that join a new group together each find only unmarked partitions. */
    private void watchOwners(KafkaTopics topics) throws IOException {
        if (System.nanoTime() - ownersCheckedAt > TOPIC_CHECK_NANOS) {
            ownersCheckedAt = System.nanoTime();
            try {
                requireOwn(consumer.committed(topics.partitions(), OWNER_CHECK_WAIT));
            } catch (TimeoutException _) {
                // Records flow without the group's coordinator, and the next check asks again.
            }
        }
    }

    void serve(Check ofSettings) throws InterruptedException, IOException {
        consumer.subscribe(topicIds.keySet(), this);
        try {
            while (read()) {
                bridge.settle(Duration.ZERO);
                commit();
                if (System.nanoTime() - settingsCheckedAt > TOPIC_CHECK_NANOS) {
                    ofSettings.run();
                    settingsCheckedAt = System.nanoTime();
                }
            }
        } catch (InterruptException _) {
            // With the flag set, closing would not leave the group.
            Thread.interrupted();
            throw new InterruptedException();
        }
    }

    /** Says whether the topics are still the same ones. Records bear no topic id, so that is asked after they are read. */
    private boolean read() throws InterruptedException, IOException {
        startNewPartitions();
        Round round = new Round();
        round.poll();
        if (round.broughtNews || System.nanoTime() - topicsCheckedAt > TOPIC_CHECK_NANOS) {
            KafkaTopics topics = KafkaTopics.read(admin, settings.topics());
            brokers.note(topics);
            if (!topics.ids().equals(topicIds)) {
                return false;
            }
            offline = topics.offline();
            watchOwners(topics);
            topicsCheckedAt = System.nanoTime();
        }
        round.steps.forEach(Runnable::run);
        return true;
    }

    /** Many small polls, since only a poll shows how large its records are once they are unpacked. */
    private final class Round {
        final List<Runnable> steps = new ArrayList<>();
        boolean broughtNews;

        private final Map<TopicPartition, Long> held = new HashMap<>(waitingBytes);
        private final long share = MOST_WAITING_BYTES / Math.max(1, started.size());
        private long room = Math.min(
                MOST_BYTES_A_ROUND,
                2 * MOST_WAITING_BYTES
                        - held.values().stream().mapToLong(bytes -> bytes).sum());

        void poll() {
            // Each partition has its own share, so that an agent which takes no mail stops no other partition.
            for (TopicPartition partition : started.keySet()) {
                if (room <= 0 || held.getOrDefault(partition, 0L) > share) {
                    consumer.pause(List.of(partition));
                } else {
                    consumer.resume(List.of(partition));
                }
            }
            bridge.jammed(!consumer.paused().isEmpty());
            try {
                Duration wait = Duration.ofMillis(consumer.paused().isEmpty() ? 100 : 2);
                while (take(consumer.poll(wait)) && room > 0) {
                    wait = Duration.ZERO;
                }
            } catch (OffsetOutOfRangeException e) {
                Map<TopicPartition, OffsetAndMetadata> forks =
                        e instanceof LogTruncationException cut ? cut.divergentOffsets() : Map.of();
                steps.add(() -> e.offsetOutOfRangePartitions()
                        .forEach((partition, offset) -> skipGap(partition, offset, forks.get(partition))));
                broughtNews = true;
            }
        }

        private boolean take(ConsumerRecords<byte[], byte[]> records) {
            Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>(records.nextOffsets());
            for (TopicPartition partition : records.partitions()) {
                for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                    // Going back drops what was fetched, so a partition may first pass its share by half.
                    if (held.getOrDefault(partition, 0L) > share + share / 2) {
                        OffsetAndMetadata rest = new OffsetAndMetadata(record.offset(), record.leaderEpoch(), "");
                        consumer.seek(partition, rest);
                        next.put(partition, rest);
                        break;
                    }
                    take(partition, record);
                }
            }
            next.forEach((partition, offset) -> {
                KafkaPartition progress = progress(partition);
                steps.add(() -> progress.readUpTo(offset));
            });
            return !records.isEmpty();
        }

        private void take(TopicPartition partition, ConsumerRecord<byte[], byte[]> record) {
            long weight = KafkaPartition.weight(record);
            KafkaPartition progress = progress(partition);
            steps.add(() -> deliver(partition, progress, record, weight));
            broughtNews = true;
            room -= weight;
            if (held.merge(partition, weight, Long::sum) > share) {
                consumer.pause(List.of(partition));
            }
        }
    }

    private void deliver(
            TopicPartition partition, KafkaPartition progress, ConsumerRecord<byte[], byte[]> record, long weight) {
        waitingBytes.merge(partition, weight, Long::sum);
        progress.deliver(record, () -> waitingBytes.merge(partition, -weight, Long::sum));
    }

    private KafkaPartition progress(TopicPartition partition) {
        return Objects.requireNonNull(started.get(partition));
    }

    /** {@code fork} is where Kafka cut its log back to, if it says so. */
    private void skipGap(TopicPartition partition, long offset, @Nullable OffsetAndMetadata fork) {
        if (!started.containsKey(partition)) {
            return;
        }
        long from = fork == null ? KafkaStart.oldest(consumer, partition) : fork.offset();
        bridge.deadLetters.gap(
                partition.toString(), "Kafka no longer has offset " + offset + ", so the bridge goes on from " + from);
        if (from < offset) {
            // Offsets will come again, and must not be settled by the records that had them before.
            KafkaBookmark safe = progress(partition).safe();
            startAt(
                    partition,
                    safe.at(new OffsetAndMetadata(Math.min(from, safe.place().offset())))
                            .reaching(KafkaBookmark.NO_REACH));
        } else {
            consumer.seek(partition, from);
            progress(partition).readUpTo(new OffsetAndMetadata(from));
        }
    }

    private void commit() {
        if (System.nanoTime() - committedAt < COMMIT_NANOS) {
            return;
        }
        committedAt = System.nanoTime();
        Map<TopicPartition, KafkaPartition> current = Map.copyOf(started);
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        current.forEach((partition, progress) -> {
            KafkaBookmark mark = progress.safe();
            OffsetAndMetadata safe =
                    mark.withLetters(letters.renewed(mark.letters())).stored();
            if (!safe.equals(progress.committed)) {
                offsets.put(partition, safe);
            }
        });
        if (!offsets.isEmpty()) {
            consumer.commitAsync(offsets, (_, failure) -> {
                if (failure == null) {
                    offsets.forEach(
                            (partition, offset) -> Objects.requireNonNull(current.get(partition)).committed = offset);
                } else if (!(failure instanceof RebalanceInProgressException)) {
                    bridge.warnings.add("commit", "Offsets were not committed: " + failure.getMessage());
                }
            });
        }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        // They are started outside the poll, which would wrap a refusal and go on reading.
        consumer.pause(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0));
        partitions.forEach(started::remove);
        unstarted.addAll(partitions);
    }

    /** The consumer's own assignment may keep them for a while yet. */
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        partitions.forEach(started::remove);
        unstarted.removeAll(partitions);
    }

    private void startNewPartitions() throws InterruptedException, IOException {
        Set<TopicPartition> online = new HashSet<>(unstarted);
        online.removeAll(offline);
        if (online.isEmpty()) {
            return;
        }
        Map<TopicPartition, OffsetAndMetadata> stored = consumer.committed(online);
        requireOwn(stored);
        Map<TopicPartition, OffsetAndMetadata> reaches = new HashMap<>();
        for (TopicPartition partition : online) {
            reaches.put(
                    partition,
                    bookmarkIn(stored, partition)
                            .filter(mark -> mark.topicId().equals(idOf(partition)))
                            .map(mark -> KafkaReach.of(mark, bridge.notebook, settings.group(), partition))
                            .orElse(KafkaBookmark.NO_REACH));
        }
        bridge.deadLetters.catchUp();
        reach.ofReady(reaches).forEach((partition, reached) -> {
            KafkaStart choice =
                    new KafkaStart(bridge, consumer, partition, idOf(partition), owner.id(), settings.rewindTo());
            KafkaBookmark start = choice.checkedUpTo(choice.from(stored.get(partition)), reached);
            startAt(partition, start.withLetters(lettersIn(stored, partition)));
        });
    }

    private String idOf(TopicPartition partition) {
        return String.valueOf(topicIds.get(partition.topic()));
    }

    private void startAt(TopicPartition partition, KafkaBookmark start) {
        consumer.seek(partition, start.place());
        unstarted.remove(partition);
        started.put(partition, new KafkaPartition(bridge, partition, start));
    }
}
