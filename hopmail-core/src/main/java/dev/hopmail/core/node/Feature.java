package dev.hopmail.core.node;

/**
 * What the newest level adds. Until an upgrade is finalised, a process of the release before may hear or read anything, so
 * code asks {@link Levels#has} before it uses one of these. Their records are marked {@code @Since(9)}.
 */
public enum Feature {
    /** A command declares the kind of its deadline. Stored logs replay by it. */
    DECLARED_DEADLINES(8),

    /** The map has grants of rights, and the audit trail counts what it drops. Stored logs replay by it. */
    RIGHTS(8),

    /** Operators and unknown outcomes hold devices against every agent. Stored logs replay by it. */
    HOLDS(8),

    /** One of two sites goes on alone, on an operator's word. A client may be a level behind, and so not know it. */
    FAILOVER(8),

    /** An agent keeps the end of what each of its devices sent, and so knows a repeat on any host. */
    EVENT_TAILS(9),

    /** The cluster knows what each spool holds, and numbers each device's assignments. */
    KNOWN_SPOOLS(9),

    /** One verdict decides each attempt at a device, and a command keeps all that the verdict needs. */
    ONE_VERDICT(9),

    /** A device's holds, unknown outcomes and locks follow it through any spelling, host and district. */
    DEVICE_HISTORY(9),

    /** Servers enforce a restore's guards, and say which history their word is of. */
    GUARDED_RESTORES(9),

    /** A reply that is saved in time stops the timer of its question's time limit. */
    TIMELY_REPLIES(9),

    /** The questions of earlier turns do not count toward an agent's timers. */
    UNCOUNTED_QUESTIONS(9),

    /** Hosts' deaths also count against an agent that is never their only suspect, and against a command. */
    SHARED_BLAME(9),

    /** A host says which bundle it runs. */
    KNOWN_BUNDLES(9),

    /** Sign-on's settings say since when they hold, and no older session counts. */
    DATED_SIGN_ON(9),

    /** A hold says whether its placer's grants were limited to regions. */
    CONFINED_HOLDS(9),

    /** The roster knows what each server holds and is for, and keeps the planner's doings apart from the audit trail of operators. */
    MOVES_BY_ROOM(9),

    /** A successor says how it fares, and answers its briefing, which has the leaders and the address book too. Followers name their leader. */
    ANSWERED_BRIEFINGS(9),

    /** A depot grants no hops at all while most of its hosts are silent. */
    SILENT_DISTRICTS(9),
    /** A depot's leader tells the roster how long its work waits. */
    REPORTED_WAITS(9),

    /** Long lists travel as changes and in pages. */
    BOUNDED_LISTS(9);

    private final int level;

    Feature(int level) {
        this.level = level;
    }

    public int level() {
        return level;
    }

    public boolean existsAt(int clusterLevel) {
        return clusterLevel >= level;
    }
}
