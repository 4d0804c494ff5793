package dev.hopmail.api;

import java.io.Serial;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What a {@link Connector} knows about an attempt that got no verdict from its device. */
public final class AttemptException extends RuntimeException {
    @Serial
    private static final long serialVersionUID = 1;

    /** How far an attempt got, from least to most. The order is part of the disk format. */
    public enum Reach {
        NOT_SENT,
        TURNED_AWAY,
        UNCERTAIN
    }

    private final Reach reach;
    private final Duration retryAfter;

    private AttemptException(String reason, Reach reach, Duration retryAfter) {
        super(reason, null, false, false);
        this.reach = reach;
        this.retryAfter = retryAfter;
    }

    /** Nothing has left this host, and nothing will: no connection could be made, say. */
    public static AttemptException notSent(String reason) {
        return new AttemptException(reason, Reach.NOT_SENT, Duration.ZERO);
    }

    /** It arrived and was not carried out, for a reason that may pass: a stale token, say. */
    public static AttemptException turnedAway(String reason) {
        return new AttemptException(reason, Reach.TURNED_AWAY, Duration.ZERO);
    }

    /** This attempt may have acted, or may yet. */
    public static AttemptException uncertain(String reason) {
        return new AttemptException(reason, Reach.UNCERTAIN, Duration.ZERO);
    }

    /** The same, with the least wait before another attempt. Null asks for none. */
    public AttemptException retryAfter(@Nullable Duration wait) {
        return new AttemptException(String.valueOf(getMessage()), reach, wait == null ? Duration.ZERO : wait);
    }

    public Duration retryAfter() {
        return retryAfter;
    }

    public Reach reach() {
        return reach;
    }
}
