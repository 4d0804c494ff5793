package dev.hopmail.client;

import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * What became of a send.
 *
 * @param number its number in the lane, or 0 if it never got one. For a source's record, its position
 * @param problem the cause, unless it is acknowledged
 * @param missed how many positions a {@linkplain Source#counting counter} jumped just before this record, and otherwise 0
 */
public record Receipt(Status status, long number, @Nullable Problem problem, String detail, long missed) {
    public Receipt(Status status, long number, @Nullable Problem problem, String detail) {
        this(status, number, problem, detail, 0);
    }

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

    /**
     * The receipt of a send whose future has failed. With {@code send(...).exceptionally(Receipt::of)}, a program that sorts
     * many outcomes gets each as a value. Any failure but a {@link SendException} is passed on.
     */
    public static Receipt of(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof SendException failed) {
            return failed.receipt();
        }
        throw new CompletionException(cause);
    }

    public boolean acknowledged() {
        return status == Status.SAVED || status == Status.DUPLICATE;
    }
}
