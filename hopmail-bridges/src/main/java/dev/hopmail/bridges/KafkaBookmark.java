package dev.hopmail.bridges;

import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A committed offset, with a note of what it means. Its leader epoch is in the note too, since a consumer that found it in
 * its own field would wait for a new topic to reach it.
 *
 * <p>A bridge of 0.6.0 trusts any note that is not of its own form, as an operator's. So a note has that form, but ends with
 * a number too large for that bridge, which stops it.
 *
 * @param owner as {@link Owner#id} gives it, or empty in a note of 0.6.0
 * @param rewoundTo the earliest time that the partition has been rewound to in this era, or {@link #NEVER}
 * @param reach how far a bridge has read, which is far past the offset while one record waits, or {@link #NO_REACH}
 * @param predatesId whether its source was named before the topic had an id
 * @param letters as {@link KafkaLetters} has them, or empty
 */
record KafkaBookmark(
        OffsetAndMetadata place,
        String owner,
        String topicId,
        long era,
        long rewoundTo,
        OffsetAndMetadata reach,
        boolean predatesId,
        String letters) {
    static final long NEVER = Long.MAX_VALUE;
    static final OffsetAndMetadata NO_REACH = new OffsetAndMetadata(0);

    private static final String END = " " + "9".repeat(20);
    private static final Pattern NOTE = Pattern.compile("hopmail (?<topic>[^\\s,;]+);owner=(?<owner>[^\\s,;]+)"
            + ";era=(?<era>\\d{1,18})(?:;epoch=(?<epoch>\\d{1,9}))?(?:;rewound=(?<rewound>\\d{1,18}))?"
            + "(?:;read=(?<read>\\d{1,18})@(?<readEpoch>\\d{1,9}))?(?<predates>;predates-id)?"
            + "(?:;letters=(?<letters>" + KafkaLetters.FORM + "))?" + END);
    private static final Pattern NOTE_OF_0_6_0 =
            Pattern.compile("hopmail (?<topic>[^\\s,]+)(?:,rewound=(?<rewound>\\d{1,18}))?(?:,reused=\\d+-\\d+)?"
                    + " (?<predates>0)?(?<era>\\d{1,18})(?: (?<epoch>\\d{1,9}))?");

    /** Empty if an operator or another consumer has set it. */
    static Optional<KafkaBookmark> of(OffsetAndMetadata stored) {
        Matcher note = NOTE.matcher(stored.metadata());
        boolean owned = note.matches();
        if (!owned && !note.usePattern(NOTE_OF_0_6_0).matches()) {
            return Optional.empty();
        }
        return Optional.of(new KafkaBookmark(
                new OffsetAndMetadata(stored.offset(), number(note, "epoch").map(Long::intValue), ""),
                owned ? note.group("owner") : "",
                note.group("topic"),
                number(note, "era").orElseThrow(),
                number(note, "rewound").orElse(NEVER),
                owned && note.group("read") != null ? reachOf(note.group("read"), note.group("readEpoch")) : NO_REACH,
                note.group("predates") != null,
                owned ? Objects.toString(note.group("letters"), "") : ""));
    }

    static OffsetAndMetadata reachOf(String offset, String epoch) {
        return new OffsetAndMetadata(Long.parseLong(offset), Optional.of(Integer.valueOf(epoch)), "");
    }

    private static Optional<Long> number(Matcher note, String group) {
        return Optional.ofNullable(note.group(group)).map(Long::valueOf);
    }

    KafkaBookmark at(OffsetAndMetadata next) {
        return new KafkaBookmark(next, owner, topicId, era, rewoundTo, reach, predatesId, letters);
    }

    KafkaBookmark reaching(OffsetAndMetadata furthest) {
        return new KafkaBookmark(place, owner, topicId, era, rewoundTo, furthest, predatesId, letters);
    }

    KafkaBookmark withLetters(String stamps) {
        return new KafkaBookmark(place, owner, topicId, era, rewoundTo, reach, predatesId, stamps);
    }

    /** A run that reads again what an earlier one has read keeps that one's reach. */
    KafkaBookmark havingRead(OffsetAndMetadata next) {
        return next.leaderEpoch().isPresent() && next.offset() > reach.offset() ? reaching(next) : this;
    }

    OffsetAndMetadata stored() {
        String read = reach.leaderEpoch()
                .filter(_ -> reach.offset() > place.offset())
                .map(epoch -> ";read=" + reach.offset() + "@" + epoch)
                .orElse("");
        return new OffsetAndMetadata(
                place.offset(),
                "hopmail " + topicId + ";owner=" + owner + ";era=" + era
                        + place.leaderEpoch().map(epoch -> ";epoch=" + epoch).orElse("")
                        + (rewoundTo == NEVER ? "" : ";rewound=" + rewoundTo) + read
                        + (predatesId ? ";predates-id" : "") + (letters.isEmpty() ? "" : ";letters=" + letters) + END);
    }
}
