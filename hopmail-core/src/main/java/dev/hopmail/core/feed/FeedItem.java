package dev.hopmail.core.feed;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a record says. See {@link dev.hopmail.client.FeedRecord}. */
public record FeedItem(
        Feed feed,
        String topic,
        String device,
        Map<String, String> details,
        @Nullable Payload value,
        @Nullable String cause) {
    private static final Codec<FeedItem> CODEC = Codec.of(FeedItem.class);

    public FeedItem {
        // Sorted, so that every member encodes it to the same bytes.
        details = new TreeMap<>(details);
        details.values().removeIf(String::isEmpty);
    }

    /** As a letter carries it home. */
    public Payload toPayload() {
        return new Payload("", CODEC.encode(this));
    }

    public static FeedItem of(Payload letter) {
        return CODEC.decode(letter.bytes());
    }
}
