package dev.hopmail.client;

import dev.hopmail.api.NeedsLevel;

/**
 * How far an agent has got in one source.
 *
 * @param position the last in its latest epoch, or -1 if it has been forgotten
 * @param reused whether that source has sent a new record under an old position
 * @param epoch the latest, such as {@code boot a3} or {@code epoch 7}. It is empty if the source names none
 * @param missed how many positions its {@linkplain Source#counting counter} has jumped, in all
 * @param lastGap the latest of those jumps in words, or empty
 */
public record SourcePosition(
        String source,
        long position,
        boolean reused,
        @NeedsLevel(8) String epoch,
        @NeedsLevel(8) long missed,
        @NeedsLevel(8) String lastGap) {
    public SourcePosition(String source, long position, boolean reused) {
        this(source, position, reused, "", 0, "");
    }
}
