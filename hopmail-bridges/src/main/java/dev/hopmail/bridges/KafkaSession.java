package dev.hopmail.bridges;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** One stay in a consumer group. It ends when a topic is made anew, since offsets then mean other records. */
final class KafkaSession implements ConsumerRebalanceListener {
    private static final long MOST_WAITING_BYTES = 64 << 20;
    private static final long COMMIT_NANOS = 200_000_000;
    private static final int DESCRIBE_MILLIS = 15_000;
    private static final Pattern NOTE = Pattern.compile("hopmail (?<topic>\\S+) (?<era>\\d+)(?: (?<epoch>\\d+))?");

    /** How far one assigned partition has got. By an offset's leader epoch, Kafka can tell that it has been used again. */
    private static final class Progress {
        final SequencedSet<OffsetAndMetadata> unsettled = new LinkedHashSet<>();
        OffsetAndMetadata next;

        @Nullable
        OffsetAndMetadata committed;

        Progress(OffsetAndMetadata next) {
            this.next = next;
        }

        /** Whoever starts here passes no unsettled record. */
        OffsetAndMetadata safe() {
            return unsettled.isEmpty() ? next : unsettled.getFirst();
        }
    }

    private final Bridge bridge;
    private final KafkaBridge.Settings settings;
    private final Admin admin;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Map<String, Uuid> topicIds;
    private final Map<TopicPartition, Progress> assigned = new HashMap<>();
    /** It counts the records of earlier assignments too. */
    private final Map<TopicPartition, Long> waitingBytes;

    private long committedAt = System.nanoTime();

    KafkaSession(
            Bridge bridge,
            KafkaBridge.Settings settings,
            Admin admin,
            KafkaConsumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> waitingBytes)
            throws InterruptedException {
        this.bridge = bridge;
        this.settings = settings;
        this.admin = admin;
        this.consumer = consumer;
        this.waitingBytes = waitingBytes;
        topicIds = readTopicIds();
    }

    Map<String, Uuid> topicIds() {
        return topicIds;
    }

    private Map<String, Uuid> readTopicIds() throws InterruptedException {
        try {
            return admin
                    .describeTopics(settings.topics(), new DescribeTopicsOptions().timeoutMs(DESCRIBE_MILLIS))
                    .allTopicNames()
                    .get()
                    .values()
                    .stream()
                    .collect(Collectors.toMap(TopicDescription::name, TopicDescription::topicId));
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
        }
    }

    void serve() throws InterruptedException {
        consumer.subscribe(settings.topics(), this);
        try {
            while (read()) {
                bridge.settle(Duration.ZERO);
                commit();
            }
        } catch (InterruptException _) {
            // With the flag set, closing would not leave the group.
            Thread.interrupted();
            throw new InterruptedException();
        }
    }

    /** Says whether the topics are still the same ones. Records bear no topic id, so that is asked after they are read. */
    private boolean read() throws InterruptedException {
        startNewPartitions();
        holdBack();
        ConsumerRecords<byte[], byte[]> records = ConsumerRecords.empty();
        Map<TopicPartition, Long> gone = Map.of();
        Map<TopicPartition, OffsetAndMetadata> forks = new HashMap<>();
        try {
            records = consumer.poll(Duration.ofMillis(consumer.paused().isEmpty() ? 100 : 2));
        } catch (OffsetOutOfRangeException e) {
            gone = e.offsetOutOfRangePartitions();
            if (e instanceof LogTruncationException truncation) {
                forks.putAll(truncation.divergentOffsets());
            }
        }
        if ((!records.isEmpty() || !gone.isEmpty()) && !readTopicIds().equals(topicIds)) {
            return false;
        }
        gone.forEach((partition, offset) -> skipGap(partition, offset, forks.get(partition)));
        for (TopicPartition partition : records.partitions()) {
            deliver(partition, records.records(partition));
        }
        records.nextOffsets().forEach((partition, next) -> progress(partition).next = next);
        return true;
    }

    private Progress progress(TopicPartition partition) {
        return Objects.requireNonNull(assigned.get(partition));
    }

    /** {@code fork} is where Kafka cut its log back to, if it says so. */
    private void skipGap(TopicPartition partition, long offset, @Nullable OffsetAndMetadata fork) {
        if (!assigned.containsKey(partition)) {
            return;
        }
        long from = fork == null ? oldest(partition) : fork.offset();
        bridge.deadLetters.gap(
                partition.toString(), "Kafka no longer has offset " + offset + ", so the bridge goes on from " + from);
        if (from < offset) {
            // Offsets will come again, and must not be settled by the records that had them before.
            startAt(
                    partition,
                    new OffsetAndMetadata(
                            Math.min(from, progress(partition).safe().offset())));
        } else {
            consumer.seek(partition, from);
            progress(partition).next = new OffsetAndMetadata(from);
        }
    }

    private long oldest(TopicPartition partition) {
        return Objects.requireNonNull(
                consumer.beginningOffsets(List.of(partition)).get(partition));
    }

