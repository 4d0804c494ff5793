package dev.hopmail.core.host;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.SupervisorCaller;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads bundles from the servers, one slice at a time. A slice takes the host's line for about 0.2 s, and is followed by as
 * long a pause, so a heartbeat or a command never waits behind more than that. See journal/thin-lines.md.
 */
public final class BundleReader {
    private static final long SLICE_NANOS = 200_000_000;
    private static final int LEAST_SLICE_BYTES = 512;
    private static final int SLICES_PER_PROBE = 32;
    private static final long MOST_PAUSE_NANOS = 5_000_000_000L;
    // Every host hears of a deploy at once. This holds each to about 2 MiB/s, and keeps them out of step.
    private static final long MOST_SPREAD_NANOS_A_BYTE = 1_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Env env;
    private final SupervisorCaller caller;
    private int sliceBytes = LEAST_SLICE_BYTES;
    private int slicesUntilProbe;
    private long pauseNanos;
    /** The shortest call since the last probe began, and the one before. A line's round trip can change. */
    private long leastNanos = Long.MAX_VALUE;

    private long earlierLeastNanos = Long.MAX_VALUE;

    public BundleReader(Env env, List<String> seeds) {
        this.env = env;
        this.caller = new SupervisorCaller(env, seeds, 2 * MOST_PAUSE_NANOS);
    }

    /** What must run on its thread. */
    public Node node() {
        return caller;
    }

    /** Begins a download. From any thread. */
    public CompletableFuture<Bundle> describe(long version) {
        env.execute(() -> {
            sliceBytes = LEAST_SLICE_BYTES;
            slicesUntilProbe = 0;
            pauseNanos = 0;
        });
        return caller.call(new SupervisorRequest.FetchPiece(version, SupervisorRequest.FetchPiece.NO_BYTES), TIMEOUT)
                .thenApply(answer -> ((RosterAnswer.Piece) answer).bundle());
    }

    /** Some of the bytes from that offset on. From any thread, once the last call has completed. */
    public CompletableFuture<byte[]> read(long version, int offset) {
        CompletableFuture<Void> paused = new CompletableFuture<>();
        CompletableFuture<byte[]> read = paused.thenCompose(_ -> fetch(version, offset));
        env.execute(() -> env.schedule(pauseNanos, () -> paused.complete(null)));
        return read;
    }

    private CompletableFuture<byte[]> fetch(long version, int offset) {

        if (slicesUntilProbe-- > 0) {
            return timed(new SupervisorRequest.FetchSlice(version, offset, sliceBytes));
        }
        slicesUntilProbe = SLICES_PER_PROBE;
        earlierLeastNanos = leastNanos;
        leastNanos = Long.MAX_VALUE;
        // An empty slice takes just the round trip.
        return timed(new SupervisorRequest.FetchSlice(version, offset, 0)).thenCompose(_ -> fetch(version, offset));
    }

    private CompletableFuture<byte[]> timed(SupervisorRequest request) {
        long askedNanos = env.nanos();
        CompletableFuture<Answer> call = caller.call(request, TIMEOUT);
        return call.thenApply(answer -> {
            long tookNanos = env.nanos() - askedNanos;

            byte[] bytes = ((RosterAnswer.Slice) answer).bytes();
            leastNanos = Math.min(leastNanos, tookNanos);
            long busyNanos = tookNanos - Math.min(leastNanos, earlierLeastNanos);
            // One that the end of a piece cut short says little of the line.
            if (bytes.length == sliceBytes) {
                long fitting = Math.min(2L * sliceBytes, sliceBytes * SLICE_NANOS / Math.max(1, busyNanos));
                sliceBytes = Math.clamp(fitting, LEAST_SLICE_BYTES, Bundle.PIECE_BYTES);
            }
            pauseAfter(busyNanos, bytes.length);
            return bytes;
        });
    }

    private void pauseAfter(long busyNanos, int bytes) {
        pauseNanos =
                Math.min(busyNanos, MOST_PAUSE_NANOS) + env.random().nextLong(1 + MOST_SPREAD_NANOS_A_BYTE * bytes);
    }
}
