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

    private record Call(int bytes, CompletableFuture<Void> admitted) {}

    private final Env env;
    private final SpoolHost uplink;
    private final Queue<Call> waiting = new ArrayDeque<>();
    private int bytesUnderWay;
    private boolean admitting;

    PacedCarrier(Env env, SpoolHost uplink) {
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
            endOnceSent(over, env.nanos() + MOST_NANOS_A_BYTE * call.bytes());
            return uplink.carry(agent, ingest).whenComplete((_, _) -> over.complete(null));
        });
        waiting.add(call);
        admit();
        return answer;
    }

    /** A large call counts for as long as the line is busy with it. */
    private void endOnceSent(CompletableFuture<Void> over, long latestNanos) {
        env.schedule(MOST_HOLD_NANOS, () -> {
            if (!over.isDone()
                    && env.nanos() - latestNanos < 0
                    && uplink.backlogBytes().orElse(0) > 0) {
                endOnceSent(over, latestNanos);
            } else {
                over.complete(null);
            }
        });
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
