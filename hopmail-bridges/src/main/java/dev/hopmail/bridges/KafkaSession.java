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
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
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

    /** How far one assigned partition has got. */
    private static final class Progress {
        final SequencedSet<Long> unsettled = new LinkedHashSet<>();
        long next;
        long committed = -1;

        Progress(long next) {
            this.next = next;
        }

        /** Whoever starts here passes no unsettled record. */
        long safeOffset() {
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
        try {
            records = consumer.poll(Duration.ofMillis(consumer.paused().isEmpty() ? 100 : 2));
        } catch (OffsetOutOfRangeException e) {
            gone = e.offsetOutOfRangePartitions();
        }
        if ((!records.isEmpty() || !gone.isEmpty()) && !readTopicIds().equals(topicIds)) {
            return false;
        }
        gone.forEach(this::skipGap);
        for (TopicPartition partition : records.partitions()) {
            deliver(partition, records.records(partition));
        }
        records.nextOffsets().forEach((partition, next) -> progress(partition).next = next.offset());
        return true;
    }

    private Progress progress(TopicPartition partition) {
        return Objects.requireNonNull(assigned.get(partition));
    }

    private void skipGap(TopicPartition partition, long offset) {
        long oldest = oldest(partition);
        bridge.deadLetters.gap(
                partition.toString(),
                "Kafka no longer has offset " + offset + ", so the bridge goes on from " + oldest);
        consumer.seek(partition, oldest);
        progress(partition).next = oldest;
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
            progress.unsettled.add(offset);
            waitingBytes.merge(partition, Bridge.weight(inbound), Long::sum);
            bridge.deliver(inbound, () -> new Bridge.Place(source, offset, time, false), () -> {
                progress.unsettled.remove(offset);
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
            if (progress.safeOffset() != progress.committed) {
                offsets.put(partition, new OffsetAndMetadata(progress.safeOffset(), note(partition)));
            }
        });
        if (!offsets.isEmpty()) {
            consumer.commitAsync(offsets, (_, failure) -> {
                if (failure == null) {
                    offsets.forEach((partition, offset) ->
                            Objects.requireNonNull(current.get(partition)).committed = offset.offset());
                } else if (!(failure instanceof RebalanceInProgressException)) {
                    bridge.warnings.add("commit", "Offsets were not committed: " + failure.getMessage());
                }
            });
        }
    }

    /** What an offset is stored with, since it means nothing in another era or for another topic of that name. */
    private String note(TopicPartition partition) {
        return "hopmail " + topicIds.get(partition.topic()) + " " + bridge.era();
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
            long start = start(partition, stored.get(partition));
            consumer.seek(partition, start);
            assigned.put(partition, new Progress(start));
        }
    }

    private long start(TopicPartition partition, @Nullable OffsetAndMetadata stored) {
        Instant rewindTo = settings.rewindTo();
        if (stored == null) {
            return oldest(partition);
        } else if (!stored.metadata().startsWith("hopmail ")
                || stored.metadata().equals(note(partition))) {
            // One without a note was set by an operator.
            return stored.offset();
        } else if (!stored.metadata().contains(" " + topicIds.get(partition.topic()) + " ")) {
            return oldest(partition);
        } else if (rewindTo == null) {
            throw new HopmailException(
                    Problem.WENT_BACK,
                    "the offset of " + partition
                            + " is from another era of the cluster, which may lack the records before it");
        }
        OffsetAndTimestamp found = consumer.offsetsForTimes(Map.of(partition, rewindTo.toEpochMilli()))
                .get(partition);
        return found == null ? stored.offset() : Math.min(stored.offset(), found.offset());
    }
}
