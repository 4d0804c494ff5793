package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.route.Envelope;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The distributions in a depot's status. They outlast each spell of leading. */
public final class Distributions {
    private final Histogram latency = new Histogram(2);
    private final long[] legs = new long[Envelope.MAX_LEGS + 1];
    private final Map<String, Long> flows = new TreeMap<>();

    public void applied(long ageMicros) {
        latency.recordValue(Math.max(0, ageMicros));
    }

    public void landed(int count) {
        legs[Math.min(count, Envelope.MAX_LEGS)]++;
    }

    public void hopped(String region) {
        flows.merge(region, 1L, Long::sum);
    }

    public List<Long> legs() {
        return Arrays.stream(legs).boxed().toList();
    }

    public byte[] latency() {
        ByteBuffer buffer = ByteBuffer.allocate(latency.getNeededByteBufferCapacity());
        return Arrays.copyOf(buffer.array(), latency.encodeIntoCompressedByteBuffer(buffer));
    }

    public Map<String, Long> flows() {
        return new TreeMap<>(flows);
    }
}
