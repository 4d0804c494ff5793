package dev.hopmail.bridges;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Notes how far each partition has been read, which is far past its committed offset while one record waits. */
final class KafkaReach {
    private static final int CHECK_MILLIS = 10_000;
    private static final Pattern NOTE = Pattern.compile("(\\d{1,18}) (\\d{1,9})");

    private final Notebook notebook;
    private final String group;
    private final Map<String, Uuid> topicIds;
    private final SequencedMap<TopicPartition, String> unwritten = new LinkedHashMap<>();

    KafkaReach(Notebook notebook, String group, Map<String, Uuid> topicIds) {
        this.notebook = notebook;
        this.group = group;
        this.topicIds = topicIds;
    }

    /**
     * The notes that are past the stored offsets, and that Kafka can check now. A consumer would wait for a partition that is
     * down, and for ever for an epoch that Kafka has lost.
     */
    Map<TopicPartition, OffsetAndMetadata> past(
            Map<TopicPartition, OffsetAndMetadata> stored, Set<TopicPartition> partitions, Admin admin)
            throws InterruptedException {
        Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
        for (TopicPartition partition : partitions) {
            OffsetAndMetadata committed = stored.get(partition);
            if (of(partition).offset() > (committed == null ? 0 : committed.offset())) {
                asked.put(partition, OffsetSpec.latest());
            }
        }
        if (asked.isEmpty()) {
            return Map.of();
        }
        Map<TopicPartition, OffsetAndMetadata> notes = new HashMap<>();
        ListOffsetsResult ends = admin.listOffsets(asked, new ListOffsetsOptions().timeoutMs(CHECK_MILLIS));
        for (TopicPartition partition : asked.keySet()) {
            try {
                int epoch = KafkaTopics.await(ends.partitionResult(partition))
                        .leaderEpoch()
                        .orElse(-1);
                if (epoch >= of(partition).leaderEpoch().orElseThrow()) {
                    notes.put(partition, of(partition));
                }
            } catch (KafkaException _) {
                // Its agents judge the replay alone.
            }
        }
        return notes;
    }

    private OffsetAndMetadata of(TopicPartition partition) {
        Matcher note = NOTE.matcher(unwritten.getOrDefault(partition, notebook.get(key(partition))));
        return note.matches()
                ? new OffsetAndMetadata(Long.parseLong(note.group(1)), Optional.of(Integer.valueOf(note.group(2))), "")
                : new OffsetAndMetadata(0);
    }

    void readUpTo(TopicPartition partition, OffsetAndMetadata next) {
        OffsetAndMetadata before = of(partition);
        int epoch = next.leaderEpoch().orElse(-1);
        if (epoch > before.leaderEpoch().orElse(-1) || (epoch >= 0 && next.offset() > before.offset())) {
            unwritten.put(partition, next.offset() + " " + epoch);
        }
    }

    /** Each takes a sync, so partitions take turns. */
    void writeOne() {
        Map.Entry<TopicPartition, String> note = unwritten.pollFirstEntry();
        if (note != null) {
            notebook.put(key(note.getKey()), note.getValue());
        }
    }

    private String key(TopicPartition partition) {
        return "kafka " + group + " " + topicIds.get(partition.topic()) + " " + partition.partition();
    }
}
