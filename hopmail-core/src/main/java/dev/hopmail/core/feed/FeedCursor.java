package dev.hopmail.core.feed;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.node.Invariant;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A reader's position at each home that it reads, as text that is safe in a URL. */
public final class FeedCursor {
    /**
     * Eras are written once, since a large cluster has hundreds of homes and all have the same.
     *
     * @param agent the hash of the only agent that is read, or of the empty name
     * @param marks for each home, its position and then each of its forks
     */
    public record Packed(Feed feed, int agent, List<Long> eras, List<List<Mark>> marks) {}

    /** An offset, and the running checksum there. */
    public record Mark(long offset, int check) {}

    private static final Codec<Packed> CODEC = Codec.of(Packed.class);

    private FeedCursor() {}

    public static String encode(Feed feed, String agent, List<FeedPosition> positions) {
        List<Long> eras = eras(positions.getFirst());
        Invariant.check(positions.stream().allMatch(position -> eras(position).equals(eras)), "a cursor is of one era");
        Packed packed = new Packed(
                feed,
                agent.hashCode(),
                eras,
                positions.stream().map(FeedCursor::pack).toList());
        return Base64.getUrlEncoder().withoutPadding().encodeToString(CODEC.encode(packed));
    }

    private static List<Long> eras(FeedPosition position) {
        return position.forks().stream().map(FeedPosition.Fork::era).toList();
    }

    private static List<Mark> pack(FeedPosition position) {
        return Stream.concat(
                        Stream.of(new Mark(position.offset(), position.check())),
                        position.forks().stream().map(fork -> new Mark(fork.offset(), fork.check())))
                .toList();
    }

    /** Refuses it unless it came from a read of that feed, for that agent or for all alike */
    public static List<FeedPosition> decode(Feed feed, String agent, String cursor) {
        Packed packed;
        try {
            packed = CODEC.decode(Base64.getUrlDecoder().decode(cursor));
        } catch (IllegalArgumentException | MalformedException e) {
            throw new IllegalArgumentException("the cursor is not start, end, or one that a page gave", e);
        }
        if (packed.feed() != feed || packed.agent() != agent.hashCode()) {
            throw new IllegalArgumentException(
                    "the cursor is from a read of another feed, or with another agent as its filter");
        }
        return packed.marks().stream()
                .map(marks -> unpack(packed.eras(), marks))
                .toList();
    }

    private static FeedPosition unpack(List<Long> eras, List<Mark> marks) {
        if (marks.size() != eras.size() + 1 || marks.stream().anyMatch(mark -> mark.offset() < 0)) {
            throw new IllegalArgumentException("the cursor is damaged");
        }
        return new FeedPosition(
                marks.getFirst().offset(),
                marks.getFirst().check(),
                IntStream.range(0, eras.size())
                        .mapToObj(i -> new FeedPosition.Fork(
                                eras.get(i),
                                marks.get(i + 1).offset(),
                                marks.get(i + 1).check()))
                        .toList());
    }
}
