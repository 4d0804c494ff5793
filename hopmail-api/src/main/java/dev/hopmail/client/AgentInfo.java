package dev.hopmail.client;

import dev.hopmail.api.Arrival;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An agent as its depot sees it.
 *
 * @param problem why it is paused or held up, or empty
 * @param orders how many of operators' orders it has obeyed or refused
 * @param trail its latest hops, oldest first
 * @param waiting the head of its mailbox; empty in listings, as are {@code trail} and {@code effects}
 */
public record AgentInfo(
        String name,
        String type,
        Location location,
        Phase phase,
        String problem,
        long turns,
        int mailbox,
        int outbox,
        int lanes,
        int timers,
        int unfinishedEffects,
        long stateBytes,
        List<Hop> trail,
        List<Waiting> waiting,
        List<PendingEffect> effects,
        long orders) {
    /** The order is part of the wire format. */
    public enum Phase {
        RUNNING,
        /** It has asked for a hop that has to wait. */
        HOPPING,
        /** No live host has it yet. */
        UNSEATED,
        PAUSED,
        RETIRING,
        /** It asked to stay on its host, which is down or draining. */
        PARKED
    }

    /** One arrival. */
    public record Hop(long micros, String host, long incarnation, Arrival.Cause cause) {}

    /** One mailbox entry. */
    public record Waiting(String sender, String kind, int bytes, long sentMicros) {}

    /**
     * One unfinished effect.
     *
     * @param host the one that it is bound to, or empty if its connector is shared
     * @param lastError why its latest attempt failed or its outcome is unknown, or empty
     */
    public record PendingEffect(
            String id,
            String connector,
            String device,
            boolean unknown,
            String host,
            @Nullable Instant deadline,
            int attempts,
            String lastError) {}
}
