package dev.hopmail.sim.world;

/**
 * The processor time that a node spends on each frame and packet that it sends or receives. A log's records are paid for by their
 * bytes, in the frames that carry them to each member.
 */
public record Capacity(long frameNanos, long byteNanos, long packetNanos) {
    public static final Capacity UNLIMITED = new Capacity(0, 0);

    public Capacity(long frameNanos, long byteNanos) {
        this(frameNanos, byteNanos, 0);
    }

    public Capacity slower(int times) {
        return new Capacity(frameNanos * times, byteNanos * times, packetNanos * times);
    }

    long nanosFor(int frameBytes) {
        return frameNanos + byteNanos * frameBytes;
    }
}
