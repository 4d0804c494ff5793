package dev.hopmail.core.failover;

import java.util.function.BooleanSupplier;

/** How a command passes time on its caller's thread. */
public interface Waiter {
    /** A monotonic clock. */
    long nanos();

    /** Blocks until the condition holds, or for that long. */
    void await(BooleanSupplier condition, long mostNanos);
}
