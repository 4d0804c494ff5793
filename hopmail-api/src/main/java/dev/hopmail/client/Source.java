package dev.hopmail.client;

import dev.hopmail.api.NeedsLevel;
import dev.hopmail.api.Payload;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/**
 * Sends records under their own positions, such as a log's offsets. Each takes effect once and in order, however many
 * programs replay it, if each program starts at or before the oldest record that is not {@linkplain #settles settled}.
 *
 * <p>First declare how the positions go on, with {@link #neverRestarts}, {@link #boot} or {@link #epoch}. Otherwise each record
 * is refused as {@link Problem#CONFLICT}, and stays unsettled.
 */
public interface Source {
    /**
     * Sends a record. Unless it is acknowledged, the future fails with a {@link SendException}, which has the receipt. If
     * that does not settle it, later records for that agent are refused as {@link Problem#OUT_OF_ORDER} until it has been sent
     * again. A connector's future fails only if the record is not settled, since its host keeps the dead letters.
     */
    CompletableFuture<Receipt> send(SourceRecord record);

    default CompletableFuture<Receipt> send(String agent, long position, Object message) {
        return send(new SourceRecord(agent, position, null, Payload.of(message), null));
    }

    default CompletableFuture<Receipt> send(String agent, long position, Instant time, Object message) {
        return send(new SourceRecord(agent, position, time, Payload.of(message), null));
    }

    /** The same source, declared to use no position twice, whatever restarts. It works at any level. */
    Source neverRestarts();

    /**
     * The same source, for the records of one boot of a device whose positions start again. It needs level 8.
     *
     * @param id up to 64 characters that no other boot has had. Ids need not rise
     */
    @NeedsLevel(8)
    Source boot(String id);

    /**
     * The same source, for the records that a log got in one epoch. A log that is cut uses offsets again, but in a higher
     * epoch. Once an agent has a record of a higher epoch, it takes no new one of a lower. Below level 8 records go by their
     * offsets alone.
     */
    Source epoch(long number);

    /**
     * The same source, whose positions rise by one from each of an agent's records to the next. Each jump is then reported,
     * in {@link Receipt#missed} and to operators. It needs level 8.
     *
     * @param first the position with which each boot begins
     */
    @NeedsLevel(8)
    Source counting(long first);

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
