package dev.hopmail.client;

import java.util.List;

/**
 * Some records of a feed, each agent's in order.
 *
 * @param cursor where the next read begins, even if there are no records. Store it together with whatever they changed
 * @param more whether the feed already goes on past it
 */
public record FeedPage(List<FeedRecord> records, String cursor, boolean more) {
    /** The cursor before the oldest record that is kept. */
    public static final String START = "start";

    /** The cursor after the newest record. */
    public static final String END = "end";
}
