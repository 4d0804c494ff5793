package dev.hopmail.core.node;

import dev.hopmail.core.codec.Codec;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process's release, and the cluster's level as far as it knows: the newest format that may be written or sent. Only
 * the roster decides on a level. It spreads over every link ahead of whatever rests on it, and never falls within an era.
 * Thread-safe.
 */
public final class Levels {
    private static final Logger LOG = LoggerFactory.getLogger(Levels.class);

    private static final int MOST_REFUSED = 1_000;

    private final Release release;
    private final Map<Identity, Release> refused = new LinkedHashMap<>();
    private IntPredicate save = _ -> true;
    private volatile boolean unsaved;
    private Era era = Era.NONE;
    private volatile int known;

    public Levels(Release release) {
        this.release = release;
    }

    public Release release() {
        return release;
    }

    /**
     * Starts from the level that a server's folder names. {@code keep} notes each higher one there before it is used, and says
     * whether it could.
     */
    public synchronized void resume(int saved, IntPredicate keep) {
        save = keep;
        unsaved = known > saved && !keep.test(known);
        known = Math.max(known, saved);
    }

    /** Tries again to note a level that the disk has refused. Until then the folder would let an older release in. */
    public void saveIfOwed() {
        if (unsaved) {
            synchronized (this) {
                unsaved = unsaved && !save.test(known);
            }
        }
    }

    /** A restored cluster has its backup's level, whatever its servers had, so a process that leaves an era must be told anew. */
    public synchronized void entered(Era next) {
        if (!era.none()) {
            known = 0;
            unsaved = false;
        }
        era = next;
    }

    /** As {@link #learn}, unless the word comes over a link of an era that the process has left. */
    public synchronized void heard(int level, Era ofLink) {
        if (ofLink.none() || ofLink.number() >= era.number()) {
            learn(level);
        }
    }

    /** It is 0 until the process has been told. */
    public int known() {
        return known;
    }

    /** The level to work at. A process that has not been told assumes the older of its two, and tells nobody. */
    public int current() {
        return Math.max(known, release.oldest());
    }

    public boolean has(Feature feature) {
        return feature.existsAt(current());
    }

    /** Takes the roster's or a server's word that the cluster has reached that level. */
    public void learn(int level) {
        if (level > known && level >= release.oldest()) {
            raise(level);
        }
    }

    private synchronized void raise(int level) {
        Invariant.atMost("a process works only at its release's levels", level, release.newest());
        if (level > known) {
            unsaved = !save.test(level);
            if (unsaved) {
                LOG.warn("cannot note level {} in the data folder yet, so start no older release on it", level);
            }
            known = level;
        }
    }

    /** Data of that format has committed, which proves a level unless its writer may only have assumed it. */
    public void met(int format) {
        if (format > current()) {
            raise(format);
        }
    }

    /**
     * A server's verdict on a peer that has dialled it: why the link is refused, or nothing.
     *
     * @param theirLevel the one that the peer knows
     */
    public String admit(Identity peer, Release theirs, int theirLevel) {
        int level = Math.max(current(), peer.role() == Identity.Role.SERVER ? theirLevel : 0);
        if (level > release.newest()) {
            return tooOld("the server", release, level, theirs.name());
        } else if (outgrown(peer, theirs)) {
            noteRefusal(peer, theirs);
            return tooOld(peer, theirs);
        } else if (theirs.oldest() > level) {
            return peer.name() + " runs release " + theirs.name() + ", which needs level " + theirs.oldest()
                    + ", and the cluster is at level " + level
                    + ". Upgrade by one level at a time, and end each step with: hopmail upgrade finalize";
        }
        return "";
    }

    /** Whether the cluster has left that peer's release behind. */
    public boolean outgrown(Identity peer, Release theirs) {
        return theirs.newest() < neededBy(peer);
    }

    /** A client may be one level behind, since all that it is sent can do without what is newer. */
    private int neededBy(Identity peer) {
        return Math.max(Codec.FIRST_LEVEL, peer.isClient() ? current() - 1 : current());
    }

    /** Why the cluster has {@link #outgrown} it. */
    public String tooOld(Identity peer, Release theirs) {
        return tooOld(
                peer.name(), theirs, current(), Release.firstOf(neededBy(peer)).name());
    }

    public static String tooOld(String who, Release its, int level, String needed) {
        return who + " runs release " + its.name() + ", which is too old for a cluster at level " + level
                + ": install release " + needed;
    }

    /** Why something cannot be used yet. */
    public static String notYet(String what, int needed, int level) {
        return what + " needs level " + needed + ", and the cluster is at level " + level
                + ". Upgrade its servers and hosts, and then run: hopmail upgrade finalize";
    }

    private synchronized void noteRefusal(Identity peer, Release theirs) {
        if (!peer.isClient() && refused.size() < MOST_REFUSED) {
            refused.put(peer, theirs);
        }
    }

    /** The servers and hosts that were refused as too old since the last call, which cannot tell the roster themselves. */
    public synchronized Map<Identity, Release> takeRefused() {
        Map<Identity, Release> taken = new LinkedHashMap<>(refused);
        refused.clear();
        return taken;
    }
}
