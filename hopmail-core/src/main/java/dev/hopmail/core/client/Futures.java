package dev.hopmail.core.client;

import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.SendException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Ways to join calls. */
final class Futures {
    /** Reads pass no window, so a storm's worth of them at once would crowd out mail. */
    private static final int AT_ONCE = 512;

    private Futures() {}

    /** Makes a call for each, a bounded number at a time. */
    static <T> CompletableFuture<Void> forEach(List<T> all, Function<T, CompletableFuture<Void>> call) {
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        for (List<T> some : all.stream().gather(Gatherers.windowFixed(AT_ONCE)).toList()) {
            done = done.thenCompose(
                    _ -> CompletableFuture.allOf(some.stream().map(call).toArray(CompletableFuture<?>[]::new)));
        }
        return done;
    }

    /** Only a message that is saved completes its future normally. */
    static void settle(CompletableFuture<Receipt> sent, Receipt receipt) {
        if (receipt.acknowledged()) {
            sent.complete(receipt);
        } else {
            sent.completeExceptionally(new SendException(receipt));
        }
    }

    /** Whether the call fails with that problem. Any other failure is passed on. */
    static CompletableFuture<Boolean> failsWith(CompletableFuture<?> call, Problem problem) {
        return call.handle((_, thrown) -> {
            if (thrown != null && Calls.cause(thrown).problem() != problem) {
                throw Calls.cause(thrown);
            }
            return thrown != null;
        });
    }
}
