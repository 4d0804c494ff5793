package dev.hopmail.core.call;

import java.util.List;

/**
 * The mail that waits in one depot's mailboxes and outboxes.
 *
 * @param bytes with what it takes to keep each message
 * @param ageSeconds since the oldest was sent
 * @param bytesPerSecond how fast it has grown lately, and negative while it drains
 * @param secondsLeft at this rate, until a server's quota makes its producers wait. It is {@link #NEVER} unless it grows
 * @param largest the agents that have most of it
 */
public record BacklogStatus(
        int depot,
        long messages,
        long bytes,
        long ageSeconds,
        long bytesPerSecond,
        long secondsLeft,
        List<Holder> largest) {
    public static final long NEVER = -1;

    private static final long LASTING_SECONDS = 10;

    /** One agent's part of it. */
    public record Holder(String agent, String host, long messages, long bytes, long ageSeconds) {}

    public static BacklogStatus none(int depot) {
        return new BacklogStatus(depot, 0, 0, 0, 0, NEVER, List.of());
    }

    /** Whether it is more than mail on its way. */
    public boolean lasts() {
        return ageSeconds >= LASTING_SECONDS;
    }
}
