package dev.hopmail.core.node;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Lets the hosts break a tie between two sites. Each pledges itself to one site for each failover, and a failover needs most of
 * them. A host keeps its pledge here, and a server the answers to its canvass. Thread-safe.
 */
public final class Pledges {
    private final Map<String, Boolean> answers = new TreeMap<>();
    private volatile Canvass open = Canvass.NONE;

    private Canvass given = Canvass.NONE;
    private CompletableFuture<Boolean> synced = CompletableFuture.completedFuture(true);
    private Function<Canvass, CompletableFuture<Boolean>> save = _ -> CompletableFuture.completedFuture(true);

    Pledges() {}

    /** For a host: goes on from its last pledge. {@code keep} syncs each new one, in order, and says whether it could. */
    public synchronized void resume(Canvass last, Function<Canvass, CompletableFuture<Boolean>> keep) {
        given = last;
        save = keep;
    }

    /** A host's answer. One whose disk fails says no, since a restart would free it. */
    public synchronized CompletableFuture<Boolean> answer(Canvass canvass, FailoverHistory known) {
        if (given.digest().equals(canvass.rivalDigest())
                || known.failovers().stream()
                        .anyMatch(
                                failover -> Failover.digestOf(failover.proof()).equals(canvass.rivalDigest()))) {
            return CompletableFuture.completedFuture(false);
        } else if (!canvass.binding()) {
            return CompletableFuture.completedFuture(true);
        }
        if (!given.digest().equals(canvass.digest()) || !synced.getNow(true)) {
            given = canvass;
            synced = save.apply(canvass);
        }
        return synced;
    }

    /** What a server's links put to its hosts, or {@link Canvass#NONE}. Another object after each change. */
    public Canvass open() {
        return open;
    }

    /** Ends any other canvass. */
    public synchronized void begin(Canvass canvass) {
        if (!canvass.equals(open)) {
            answers.clear();
            open = canvass;
        }
    }

    public synchronized void heard(String host, Canvass canvass, boolean pledged) {
        if (canvass.equals(open)) {
            answers.put(host, pledged);
        }
    }

    /** The hosts that have given that answer to the open canvass. */
    public synchronized List<String> thatSaid(boolean pledged) {
        return answers.keySet().stream()
                .filter(host -> answers.getOrDefault(host, false) == pledged)
                .toList();
    }
}
