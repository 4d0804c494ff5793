package dev.hopmail.core.client;

import dev.hopmail.api.Payload;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.node.BytePool;
import dev.hopmail.core.node.Link;
import java.util.function.LongSupplier;

/**
 * How a client shares out its {@link BytePool}: among the messages that have not ended, and an eighth as much for their
 * copies in links. Neither may fill its application's heap.
 */
final class ClientPool {
    // A message's futures, its call and, if it is its agent's only one, its lane.
    private static final int OVERHEAD_BYTES = 1_280;
    /** A link may hold so much without a lease, so that no other can keep small calls from it. */
    private static final int FREE_BYTES = 64 << 10;

    private volatile long mostWaitingBytes = Long.MAX_VALUE / 2;
    private final BytePool pool = new BytePool(() -> mostWaitingBytes + mostCopiedBytes());
    private final BytePool.Account waiting = pool.account("messages");
    // Links do not say when they drain, so this is an upper bound, which is measured again when it is in the way.
    private final BytePool.Account copies = pool.account("copies");

    void limitWaiting(long bytes) {
        mostWaitingBytes = bytes;
    }

    private long mostCopiedBytes() {
        return mostWaitingBytes / 8;
    }

    /** Counts the message, unless there is no room for it. From any thread. */
    boolean admit(Payload message) {
        return waiting.tryTake((long) OVERHEAD_BYTES + message.bytes().length, mostWaitingBytes);
    }

    void release(Payload message) {
        waiting.add((long) -OVERHEAD_BYTES - message.bytes().length);
    }

    HopmailException refusal() {
        return new HopmailException(
                Problem.OVERLOADED,
                "the messages that wait in this client have reached " + mostWaitingBytes + " bytes");
    }

    /** Whether a message of that size may be copied into that link now. Links that are behind get only half of the room. */
    boolean mayCopy(Link link, long bytes, LongSupplier inAllLinks) {
        if (bytes == 0 || copies.held() + bytes <= mostCopiedBytes() / 2) {
            return true;
        }
        long backlog = link.backlogBytes();
        if (backlog + bytes <= FREE_BYTES) {
            return true;
        }
        long held = inAllLinks.getAsLong();
        setCopies(held);
        return held == 0 || held + bytes <= mostCopiedBytes() / (backlog > FREE_BYTES ? 2 : 1);
    }

    /** What a link with that backlog counts for. */
    static long leased(long backlogBytes) {
        return backlogBytes <= FREE_BYTES ? 0 : backlogBytes;
    }

    void copied(long bytes) {
        setCopies(copies.held() + bytes);
    }

    /** The one copy that always goes must not make the client refuse messages. */
    private void setCopies(long bytes) {
        copies.add(Math.min(bytes, mostCopiedBytes()) - copies.held());
    }
}
