package dev.hopmail.client;

import dev.hopmail.api.Payload;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Sends pipelined mail under one name. Messages to one agent are applied in the order of the calls. */
public interface Sender {
    /**
     * Sends a message, and completes once it is saved. Otherwise it fails with a {@link SendException}, which says whether
     * the message was refused for good or may be saved.
     */
    CompletableFuture<Receipt> send(String agent, Object message);

    /**
     * Sends a message and waits for its turn to commit. Empty if the turn gave no reply. A message that may be saved fails
     * with {@code TIMEOUT}, and one that is saved also with {@code CONFLICT}, {@code REJECTED}, {@code SKIPPED} or
     * {@code TOO_OLD}. Any other problem is a refusal.
     */
    CompletableFuture<Optional<Payload>> ask(String agent, Object message);

    /**
     * Closes this sender's lanes, once their mail has its receipts. A later send keeps its order, and its lane open. A lane that
     * only this sender has used, with nothing in doubt, is forgotten, and starts from 1 again.
     */
    CompletableFuture<Void> close();
}
