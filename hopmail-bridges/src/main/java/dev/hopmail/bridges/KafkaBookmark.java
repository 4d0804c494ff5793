package dev.hopmail.bridges;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A committed offset, with a note of what it means. Its leader epoch is in the note too, since a consumer that found it in
 * its own field would wait for a new topic to reach it.
 *
 * <p>A bridge of 0.5.0 trusts any note that is not of its own form, as an operator's. So more facts are joined to the topic's
 * id, which makes that bridge replay the whole topic. For a source that predates its id that would double every record, so
 * its note has only a zero before the era.
 *
 * @param rewoundTo the earliest time that the partition has been rewound to in this era, or {@link #NEVER}
 * @param reusedFrom from where Kafka is using offsets again, after cutting its log
 * @param reusedBelow up to where
 * @param predatesId whether its source was named before the topic had an id
 */
record KafkaBookmark(
        OffsetAndMetadata place,
        String topicId,
        long era,
        long rewoundTo,
        long reusedFrom,
        long reusedBelow,
        boolean predatesId) {
    static final long NEVER = Long.MAX_VALUE;

    private static final Pattern NOTE = Pattern.compile("hopmail (?<topic>[^\\s,]+)(?:,rewound=(?<rewound>\\d+))?"
            + "(?:,reused=(?<from>\\d+)-(?<reused>\\d+))? (?<predates>0)?(?<era>\\d+)(?: (?<epoch>\\d+))?");

    /** Empty if an operator has set it. */
    static Optional<KafkaBookmark> of(OffsetAndMetadata stored) {
        Matcher note = NOTE.matcher(stored.metadata());
        if (!note.matches()) {
            return Optional.empty();
        }
        return Optional.of(new KafkaBookmark(
                new OffsetAndMetadata(stored.offset(), number(note, "epoch").map(Long::intValue), ""),
                note.group("topic"),
                number(note, "era").orElseThrow(),
                number(note, "rewound").orElse(NEVER),
                number(note, "from").orElse(0L),
                number(note, "reused").orElse(0L),
                note.group("predates") != null));
    }

    private static Optional<Long> number(Matcher note, String group) {
        return Optional.ofNullable(note.group(group)).map(Long::valueOf);
    }

    KafkaBookmark(OffsetAndMetadata place, String topicId, long era, long rewoundTo, boolean predatesId) {
        this(place, topicId, era, rewoundTo, 0, 0, predatesId);
    }

    KafkaBookmark at(OffsetAndMetadata next) {
        return new KafkaBookmark(next, topicId, era, rewoundTo, reusedFrom, reusedBelow, predatesId);
    }

    KafkaBookmark reusing(long from, long below) {
        return below <= from
                ? this
                : new KafkaBookmark(
                        place,
                        topicId,
                        era,
                        rewoundTo,
                        reusedBelow == 0 ? from : Math.min(from, reusedFrom),
                        Math.max(below, reusedBelow),
                        predatesId);
    }

    boolean isReused(long offset) {
        return offset >= reusedFrom && offset < reusedBelow;
    }

    OffsetAndMetadata stored() {
        String facts = (rewoundTo == NEVER ? "" : ",rewound=" + rewoundTo)
                + (reusedBelow <= place.offset() ? "" : ",reused=" + reusedFrom + "-" + reusedBelow);
        return new OffsetAndMetadata(
                place.offset(),
                "hopmail " + topicId + (predatesId ? " 0" : facts + " ") + era
                        + place.leaderEpoch().map(epoch -> " " + epoch).orElse(""));
    }
}
