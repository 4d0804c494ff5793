package dev.hopmail.core.node;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An era's latest failovers, the oldest first. Histories only grow, so they can be merged in any order. */
public record FailoverHistory(List<Failover> failovers) {
    public static final FailoverHistory NONE = new FailoverHistory(List.of());

    /** Every new link carries them all. */
    static final int MOST = 16;

    /** This very object if that is no news. */
    public FailoverHistory with(Failover news) {
        boolean forgotten =
                failovers.size() == MOST && news.number() < failovers.getFirst().number();
        if (split()
                || forgotten
                || failovers.stream().anyMatch(known -> known.sameAs(news) && (known.rejoined() || !news.rejoined()))) {
            return this;
        }
        List<Failover> merged = new ArrayList<>(failovers);
        merged.removeIf(news::sameAs);
        merged.add(news);
        merged.sort(Comparator.comparingLong(Failover::number).thenComparing(Failover::site));
        // A split is the last news, and both its halves stay.
        if (merged.size() > MOST && !new FailoverHistory(merged).split()) {
            merged.removeFirst();
        }
        return new FailoverHistory(List.copyOf(merged));
    }

    /** Whether both sites have gone on alone. Only a restore ends that. */
    public boolean split() {
        for (int i = 1; i < failovers.size(); i++) {
            if (failovers.get(i).number() == failovers.get(i - 1).number()) {
                return true;
            }
        }
        return false;
    }

    public @Nullable Failover latest() {
        return failovers.isEmpty() ? null : failovers.getLast();
    }

    /** The site that serves while the other is fenced, or empty. */
    public String alone() {
        Failover latest = latest();
        return latest == null || latest.rejoined() ? "" : latest.site();
    }

    /** The site of the last failover, or empty. Its pairs may be all the voters there are, long after the order to rejoin. */
    public String lastSurvivor() {
        Failover latest = latest();
        return latest == null ? "" : latest.site();
    }

    /** The number of the last failover that has ended, or 0. */
    public long lastRejoined() {
        Failover latest = latest();
        return latest == null ? 0 : latest.number() - (latest.rejoined() ? 0 : 1);
    }
}
