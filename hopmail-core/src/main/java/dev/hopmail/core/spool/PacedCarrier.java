package dev.hopmail.core.spool;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.client.SourceWriters;
import dev.hopmail.core.node.Env;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Keeps little of a spool's backlog under way, so that it leaves a thin line to heartbeats and commands. */
final class PacedCarrier implements SourceWriters.Carrier {
    /** A quarter of a second at 64 kbit/s. */
    static final int WINDOW_BYTES = 2 << 10;

    private static final int CALL_BYTES = 100;
    // A call for an agent whose depot is down must not hold up the others for its whole timeout.
    private static final long MOST_HOLD_NANOS = 1_000_000_000;

    /** For a line of 16 kbit/s. */
    private static final long MOST_NANOS_A_BYTE = 500_000;

    private static final long LONG_CALL_NANOS = 500_000_000;

    private record Call(int bytes, CompletableFuture<Void> admitted) {}

    private final Env env;
    private final SourceWriters.Carrier uplink;
    private final Queue<Call> waiting = new ArrayDeque<>();
    private int bytesUnderWay;
    /** What the last large call took. */
    private long nanosAByte = MOST_NANOS_A_BYTE;

    private boolean admitting;

    PacedCarrier(Env env, SourceWriters.Carrier uplink) {
        this.env = env;
        this.uplink = uplink;
    }

    @Override
    public CompletableFuture<Answer> carry(String agent, AgentRequest.Ingest ingest) {
        Call call = new Call(CALL_BYTES + ingest.bytes(), new CompletableFuture<>());
        CompletableFuture<Answer> answer = call.admitted().thenCompose(_ -> {
            CompletableFuture<Void> over = new CompletableFuture<>();
            var _ = over.thenRun(() -> {
                bytesUnderWay -= call.bytes();
                admit();
            });
            boolean large = call.bytes() > 2 * WINDOW_BYTES;
            long began = env.nanos();
            env.schedule(MOST_HOLD_NANOS + (large ? 2 * nanosAByte * call.bytes() : 0), () -> over.complete(null));
            return uplink.carry(agent, ingest).whenComplete((answered, _) -> {
                long took = env.nanos() - began;
                if (large && answered != null) {
                    nanosAByte = Math.min(took / call.bytes(), MOST_NANOS_A_BYTE);
                }
                // Each of a command's round trips would wait behind one such call, so the line then rests as long.
                if (large && took > LONG_CALL_NANOS) {
                    env.schedule(took, () -> over.complete(null));
                } else {
                    over.complete(null);
                }
            });
        });
        waiting.add(call);
        admit();
        return answer;
    }

    private void admit() {
        // Without an uplink each call ends at once, and would admit the next from inside this loop.
        if (admitting) {
            return;
        }
        admitting = true;
        while (!waiting.isEmpty() && bytesUnderWay < WINDOW_BYTES) {
            Call call = waiting.remove();
            bytesUnderWay += call.bytes();
            call.admitted().complete(null);
        }
        admitting = false;
    }
}
