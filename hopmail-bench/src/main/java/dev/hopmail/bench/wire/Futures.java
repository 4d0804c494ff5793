package dev.hopmail.bench.wire;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Waiting for futures, with errors that say what was being waited for. */
public final class Futures {
    private Futures() {}

    /** The message of the exception that began a failure. */
    public static String cause(Throwable failure) {
        if ((failure instanceof CompletionException || failure instanceof ExecutionException)
                && failure.getCause() != null) {
            return cause(failure.getCause());
        }
        if (failure instanceof TimeoutException) {
            return "no answer came in time";
        }
        String message = failure.getMessage();
        return message == null || message.isEmpty() ? failure.toString() : message;
    }

    public static <T> T await(String what, Duration limit, CompletableFuture<T> future) throws InterruptedException {
        try {
            return future.get(limit.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            throw new IllegalStateException(what + " took over " + limit.toSeconds() + " s", e);
        } catch (ExecutionException e) {
            throw new IllegalStateException(what + " failed: " + cause(e), e);
        }
    }

    /** All the results in order, or the first failure as soon as it happens. */
    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        CompletableFuture<List<T>> all = CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
        futures.forEach(future -> handle(future, (_, failure) -> {
            if (failure != null) {
                all.completeExceptionally(failure);
            }
        }));
        return all;
    }

    /** Acts on a future's result or failure, where nobody waits for the action. */
    public static <T> void handle(CompletableFuture<T> future, BiConsumer<T, @Nullable Throwable> action) {
        var _ = future.whenComplete(action);
    }
}
