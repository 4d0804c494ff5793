package dev.hopmail.client;

import dev.hopmail.api.Payload;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/**
 * Sends records under their own positions, such as a log's offsets. Each takes effect once and in order, however many
 * programs replay it, if each program starts at or before the oldest record that is not {@linkplain #settles settled}.
 */
public interface Source {
    /**
     * Sends a record. The future never fails. If its receipt does not settle it, later records for that agent are refused
     * as {@link Problem#OUT_OF_ORDER} until it has been sent again.
     */
    CompletableFuture<Receipt> send(SourceRecord record);

    default CompletableFuture<Receipt> send(String agent, long position, Object message) {
        return send(new SourceRecord(agent, position, null, Payload.of(message), null));
    }

    default CompletableFuture<Receipt> send(String agent, long position, Instant time, Object message) {
        return send(new SourceRecord(agent, position, time, Payload.of(message), null));
    }

    /** The same source, whose records create their agents with that type. That needs a grant, or the admin role. */
    Source creating(String type);

    /**
     * The same source, which itself sends records again until they are settled or the cluster is restored. While its
     * client is full, {@code send} waits for room, except in a callback on the client's thread.
     */
    Source retrying(Patience patience);

    /** Lets an agent's later records pass those that were left unsettled, which may then never be saved. The next one tells the agent so. */
    void giveUp(String agent);

    /** Hears of each failed attempt, on the client's thread. */
    interface Patience {
        /** Says whether to try again. If not, the record gets that receipt, and later ones pass it. */
        boolean keepsTrying(SourceRecord record, Receipt failure);
    }

    /** Whether a record with that receipt is done with: it is acknowledged, or is a dead letter that no replay can save. */
    static boolean settles(Receipt receipt) {
        return switch (receipt.problem()) {
            case null -> true;
            case INVALID, RETIRED, NUMBER_REUSED, TOO_OLD -> true;
            default -> false;
        };
    }
}
