package dev.hopmail.client;

import dev.hopmail.api.Limits;
import java.time.Duration;
import java.util.stream.Stream;

/** Which records of a feed to read. An empty filter matches anything. */
public record FeedQuery(
        String feed, String topic, String agent, String prefix, String device, int limit, Duration patience) {
    public static final int USUAL_LIMIT = 1_000;
    public static final int MOST_LIMIT = 10_000;

    public FeedQuery {
        if (limit < 1 || limit > MOST_LIMIT) {
            throw new IllegalArgumentException("a page's limit must be from 1 to " + MOST_LIMIT + ", not " + limit);
        }
        Stream.of(topic, agent, prefix, device)
                .filter(text -> !text.isEmpty())
                .forEach(text -> Limits.checkText("a filter's", text));
    }

    /** All of a feed, such as {@code commands}, {@code agents} or {@code emits}. */
    public static FeedQuery of(String feed) {
        return new FeedQuery(feed, "", "", "", "", USUAL_LIMIT, Duration.ZERO);
    }

    /** Only that topic's records. */
    public FeedQuery topic(String wanted) {
        return new FeedQuery(feed, wanted, agent, prefix, device, limit, patience);
    }

    /** Only that agent's. Its cursors serve no query for another agent, or for all. */
    public FeedQuery agent(String wanted) {
        return new FeedQuery(feed, topic, wanted, prefix, device, limit, patience);
    }

    /** Only those of agents whose names begin so. */
    public FeedQuery prefix(String wanted) {
        return new FeedQuery(feed, topic, agent, wanted, device, limit, patience);
    }

    /** Only those of that device's commands. */
    public FeedQuery device(String wanted) {
        return new FeedQuery(feed, topic, agent, prefix, wanted, limit, patience);
    }

    /** At most so many in a page. */
    public FeedQuery limit(int wanted) {
        return new FeedQuery(feed, topic, agent, prefix, device, wanted, patience);
    }

    /** Waits up to that long for a first record, and then gives an empty page. */
    public FeedQuery waiting(Duration wanted) {
        return new FeedQuery(feed, topic, agent, prefix, device, limit, wanted);
    }
}
