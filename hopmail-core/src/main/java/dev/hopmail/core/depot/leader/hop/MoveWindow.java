package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.flow.DelayWindow;

/** How many moves may be under way at one pace. It follows their mean delay, since the quickest receiver says nothing of the others. */
final class MoveWindow {
    private final MovePace pace;
    private final DelayWindow window;
    private long sampledAt;
    private long delaysNanos;
    private int delays;

    MoveWindow(MovePace pace, long now) {
        this.pace = pace;
        this.window = pace.newWindow(now);
        this.sampledAt = now;
    }

    long size() {
        return window.size();
    }

    void used(long moves) {
        window.used(moves);
    }

    void arrivedAfter(long nanos) {
        delaysNanos += nanos;
        delays++;
    }

    void review(long now, int mostMoves) {
        if (delays >= pace.leastMoves / 2 && now - sampledAt >= pace.sampleNanos) {
            sampledAt = now;
            window.sample(delaysNanos / delays);
            window.review(now, pace.leastMoves, mostMoves);
            delaysNanos = 0;
            delays = 0;
        }
    }
}
