package dev.hopmail.core.lock;

import dev.hopmail.core.cluster.Restore;
import java.util.List;

/** A point in a cluster's history, as finely as backups tell: the entries of one era that bear one cut number. */
public record Moment(long era, long cut) {
    /**
     * Whether a cluster with that ancestry has no memory of it.
     *
     * @param judgedIn the era in which all earlier eras' losses were counted, so that none is counted twice
     */
    public boolean lostTo(List<Restore> ancestry, long judgedIn) {
        return era >= judgedIn
                && ancestry.stream()
                        .noneMatch(
                                restore -> restore.fromEra() == era && restore.lossesKnown() && cut <= restore.cut());
    }

    public Moment orLater(Moment other) {
        return other.era > era || (other.era == era && other.cut > cut) ? other : this;
    }
}
