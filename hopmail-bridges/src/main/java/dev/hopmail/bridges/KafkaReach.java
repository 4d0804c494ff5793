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
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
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
    private final Map<TopicPartition, KafkaFuture<ListOffsetsResultInfo>> ends = new HashMap<>();

    KafkaReach(Notebook notebook, String group, Map<String, Uuid> topicIds) {
        this.notebook = notebook;
        this.group = group;
        this.topicIds = topicIds;
    }

    /**
     * The notes of those partitions that can be started now. A consumer would wait for one that is down, and for ever for an
     * epoch that Kafka has lost, so such a note has none.
     */
    Map<TopicPartition, OffsetAndMetadata> ofReady(Set<TopicPartition> partitions, Admin admin)
            throws InterruptedException {
        Map<TopicPartition, OffsetAndMetadata> notes = new HashMap<>();
        Map<TopicPartition, OffsetSpec> unasked = new HashMap<>();
        ends.keySet().retainAll(partitions);
        for (TopicPartition partition : partitions) {
            OffsetAndMetadata note = of(partition);
            KafkaFuture<ListOffsetsResultInfo> end = ends.get(partition);
            if (note.offset() == 0) {
                notes.put(partition, note);
            } else if (end == null || end.isCompletedExceptionally()) {
                unasked.put(partition, OffsetSpec.latest());
            } else if (end.isDone()) {
                ends.remove(partition);
                notes.put(
                        partition,
                        KafkaTopics.await(end)
                                .leaderEpoch()
                                .map(epoch -> epoch < note.leaderEpoch().orElseThrow()
                                        ? new OffsetAndMetadata(note.offset())
                                        : note)
                                .orElse(new OffsetAndMetadata(0)));
            }
        }
        if (!unasked.isEmpty()) {
            ListOffsetsResult asked = admin.listOffsets(unasked, new ListOffsetsOptions().timeoutMs(CHECK_MILLIS));
            unasked.keySet().forEach(partition -> ends.put(partition, asked.partitionResult(partition)));
        }
        return notes;
    }

    /** For when a cut has been told, so that the next run does not tell it again. */
    void forget(TopicPartition partition) {
        unwritten.put(partition, "");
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
