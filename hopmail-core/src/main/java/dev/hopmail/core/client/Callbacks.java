package dev.hopmail.core.client;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Collectors;

/** A future that is complete already runs a callback inside the call that attaches it, and swallows what that throws. */
final class Callbacks {
    private static final int MOST_NESTED = 16;
    private static final Set<String> ATTACHING = Arrays.stream(CompletionStage.class.getMethods())
            .map(Method::getName)
            .collect(Collectors.toUnmodifiableSet());

    private Callbacks() {}

    /** Whether the caller is so deep in such callbacks that it may be recursing. It walks the stack, so it is slow. */
    static boolean runsInline() {
        return StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> frame.getClassName().equals(CompletableFuture.class.getName())
                                && ATTACHING.contains(frame.getMethodName()))
                        .skip(MOST_NESTED)
                        .findAny()
                        .isPresent());
    }
}
