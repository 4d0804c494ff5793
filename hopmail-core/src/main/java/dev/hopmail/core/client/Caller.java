package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.util.function.Supplier;

/**
 * The one for whom a gateway gives an order. Its request names no count of orders, and may be read long after it has
 * given up and gone elsewhere. If it still waits once the count is known, none of its later orders is in that count.
 */
@FunctionalInterface
public interface Caller {
    /** Bound by a gateway on the thread that serves a request. The supplier is called there, for each order. */
    ScopedValue<Supplier<Caller>> CURRENT = ScopedValue.newInstance();

    /** Asked on the client's thread, so it must not block. */
    boolean stillWaits();

    static Caller current() {
        return CURRENT.isBound() ? CURRENT.get().get() : () -> true;
    }

    static HopmailException gone() {
        return new HopmailException(
                Problem.TIMEOUT,
                "the request was dropped, since its caller had hung up or pipelined over 1 MiB behind it, or this server had been frozen; send it again");
    }
}
