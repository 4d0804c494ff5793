package dev.hopmail.gateway.status;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.runtime.operate.ClusterStatus;
import dev.hopmail.runtime.operate.Operator;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** What the cluster's members said at one moment. */
public record Sample(long nanos, Topology topology, List<MemberStatus> members, ClusterStatus summary) {
    public static Sample take(ClientNode client) {
        Sample sample = takeByKnownMap(client);
        return new Operator(client).findsNewerMap(sample.summary()) ? takeByKnownMap(client) : sample;
    }

    private static Sample takeByKnownMap(ClientNode client) {
        Topology topology = client.topology().join();
        long nanos = System.nanoTime();
        var members = client.status(topology.map());
        ClusterStatus summary = new Operator(client).status(topology.map(), members);
        return new Sample(nanos, topology, members.join(), summary);
    }

    /** Microseconds from a message's sending to its turn's commit, since the member started. */
    public static Histogram latency(DepotStatus depot) {
        try {
            Histogram histogram = Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(depot.latency()), 0);
            histogram.setAutoResize(true);
            return histogram;
        } catch (DataFormatException e) {
            throw new IllegalStateException("a depot's latency histogram is damaged", e);
        }
    }
}
