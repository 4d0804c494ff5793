package dev.hopmail.core.feed;

import dev.hopmail.core.codec.Codec;

/** A record as its home keeps it. It stays in that encoding through upgrades, so neither it nor its item may gain a component. */
public record KeptRecord(String agent, long sequence, long micros, FeedItem item) {
    static final Codec<KeptRecord> CODEC = Codec.of(KeptRecord.class);

    /** How an encoded one begins, which is all that a filter needs. */
    public record Head(String agent, long sequence, long micros, Feed feed, String topic, String device) {
        static final Codec<Head> CODEC = Codec.of(Head.class);
    }
}
