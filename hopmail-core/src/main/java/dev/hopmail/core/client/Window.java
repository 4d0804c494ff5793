package dev.hopmail.core.client;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Bounds the unanswered writes to one group. The rest wait here, where they cost the cluster nothing. */
final class Window {
    /** Charged for each call besides its payload, which allows 4,096 small ones. */
    static final int CALL_BYTES = 4 << 10;

    private static final long BYTES = 16 << 20;

    private final ArrayDeque<Attempt> waiting = new ArrayDeque<>();
    private long bytes;

    /** Gives the call room, or queues it behind those that wait already. */
    boolean admit(Attempt call, boolean itsTurn) {
        call.window = this;
        call.queued = !itsTurn && (bytes >= BYTES || !waiting.isEmpty());
        if (call.queued) {
            waiting.add(call);
        } else {
            bytes += call.weight();
        }
        return !call.queued;
    }

    void release(Attempt call) {
        if (!call.queued) {
            bytes -= call.weight();
        }
        call.window = null;
        call.queued = false;
    }

    /** The next call that there is room for. */
    @Nullable
    @SuppressWarnings("ReferenceEquality")
    Attempt next() {
        while (!waiting.isEmpty() && !(waiting.getFirst().queued && waiting.getFirst().window == this)) {
            waiting.remove();
        }
        Attempt call = bytes < BYTES ? waiting.poll() : null;
        if (call != null) {
            release(call);
        }
        return call;
    }
}
