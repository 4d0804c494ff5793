package dev.hopmail.client;

import org.jspecify.annotations.Nullable;

/**
 * What became of a send.
 *
 * @param number its number in the lane, or 0 if it never got one. For a source's record, its position
 * @param problem the cause, unless it is acknowledged
 */
public record Receipt(Status status, long number, @Nullable Problem problem, String detail) {
    public enum Status {
        /** It takes effect exactly once. */
        SAVED,
        /** An earlier attempt saved it. It takes effect exactly once. */
        DUPLICATE,
        /**
         * Not saved. From a {@link Sender} that is final. From {@link Client#post} or a {@link Source} it covers this attempt only, so
         * retry under the same number.
         */
        REFUSED,
        /** It may or may not be saved. Only a retry under the same number, or reopening the lane, tells. */
        UNKNOWN
    }

    public boolean acknowledged() {
        return status == Status.SAVED || status == Status.DUPLICATE;
    }
}
