package dev.hopmail.bridges;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Decides where a newly assigned partition is read from, and tells of each gap before that. */
final class KafkaStart {
    private final Bridge bridge;
    private final Consumer<?, ?> consumer;
    private final TopicPartition partition;
    private final String topicId;
    private final long rewindTo;
    private final String owner;
    /** Up to where the log has been checked for a cut. */
    private long checkedBelow;

    KafkaStart(
            Bridge bridge,
            Consumer<?, ?> consumer,
            TopicPartition partition,
            String topicId,
            String owner,
            @Nullable Instant rewindTo) {
        this.bridge = bridge;
        this.consumer = consumer;
        this.partition = partition;
        this.topicId = topicId;
        this.owner = owner;
        this.rewindTo = rewindTo == null ? KafkaBookmark.NEVER : Math.max(0, rewindTo.toEpochMilli());
    }

    static long oldest(Consumer<?, ?> consumer, TopicPartition partition) {
        return Objects.requireNonNull(
                consumer.beginningOffsets(List.of(partition)).get(partition));
    }

    KafkaBookmark from(@Nullable OffsetAndMetadata stored) {
        if (stored == null) {
            return at(fromOldest("and the group has no offset, so they may never have been read"), false);
        }
        Optional<KafkaBookmark> noted = KafkaBookmark.of(stored);
        // An operator's offset and another consumer's look the same.
        if (noted.isEmpty() && rewindTo == KafkaBookmark.NEVER && stored.offset() > 0) {
            gap("no bridge committed the group's offset " + stored.offset()
                    + ", so records before it may never have been delivered");
        }
        KafkaBookmark mark =
                noted.orElseGet(() -> bookmark(new OffsetAndMetadata(stored.offset()), KafkaBookmark.NEVER, false));
        // An upgrade of Kafka has given the topic its id.
        boolean gainedId = mark.topicId().equals(Uuid.ZERO_UUID.toString());
        boolean predatesId = gainedId || mark.predatesId();
        if (!gainedId && !mark.topicId().equals(topicId)) {
            gap("the group's offset is from another topic of this name, so the bridge reads this one from its start");
            return at(oldest(consumer, partition), false);
        }
        boolean restored = mark.era() != bridge.era();
        if (rewindTo < (restored ? KafkaBookmark.NEVER : mark.rewoundTo())) {
            long kept = keptUpTo(mark.place());
            if (kept < mark.place().offset()) {
                gap("Kafka has cut its log back from offset " + mark.place().offset() + " to " + kept
                        + ", and the restored cluster may lack those records");
            }
            checkedBelow = kept;
            return at(Math.min(kept, rewound()), predatesId)
                    .reaching(kept < mark.place().offset() ? KafkaBookmark.NO_REACH : mark.place());
        } else if (restored) {
            throw new HopmailException(
                    Problem.WENT_BACK,
                    "the offset of " + partition
                            + " is from another era of the cluster, which may lack the records before it");
        } else if (rewindTo != KafkaBookmark.NEVER) {
            bridge.warnings.add(
                    "rewind",
                    partition
                            + " has been read again from that time since the last restore, so it goes on from its offset");
        }
        return bookmark(mark.place(), mark.rewoundTo(), predatesId);
    }

    /** How much of the log before that place Kafka has not cut off. It would say so only to a bridge that read on from there. */
    private long keptUpTo(OffsetAndMetadata place) {
        long end =
                Objects.requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
        return Math.min(end, validated(place));
    }

    /**
     * Tells of a cut among the records that an earlier run read past that start.
     *
     * @param furthest where it had got to, with no leader epoch if Kafka has lost that one
     */
    KafkaBookmark checkedUpTo(KafkaBookmark start, OffsetAndMetadata furthest) {
        long from = Math.max(checkedBelow, start.place().offset());
        if (furthest.offset() <= from) {
            return start;
        }
        long kept = furthest.leaderEpoch().isPresent() ? keptUpTo(furthest) : from;
        if (kept >= furthest.offset()) {
            return start.reaching(furthest);
        }
        gap("Kafka has cut its log back from offset " + furthest.offset() + ", perhaps as far as " + kept
                + ", and some of those records may not have been delivered");
        return start;
    }

    private long validated(OffsetAndMetadata place) {
        consumer.seek(partition, place);
        while (true) {
            try {
                return consumer.position(partition);
            } catch (LogTruncationException e) {
                // Another partition's cut is raised again when that one is read.
                if (e.partitions().contains(partition)) {
                    OffsetAndMetadata fork = e.divergentOffsets().get(partition);
                    return fork == null ? 0 : fork.offset();
                }
            }
        }
    }

    /** Kafka finds no record that lacks a timestamp, and too early is safe. */
    private long rewound() {
        OffsetAndTimestamp found = rewindTo == 0
                ? null
                : consumer.offsetsForTimes(Map.of(partition, rewindTo)).get(partition);
        // Timestamps need not rise, so those that are left say nothing of the deleted ones.
        long oldest = fromOldest("which the restored cluster may lack"
                + (rewindTo == 0 ? "" : " unless all had been delivered by " + Instant.ofEpochMilli(rewindTo)));
        return found == null ? oldest : Math.max(oldest, found.offset());
    }

    private long fromOldest(String risk) {
        long oldest = oldest(consumer, partition);
        if (oldest > 0) {
            gap("Kafka no longer has the records before offset " + oldest + ", " + risk);
        }
        return oldest;
    }

    private KafkaBookmark at(long offset, boolean predatesId) {
        return bookmark(new OffsetAndMetadata(offset), rewindTo, predatesId);
    }

    private KafkaBookmark bookmark(OffsetAndMetadata place, long rewoundTo, boolean predatesId) {
        return new KafkaBookmark(
                place, owner, topicId, bridge.era(), rewoundTo, KafkaBookmark.NO_REACH, predatesId, "");
    }

    private void gap(String detail) {
        bridge.deadLetters.gap(partition.toString(), detail);
    }
}
