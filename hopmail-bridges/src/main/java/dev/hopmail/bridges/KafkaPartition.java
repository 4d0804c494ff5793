package dev.hopmail.bridges;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** How far one assigned partition has got. By an offset's leader epoch, Kafka can tell that it has been used again. */
final class KafkaPartition {
    private static final int HEADER_BYTES = 100;

    private final Bridge bridge;
    private final TopicPartition partition;
    private final KafkaBookmark start;
    private final String name;
    private final String source;
    private final SequencedSet<OffsetAndMetadata> unsettled = new LinkedHashSet<>();
    private OffsetAndMetadata next;

    @Nullable
    OffsetAndMetadata committed;

    KafkaPartition(Bridge bridge, TopicPartition partition, KafkaBookmark start) {
        this.bridge = bridge;
        this.partition = partition;
        this.start = start;
        name = partition.toString();
        String topic = partition.topic();
        String id = start.predatesId() ? Uuid.ZERO_UUID.toString() : start.topicId();
        source = topic.substring(0, Math.min(topic.length(), 80)) + "/" + id + "/" + partition.partition();
        next = start.place();
    }

    void readUpTo(OffsetAndMetadata offset) {
        next = offset;
    }

    /** Whoever starts here passes no unsettled record. */
    KafkaBookmark safe() {
        return start.at(unsettled.isEmpty() ? next : unsettled.getFirst()).havingRead(next);
    }

    static long weight(ConsumerRecord<byte[], byte[]> record) {
        long bytes = (long) Bridge.RECORD_BYTES + record.serializedKeySize() + record.serializedValueSize();
        for (Header header : record.headers()) {
            bytes += HEADER_BYTES + header.key().length() + (header.value() == null ? 0 : header.value().length);
        }
        return bytes;
    }

    void deliver(ConsumerRecord<byte[], byte[]> record, Runnable onSettled) {
        long offset = record.offset();
        Inbound inbound = new Inbound(
                () -> partition + " at offset " + offset
                        + (record.key() == null ? "" : " with key " + new String(record.key(), StandardCharsets.UTF_8)),
                record.value(),
                field -> part(record, field));
        Instant time = record.timestamp() > 0 ? Instant.ofEpochMilli(record.timestamp()) : null;
        // Kafka's oldest record formats have no leader epoch, and come before all that have.
        long epoch = record.leaderEpoch().orElse(0);
        OffsetAndMetadata place = new OffsetAndMetadata(offset, record.leaderEpoch(), "");
        unsettled.add(place);
        Hold hold = new Hold(this, () -> unsettled.remove(place));
        bridge.deliver(inbound, () -> new Place(name, source, null, epoch, null, offset, time), hold, onSettled);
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
}
