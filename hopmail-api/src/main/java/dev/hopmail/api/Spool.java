package dev.hopmail.api;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps a device's events on its host's disk, and forwards each once and in order. Safe for any thread. */
public interface Spool {
    /**
     * Completes once the event is numbered and synced, so that the device may forget it. It fails with an {@link
     * java.io.IOException} if the spool is full or cannot be written, and the agent then gets an {@link EventGap}. It fails with an
     * {@link IllegalStateException} if the host stops first, and then the device should keep the event.
     *
     * @param time the device's own, or null for the host's
     */
    CompletableFuture<Void> append(String agent, @Nullable Instant time, Object event);

    /**
     * The same, but an event that equals one of that agent's last 1,024 in time and content is taken for a repeat, and left out.
     * A device repeats events whose acknowledgment it has not had, as when its host crashes.
     */
    CompletableFuture<Void> appendOnce(String agent, Instant time, Object event);

    /** The same spool, whose events create their agents with that type. That needs a grant. */
    Spool creating(String type);
}
