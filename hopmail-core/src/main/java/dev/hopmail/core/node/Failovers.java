package dev.hopmail.core.node;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * What one process knows of its era's failovers. Every link carries that ahead of later frames, so two sites that have both
 * failed over find out before they exchange anything else, and through any host or client that has met both. Thread-safe.
 */
public final class Failovers {
    /** For an operator, once both sites have failed over. */
    public static final String SPLIT =
            "both sites have failed over and gone on alone, so the cluster serves nothing and sends no commands. See"
                    + " \"If both sites have failed over\" in docs/operating/two-sites.md";

    private static final Logger LOG = LoggerFactory.getLogger(Failovers.class);

    private final boolean server;
    private final Pledges pledges = new Pledges();
    private final ArrayDeque<Failover> rumours = new ArrayDeque<>();
    private final Set<Runnable> awaitingSplit = new LinkedHashSet<>();
    private volatile FailoverHistory history = FailoverHistory.NONE;
    private volatile boolean split;
    private FailoverHistory saved = FailoverHistory.NONE;
    private Predicate<FailoverHistory> save = _ -> true;
    private long era;

    Failovers(boolean server) {
        this.server = server;
    }

    /** Goes on from what an earlier process saved. {@code keep} saves each change before it is used, and says whether it could. */
    public synchronized void resume(FailoverHistory found, Predicate<FailoverHistory> keep) {
        saved = found;
        save = keep;
        found.failovers().forEach(this::learn);
    }

    /** For a host with a new data folder, whose cluster may have been founded afresh in the same era. Servers tell it again. */
    public synchronized void forget() {
        var _ = keep(FailoverHistory.NONE);
        split = false;
        history = FailoverHistory.NONE;
    }

    synchronized void entered(Era next) {
        era = next.number();
        rumours.clear();
        split = false;
        history = FailoverHistory.NONE;
        saved.failovers().forEach(this::learn);
    }

    public Pledges pledges() {
        return pledges;
    }

    public boolean ofServer() {
        return server;
    }

    /** Another object after each change. */
    public FailoverHistory history() {
        return history;
    }

    /** As {@link FailoverHistory#split}. */
    public boolean split() {
        return split;
    }

    /** Runs that, on any thread, if it learns that both sites have failed over. It must not block. Gives what cancels it. */
    public synchronized Runnable onSplit(Runnable action) {
        awaitingSplit.add(action);
        return () -> {
            synchronized (this) {
                awaitingSplit.remove(action);
            }
        };
    }

    /** What hosts and clients have claimed, and this server cannot check until it fails over itself. */
    public synchronized List<Failover> rumours() {
        return List.copyOf(rumours);
    }

    /** Takes a peer's history. A server believes a host or a client only about the rival of a failover that it knows. */
    public synchronized void heard(Identity.Role peer, FailoverHistory theirs) {
        FailoverHistory merged = !server && isOfAnotherFounding(theirs) ? FailoverHistory.NONE : history;
        for (Failover claim : theirs.failovers()) {
            if (claim.era() != era) {
                continue;
            }
            if (!server
                    || peer == Identity.Role.SERVER
                    || history.failovers().stream().anyMatch(known -> known.isRivalledBy(claim))) {
                merged = merged.with(claim);
            } else if (!history.with(claim).equals(history) && !rumours.contains(claim)) {
                rumours.add(claim);
                if (rumours.size() > FailoverHistory.MOST) {
                    rumours.remove();
                }
            }
        }
        if (!merged.equals(history)) {
            // Even with a failed disk it must stop, or let its site go on.
            var _ = keep(merged);
            adopt(merged, true);
        }
    }

    /** A cluster that is founded afresh has the same era, and hosts and clients keep their credentials' folders. */
    private boolean isOfAnotherFounding(FailoverHistory theirs) {
        return theirs.failovers().stream()
                .anyMatch(claim ->
                        claim.era() == era && history.failovers().stream().anyMatch(claim::isForeignTo));
    }

    /** Takes an operator's order, unless it cannot be saved or is of another era. */
    public synchronized boolean obey(Failover order) {
        FailoverHistory merged = history.with(order);
        if (order.era() != era || !keep(merged)) {
            return false;
        }
        adopt(merged, true);
        return true;
    }

    private boolean keep(FailoverHistory next) {
        if (!next.equals(saved) && save.test(next)) {
            saved = next;
        }
        return next.equals(saved);
    }

    private void learn(Failover failover) {
        if (failover.era() == era) {
            // What a client has saved may be of an earlier founding.
            adopt(history.with(failover), server);
        }
    }

    private void adopt(FailoverHistory next, boolean certain) {
        boolean newlySplit = next.split() && !split;
        boolean changesSites = !next.alone().equals(history.alone());
        split = next.split();
        history = next;
        if (newlySplit) {
            LOG.atLevel(certain ? Level.ERROR : Level.DEBUG).log(SPLIT);
            awaitingSplit.forEach(Runnable::run);
        } else if (server && changesSites) {
            LOG.warn("{}", next.alone().isEmpty() ? "Both sites take part again" : "Only " + next.alone() + " serves");
        }
    }
}
