package dev.hopmail.core.feed;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import java.util.Base64;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** A reader's position at each home that it reads, as text that is safe in a URL. */
public final class FeedCursor {
    /**
     * A whole cursor.
     *
     * @param agent the hash of the only agent that is read, or of the empty name
     * @param eras each is written once, since a large cluster has hundreds of homes
     */
    public record Packed(Feed feed, int agent, List<Long> eras, List<FeedPosition> positions) {}

    /** The heap that decoding may take for each character. */
    public static final int HEAP_PER_CHAR = 32;

    /** Enough for 200 homes and 150 restores. */
    public static final int MOST_CHARS = 512 << 10;

    private static final Codec<Packed> CODEC = Codec.of(Packed.class);

    private FeedCursor() {}

    public static String encode(Feed feed, String agent, List<FeedPosition> positions) {
        List<Long> eras = positions.stream()
                .flatMap(position -> position.forks().stream())
                .map(FeedPosition.Fork::era)
                .distinct()
                .toList();
        Packed packed = new Packed(feed, agent.hashCode(), eras, withEras(positions, eras::indexOf));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(CODEC.encode(packed));
    }

    /** Refuses it unless it came from a read of that feed, for that agent or for all alike */
    public static List<FeedPosition> decode(Feed feed, String agent, String cursor) {
        if (cursor.length() > MOST_CHARS) {
            throw new IllegalArgumentException("a cursor has at most " + MOST_CHARS + " characters");
        }
        Packed packed;
        List<FeedPosition> positions;
        try {
            packed = CODEC.decode(Base64.getUrlDecoder().decode(cursor));
            positions = withEras(packed.positions(), index -> packed.eras().get((int) index));
        } catch (IllegalArgumentException | IndexOutOfBoundsException | MalformedException e) {
            throw new IllegalArgumentException("the cursor is not start, end, or one that a page gave", e);
        }
        if (packed.feed() != feed || packed.agent() != agent.hashCode()) {
            throw new IllegalArgumentException(
                    "the cursor is from a read of another feed, or with another agent as its filter");
        }
        return positions;
    }

    private static List<FeedPosition> withEras(List<FeedPosition> positions, LongUnaryOperator era) {
        return positions.stream()
                .map(position -> new FeedPosition(
                        position.offset(),
                        position.check(),
                        position.forks().stream()
                                .map(fork ->
                                        new FeedPosition.Fork(era.applyAsLong(fork.era()), fork.offset(), fork.check()))
                                .toList()))
                .toList();
    }
}
