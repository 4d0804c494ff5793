package dev.hopmail.core.node;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One process's era, and the rules by which its links join that era only. A host or a client enters a higher one as soon
 * as a server names it. A server has data, so it refuses every link until it has {@linkplain #enter entered} that one.
 * Thread-safe.
 */
public final class Eras {
    // A host may lie about its era, and must not be able to use up all the numbers.
    private static final long MOST_AHEAD_MILLIS = TimeUnit.DAYS.toMillis(200 * 365);

    /** What a server does about a higher era. */
    public enum Step {
        /** Its data is from before there were eras, and belongs to this one. */
        TAKE,
        /** It sets its data aside, and goes on with what a restore has staged, or else with nothing. */
        SWITCH,
        /** No restore began that era, so nobody chose to give up its data, and a person decides. */
        STOP
    }

    private final boolean server;
    private final Failovers failovers;
    private final List<Consumer<Era>> entered = new CopyOnWriteArrayList<>();
    private volatile Consumer<Era> outranked = _ -> {};
    private volatile Era own = Era.NONE;
    // Above its own only in a server.
    private volatile Era highest = Era.NONE;
    private volatile boolean aside;
    private volatile boolean drill;
    // Null unless it has promised.
    private volatile @Nullable Set<String> promisedWith;
    private volatile BooleanSupplier blank = () -> false;
    private volatile boolean enteredOnHearsay;
    private long highestShown;
    private Predicate<String> fellows = _ -> true;

    public Eras(Identity.Role role) {
        server = role == Identity.Role.SERVER;
        failovers = new Failovers(server);
        entered.add(failovers::entered);
    }

    /** Those of its own era. */
    public Failovers failovers() {
        return failovers;
    }

    public Era own() {
        return own;
    }

    /** The highest that a server or a restore has named, which is what a server's greeting names. */
    public Era highest() {
        return highest;
    }

    /** Whether this is a server that knows of a higher era than its data's. */
    public synchronized boolean superseded() {
        return highest.number() > own.number();
    }

    /** The same, unless that is only its first era, which it is about to take with its data. */
    public synchronized boolean stopped() {
        return superseded() && stepTo(highest, false) != Step.TAKE;
    }

    /** The highest that any peer has shown, on whatever authority. A restore must go above it to win all hosts. */
    public synchronized long highestShown() {
        return Math.max(highestShown, highest.number());
    }

    /** Makes an admin's links reach servers of every era, and keeps it out of all of them. Before it dials. */
    public void standAside() {
        aside = true;
    }

    /**
     * For a drill's server or host, before its first link. A drill shares its authority with the cluster in use, and may
     * share names and addresses too, so only their greetings keep its era from ending that one's.
     */
    public void joinDrill() {
        drill = true;
    }

    public boolean inDrill() {
        return drill;
    }

    /** Whether this server's members must stand still, since a restore may have begun a higher era. */
    public boolean promised() {
        return promisedWith != null;
    }

    /**
     * Binds this server to a restore in which those others take part, or with null frees it. While bound it takes an era only
     * from them, since one that the restore shuts out may have begun an earlier attempt with a higher number.
     */
    public void promisedWith(@Nullable Set<String> others) {
        promisedWith = others;
    }

    /**
     * For a server, whenever it opens its folder.
     *
     * @param blank whether its logs are empty, on any thread
     * @param enteredOnHearsay whether it entered its era with no restored folder, while {@link #hearsay} held
     */
    public void holds(BooleanSupplier blank, boolean enteredOnHearsay) {
        this.blank = blank;
        this.enteredOnHearsay = enteredOnHearsay;
    }

    /**
     * Whether this server only repeats the era that it names. Its own data may be from before the latest restore, and not know
     * whom that revoked, so it may have heard the one server of a restore that died.
     */
    public synchronized boolean hearsay() {
        return superseded() || (enteredOnHearsay && blank.getAsBoolean());
    }

    /** The flag in its greetings: that an admin {@linkplain #standAside stands aside}, or that a server's era is {@link #hearsay}. */
    public boolean apart() {
        return aside || hearsay();
    }

    /** Whether a node's links must end as it leaves that era. A host's or a client's first link tells it its first. */
    public boolean endsLinks(Era left) {
        return server || !left.none();
    }

    /** Adds one who hears, on any thread and in order, of each era that the process enters. It must not block. */
    public void onEntered(Consumer<Era> listener) {
        entered.add(listener);
    }

    /** Sets who hears, on any thread, whenever a server is told of the era that supersedes its own. It must not block. */
    public void onOutranked(Consumer<Era> listener) {
        outranked = listener;
    }

    public synchronized void enter(Era era) {
        Invariant.check(era.number() >= own.number(), "a process never enters a lower era");
        if (era.number() > own.number()) {
            own = era;
            highest = era.number() > highest.number() ? era : highest;
            entered.forEach(listener -> listener.accept(era));
        }
    }

    /** Takes a server's or a restore's word that this era has begun. */
    public synchronized void heard(Era era) {
        if (aside || era.number() <= own.number() || era.number() < highest.number()) {
            return;
        }
        if (server) {
            highest = era;
            outranked.accept(era);
        } else {
            enter(era);
        }
    }

    /**
     * Names the servers of this one's map. Data from before there were eras takes its first only from them, since any other
     * server may be left over from an upgrade that was taken back.
     */
    public synchronized void among(Collection<String> servers) {
        fellows = Set.copyOf(servers)::contains;
    }

    private void heardFrom(String peer, Era era, boolean hearsay) {
        if (hearsay && own.restored()) {
            return;
        }
        Set<String> bound = promisedWith;
        if ((bound == null || bound.contains(peer)) && (stepTo(era, false) != Step.TAKE || fellows.test(peer))) {
            heard(era);
        }
    }

    /**
     * What this server does about that higher era.
     *
     * @param blank whether its logs are empty
     */
    public Step stepTo(Era era, boolean blank) {
        if (own.none() && !era.restored()) {
            return Step.TAKE;
        }
        return era.restored() || blank ? Step.SWITCH : Step.STOP;
    }

    /** A server's verdict on a peer that has dialled it: why the link is refused, or nothing. {@code apart} is the peer's {@link #apart}. */
    public synchronized String admit(Identity peer, Era theirs, boolean apart) {
        Identity.Role role = peer.role();
        if (role == Identity.Role.ADMIN && apart) {
            return "";
        }
        // Not an admin's word either, which may come from a drill that was restored with the same authority.
        if (role == Identity.Role.SERVER) {
            heardFrom(peer.name(), theirs, apart);
        } else if (role == Identity.Role.HOST && theirs.number() <= own.number() + MOST_AHEAD_MILLIS) {
            highestShown = Math.max(highestShown, theirs.number());
        }
        if (superseded()) {
            return "the server serves nothing, since its data is of era " + own.number()
                    + " and the cluster has gone on to era " + highest.number() + "; see its log";
        } else if (own.none() && role == Identity.Role.HOST) {
            // A host's record of its commands must name their era.
            return "the cluster has just been upgraded, and takes hosts once its roster has a leader";
        } else if (theirs.number() == own.number() || (theirs.none() && role != Identity.Role.SERVER)) {
            return "";
        } else if (theirs.number() < own.number()) {
            return peer.name() + " is in era " + theirs.number() + ", and the cluster has gone on to era "
                    + own.number();
        }
        return "the server is in era " + own.number() + ", and " + peer.name() + " has been in the later era "
                + theirs.number() + ". If that cluster is gone, run \"hopmail restore\" here again";
    }

    /**
     * Takes the era in a server's answer to a link that this process dialled, and says whether frames may follow if the
     * server lets them. One that dialled with no era is let in everywhere, and may have entered another meanwhile.
     *
     * @param hearsay that server's {@link #hearsay}
     * @param ofNode the era that the link's node is in now
     */
    public synchronized boolean welcomed(String peer, Era theirs, boolean hearsay, Era ofNode) {
        Era before = own;
        heardFrom(peer, theirs, hearsay);
        return aside
                || (theirs.number() == own.number()
                        && (before.none() || before.equals(own))
                        && (ofNode.none() || ofNode.equals(own)));
    }
}
