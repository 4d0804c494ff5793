package dev.hopmail.runtime.fault;

import java.util.Collection;
import java.util.List;

/**
 * What happens to the bytes that a process gets from some peers. The receiver applies it, so that it outlives a sender
 * that is killed.
 *
 * @param peers the names of their identities
 * @param lossPpm packets lost, per million
 * @param bitsPerSecond a cap on what the process gets from those peers, and on what it sends them; 0 for none
 * @param peersBitsPerSecond those peers' own cap. As with TCP, no link sends faster, so its backlog stays where frames
 *     can pass it
 */
public record Impairment(
        List<String> peers,
        Cut cut,
        long delayMicros,
        long jitterMicros,
        int lossPpm,
        long bitsPerSecond,
        long peersBitsPerSecond) {
    public Impairment(
            List<String> peers, Cut cut, long delayMicros, long jitterMicros, int lossPpm, long bitsPerSecond) {
        this(peers, cut, delayMicros, jitterMicros, lossPpm, bitsPerSecond, 0);
    }

    /** Whether anything gets through. */
    public enum Cut {
        NONE,
        /** Nothing arrives, not even a close, until the cut ends. Then the stream carries on, as TCP's would. */
        HOLD,
        /** The same, but what was sent meanwhile is gone, so a link that lost anything ends with the cut. */
        LOSE
    }

    Impairment towards(List<String> others) {
        return new Impairment(others, cut, delayMicros, jitterMicros, lossPpm, bitsPerSecond, peersBitsPerSecond);
    }

    static Impairment cut(Collection<String> peers, Cut cut) {
        return new Impairment(List.copyOf(peers), cut, 0, 0, 0, 0);
    }
}
