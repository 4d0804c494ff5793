package dev.hopmail.bridges;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** What a bridge notes in the cluster, where the loss of its own disk cannot take it. It waits out the roster's outages. */
final class RosterNotes {
    private static final Set<Problem> PASSING = Set.of(Problem.TIMEOUT, Problem.OVERLOADED, Problem.HALTED);

    private final Bridge.Roster roster;
    private final String prefix;
    private final Warnings warnings;

    RosterNotes(Bridge.Roster roster, String prefix, Warnings warnings) {
        this.roster = roster;
        this.prefix = prefix;
        this.warnings = warnings;
    }

    /** Empty if nothing was noted. */
    String get(String key) throws InterruptedException {
        return await(swap(key, "", ""));
    }

    /** As {@link Bridge.Roster#swap}. */
    CompletableFuture<String> swap(String key, String expected, String next) {
        return roster.swap(prefix + "/" + key, expected, next).exceptionallyCompose(failure -> {
            if (!(Warnings.rootOf(failure) instanceof HopmailException e && PASSING.contains(e.problem()))) {
                return CompletableFuture.failedFuture(failure);
            }
            warnings.add("roster", "Waiting for the roster, which keeps this bridge's progress: " + e.getMessage());
            return CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS))
                    .thenCompose(_ -> swap(key, expected, next));
        });
    }

    static String await(CompletableFuture<String> note) throws InterruptedException {
        try {
            return note.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
    }
}
