package dev.hopmail.bench.check;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;

/** Histograms of microseconds, and their form on the wire. */
public final class Histograms {
    /** Stands for something that never happened. */
    public static final long NEVER = 1L << 40;

    private Histograms() {}

    public static Histogram empty() {
        return new Histogram(3);
    }

    public static byte[] encode(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        return Arrays.copyOf(buffer.array(), histogram.encodeIntoByteBuffer(buffer));
    }

    public static Histogram decode(byte[] bytes) {
        Histogram histogram = Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), 0);
        histogram.setAutoResize(true);
        return histogram;
    }

    /** A percentile in microseconds: infinite if it never happened, and NaN if there is nothing to measure. */
    public static double percentile(Histogram histogram, double percent) {
        long value = histogram.getValueAtPercentile(percent);
        return histogram.getTotalCount() == 0 ? Double.NaN : value >= NEVER ? Double.POSITIVE_INFINITY : (double) value;
    }
}
