package dev.hopmail.cli.bridge;

import dev.hopmail.bridges.Bridge;
import dev.hopmail.core.roster.state.BridgeNotes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tells the roster again and again that a bridge runs, so that it can tell one that is cut off from one that was stopped. */
final class Pulse {
    private static final int PAUSE_SECONDS = 10;
    private static final int MOST_NAME_CHARS = 200;

    private final Bridge.Roster roster;
    private final String key;
    private CompletableFuture<?> beat = CompletableFuture.completedFuture(true);
    private boolean stopped;

    Pulse(Bridge.Roster roster, String prefix, String name) {
        this.roster = roster;
        key = prefix + BridgeNotes.PULSE + name.substring(0, Math.min(name.length(), MOST_NAME_CHARS));
    }

    synchronized void beat() {
        if (!stopped) {
            beat = roster.swap(key, "", BridgeNotes.RUNS).handle((_, _) -> true);
            var _ = beat.thenRunAsync(this::beat, CompletableFuture.delayedExecutor(PAUSE_SECONDS, TimeUnit.SECONDS));
        }
    }

    /** Waits a little for the roster to hear of it. */
    synchronized void stop() {
        stopped = true;
        beat.thenCompose(_ -> roster.swap(key, BridgeNotes.RUNS, ""))
                .handle((_, _) -> true)
                .completeOnTimeout(false, 1, TimeUnit.SECONDS)
                .join();
    }
}
