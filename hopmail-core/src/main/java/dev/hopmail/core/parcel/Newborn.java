package dev.hopmail.core.parcel;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/** An agent that its home has just named, with its first message if a client gave one. */
@Tag(1)
public record Newborn(
        String name,
        String type,
        String host,
        String creator,
        @Nullable Payload first) implements Cargo {
    @Override
    public long weight() {
        return 256L + (first == null ? 0 : first.bytes().length);
    }
}
