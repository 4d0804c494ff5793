package dev.hopmail.core.log;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.node.BytePool;
import java.util.Iterator;

/** What a replicated log drives. Every call is on the member's thread. */
public interface StateMachine {
    /** Applies a committed entry. Its bytes must not be changed, and are valid only during the call. */
    void apply(Slice entry);

    /**
     * The state as it is now, in chunks. The log pulls them at its own pace while it goes on applying entries, and may
     * abandon the iterator. A new call abandons the last.
     *
     * @param stepBytes about how much one pull may encode, since the member does nothing else meanwhile
     */
    Iterator<byte[]> snapshot(int stepBytes);

    /** Forgets all state, before a snapshot is restored. */
    void clear();

    /** Takes a snapshot's chunks, in order. */
    void restore(byte[] chunk);

    /**
     * True once this member leads and has applied everything from earlier terms. False as soon as it stops leading;
     * what it proposed and has not applied may then commit or not.
     */
    void leadershipChanged(boolean leading);

    /**
     * Its leader is to leave the group, and that member to follow it. True while the machine prepares that, and will ask for the
     * transfer itself. The log asks at each tick, and waits only so long.
     */
    default boolean preparesHandover(String successor) {
        return false;
    }

    /** About the size of its state, in memory or spilled, if it knows. */
    default long footprint() {
        return Long.MAX_VALUE;
    }

    /** A running total of the bytes that applying has copied, which may be far more than the entries had. */
    default long copiedBytes() {
        return 0;
    }

    /** The heap that log entries may take on that member, which may be this one. */
    default long logBytes(String member) {
        return Long.MAX_VALUE;
    }

    /** Whether its heap is nearly full of mail that its disk has refused, so that a backlog must wait in the log. */
    default boolean full() {
        return false;
    }

    /** Those that it shares with the other machines in its heap. */
    default BytePool pool() {
        return BytePool.unlimited();
    }
}
