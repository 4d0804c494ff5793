package dev.hopmail.core.feed;

import dev.hopmail.client.FeedRecord;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.mail.Causes;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** What a home's leader tells a reader of feeds. */
public sealed interface FeedAnswer extends Answer {
    /** A record that matched, with the running checksum through it. */
    record Found(long offset, int check, byte[] record) {
        public FeedRecord decode(int partition) {
            KeptRecord kept = KeptRecord.CODEC.decode(record);
            FeedItem item = kept.item();
            return new FeedRecord(
                    item.feed().word(),
                    partition,
                    offset,
                    kept.agent(),
                    kept.sequence(),
                    Instant.EPOCH.plus(kept.micros(), ChronoUnit.MICROS),
                    item.topic(),
                    item.device(),
                    item.details(),
                    item.value(),
                    item.cause() == null ? null : Causes.decode(item.cause()));
        }
    }

    /** All that match between two positions. */
    @Tag(150)
    record Records(FeedPosition from, List<Found> found, FeedPosition next, boolean more) implements FeedAnswer {}

    /** The reader's position has been trimmed, or else is of a history that has been taken back. */
    @Tag(151)
    record Broken(boolean wentBack, FeedPosition resume) implements FeedAnswer {}

    record Size(FeedPart.Head head, long records, long bytes) {}

    /** One for each feed, in their order. */
    @Tag(152)
    record Sizes(List<Size> feeds) implements FeedAnswer {}
}
