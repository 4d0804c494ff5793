package dev.hopmail.api;

import java.util.concurrent.CompletableFuture;

/** Performs committed effects, on a host. */
public interface Connector {
    /**
     * Whether the device durably ties each id to its action. If so, a command is retried until it is answered.
     * Otherwise it is handed over at most once, and the connector must not retry it either.
     */
    boolean storesIds();

    /**
     * Starts one attempt, without blocking. The future must complete: exceptionally if no answer came in time.
     */
    CompletableFuture<Result> perform(Command command);

    /**
     * One released effect. A device that stores ids checks {@code id} first, and then rejects an {@code incarnation}
     * below one that it has seen for this {@code agent}.
     */
    record Command(String id, String agent, long incarnation, String device, Payload payload) {}

    /** The device's answer. */
    record Result(boolean confirmed, String detail) {}
}