    private void deliver(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records) {
        Progress progress = progress(partition);
        String topic = partition.topic();
        String source = topic.substring(0, Math.min(topic.length(), 80)) + "/" + topicIds.get(topic) + "/"
                + partition.partition();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            long offset = record.offset();
            Inbound inbound = new Inbound(
                    () -> partition + " at offset " + offset
                            + (record.key() == null
                                    ? ""
                                    : " with key " + new String(record.key(), StandardCharsets.UTF_8)),
                    record.value(),
                    name -> part(record, name));
            Instant time = record.timestamp() > 0 ? Instant.ofEpochMilli(record.timestamp()) : null;
            OffsetAndMetadata place = new OffsetAndMetadata(offset, record.leaderEpoch(), "");
            progress.unsettled.add(place);
            waitingBytes.merge(partition, Bridge.weight(inbound), Long::sum);
            bridge.deliver(inbound, () -> new Bridge.Place(source, offset, time, false), () -> {
                progress.unsettled.remove(place);
                waitingBytes.merge(partition, -Bridge.weight(inbound), Long::sum);
            });
        }
    }

    private static @Nullable String part(ConsumerRecord<byte[], byte[]> record, String name) {
        if (name.startsWith("header.")) {
            Header header = record.headers().lastHeader(name.substring("header.".length()));
            return header == null ? null : text(header.value());
        }
        return switch (name) {
            case "key" ->
                Optional.ofNullable(text(record.key()))
                        .orElseThrow(() -> new IllegalArgumentException("the record has no key in UTF-8"));
            case "topic" -> record.topic();
            case "partition" -> Integer.toString(record.partition());
            default -> null;
        };
    }

    /** Strictly, or two keys could name one agent. */
    private static @Nullable String text(byte @Nullable [] bytes) {
        try {
            return bytes == null
                    ? null
                    : StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(ByteBuffer.wrap(bytes))
                            .toString();
        } catch (CharacterCodingException _) {
            return null;
        }
    }

    /** Each partition has its own share, so that an agent which takes no mail stops no other partition. */
    private void holdBack() {
        for (TopicPartition partition : assigned.keySet()) {
            if (waitingBytes.getOrDefault(partition, 0L) > MOST_WAITING_BYTES / assigned.size()) {
                consumer.pause(List.of(partition));
            } else {
                consumer.resume(List.of(partition));
            }
        }
    }

    private void commit() {
        if (System.nanoTime() - committedAt < COMMIT_NANOS) {
            return;
        }
        committedAt = System.nanoTime();
        Map<TopicPartition, Progress> current = Map.copyOf(assigned);
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        current.forEach((partition, progress) -> {
            OffsetAndMetadata safe = noted(partition, progress.safe());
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

    /**
     * An offset means nothing in another era or for another topic of that name. Its epoch is in the note too, since a
     * consumer that found it in its own field would wait for a new topic to reach it.
     */
    private OffsetAndMetadata noted(TopicPartition partition, OffsetAndMetadata place) {
        return new OffsetAndMetadata(
                place.offset(),
                "hopmail " + topicIds.get(partition.topic()) + " " + bridge.era()
                        + place.leaderEpoch().map(epoch -> " " + epoch).orElse(""));
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        // They are started outside the poll, which would wrap a refusal and go on reading.
        consumer.pause(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0));
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        partitions.forEach(assigned::remove);
    }

    private void startNewPartitions() {
        Set<TopicPartition> fresh = new HashSet<>(consumer.assignment());
        fresh.removeAll(assigned.keySet());
        Map<TopicPartition, OffsetAndMetadata> stored = fresh.isEmpty() ? Map.of() : consumer.committed(fresh);
        for (TopicPartition partition : fresh) {
            startAt(partition, start(partition, stored.get(partition)));
        }
    }

    private void startAt(TopicPartition partition, OffsetAndMetadata start) {
        consumer.seek(partition, start);
        assigned.put(partition, new Progress(start));
    }

    private OffsetAndMetadata start(TopicPartition partition, @Nullable OffsetAndMetadata stored) {
        if (stored == null) {
            return new OffsetAndMetadata(oldest(partition));
        }
        Instant rewindTo = settings.rewindTo();
        Matcher note = NOTE.matcher(stored.metadata());
        if (!note.matches()) {
            // It was set by an operator.
            return new OffsetAndMetadata(stored.offset());
        } else if (!note.group("topic").equals(String.valueOf(topicIds.get(partition.topic())))) {
            return new OffsetAndMetadata(oldest(partition));
        } else if (Long.parseLong(note.group("era")) == bridge.era()) {
            return new OffsetAndMetadata(
                    stored.offset(), Optional.ofNullable(note.group("epoch")).map(Integer::valueOf), "");
        } else if (rewindTo == null) {
            throw new HopmailException(
                    Problem.WENT_BACK,
                    "the offset of " + partition
                            + " is from another era of the cluster, which may lack the records before it");
        }
        OffsetAndTimestamp found = consumer.offsetsForTimes(Map.of(partition, rewindTo.toEpochMilli()))
                .get(partition);
        long from = found == null ? stored.offset() : Math.min(stored.offset(), found.offset());
        if (from > 0 && from <= oldest(partition)) {
            bridge.deadLetters.gap(
                    partition.toString(),
                    "Kafka no longer has the records before offset " + from + ", which the restored cluster may lack");
        }
        return new OffsetAndMetadata(from);
    }
}
