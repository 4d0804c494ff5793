package dev.hopmail.runtime.fault;

import java.util.concurrent.CompletableFuture;

/** A process whose links a test can impair: a child, or a client inside the test. */
public interface Impairable {
    /** Completes once the impairment is in force. */
    CompletableFuture<Void> impair(long id, Impairment impairment);

    CompletableFuture<Void> heal(long id);
}
