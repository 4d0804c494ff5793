package dev.hopmail.bridges;

import java.util.HashMap;
import java.util.Map;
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

/** Finds out, without waiting, for which partitions Kafka can now say whether it still has all that bridges have read. */
final class KafkaReach {
    private static final int CHECK_MILLIS = 10_000;
    private static final Pattern NOTE_OF_0_6_0 = Pattern.compile("(\\d{1,18}) (\\d{1,9})");

    private final Admin admin;
    private final Map<TopicPartition, KafkaFuture<ListOffsetsResultInfo>> ends = new HashMap<>();

    KafkaReach(Admin admin) {
        this.admin = admin;
    }

    /** Release 0.6.0 kept the reach in its own folder. */
    static OffsetAndMetadata of(KafkaBookmark mark, Notebook notebook, String group, TopicPartition partition) {
        if (!mark.owner().isEmpty()) {
            return mark.reach();
        }
        Matcher note = NOTE_OF_0_6_0.matcher(
                notebook.get("kafka " + group + " " + mark.topicId() + " " + partition.partition()));
        return note.matches() ? KafkaBookmark.reachOf(note.group(1), note.group(2)) : KafkaBookmark.NO_REACH;
    }

    /**
     * Those of the reaches whose partitions can be started now. A consumer would wait for one that is down, and for ever for
     * an epoch that Kafka has lost, so such a reach comes back with none.
     */
    Map<TopicPartition, OffsetAndMetadata> ofReady(Map<TopicPartition, OffsetAndMetadata> reaches)
            throws InterruptedException {
        Map<TopicPartition, OffsetAndMetadata> ready = new HashMap<>();
        Map<TopicPartition, OffsetSpec> unasked = new HashMap<>();
        ends.keySet().retainAll(reaches.keySet());
        for (var entry : reaches.entrySet()) {
            TopicPartition partition = entry.getKey();
            OffsetAndMetadata reach = entry.getValue();
            KafkaFuture<ListOffsetsResultInfo> end = ends.get(partition);
            if (reach.offset() == 0) {
                ready.put(partition, reach);
            } else if (end == null || end.isCompletedExceptionally()) {
                unasked.put(partition, OffsetSpec.latest());
            } else if (end.isDone()) {
                ends.remove(partition);
                ready.put(
                        partition,
                        KafkaTopics.await(end)
                                .leaderEpoch()
                                .map(epoch -> epoch < reach.leaderEpoch().orElseThrow()
                                        ? new OffsetAndMetadata(reach.offset())
                                        : reach)
                                .orElse(KafkaBookmark.NO_REACH));
            }
        }
        if (!unasked.isEmpty()) {
            ListOffsetsResult asked = admin.listOffsets(unasked, new ListOffsetsOptions().timeoutMs(CHECK_MILLIS));
            unasked.keySet().forEach(partition -> ends.put(partition, asked.partitionResult(partition)));
        }
        return ready;
    }
}
