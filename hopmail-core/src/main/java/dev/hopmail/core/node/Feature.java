package dev.hopmail.core.node;

/**
 * What the newest level adds. Until an upgrade is finalised, a process of the release before may hear or read anything, so
 * code asks {@link Levels#has} before it uses one of these. Their records are marked {@code @Since(8)}.
 */
public enum Feature {
    /** A source declares its name and its epoch. */
    SOURCE_EPOCHS(8),

    /** A bridge's progress says whose it is, and is kept off the bridge's own disk. */
    BRIDGE_PROGRESS(8),

    /** A command declares the kind of its deadline. */
    DECLARED_DEADLINES(8),

    /** A cluster is founded once, by a command. */
    FOUNDING(8),

    /** Servers compare their clocks, and one that has lost time counts as rebooted. */
    LOST_TIME(8),

    /** Servers dial each other afresh, and tell each other of stuck members. */
    HEALTH_CHECKS(8),

    /** The map has grants of rights, and the audit trail counts what it drops. */
    RIGHTS(8),

    /** One of two sites goes on alone, on an operator's word. */
    FAILOVER(8),

    /** Operators and unknown outcomes hold devices against every agent. */
    HOLDS(8),

    /** Servers report their delays to the roster, which places leaders by them. */
    PLANNED_LEADERS(8),

    /** A busy leader tells hosts and other groups how far apart to keep their packets of mail. */
    CADENCE(8),

    /** A depot asks the others who lives there. */
    ADDRESS_BOOKS(8),

    /** Busy leaders' frames pass through other servers, on fewer and fuller links. */
    RELAYS(8),

    /** A group grants credit to the groups that send to it. */
    RECEIVER_CREDIT(8),

    /** Hosts fetch bundles in slices that suit their lines, and a metered host beats rarely. */
    THIN_LINES(8),

    /** A host forwards the events in its spool, and says when that loses any. */
    EVENT_SPOOL(8),

    /** A host asks a server to sign its next certificate. */
    HOST_RENEWALS(8),

    /** A parcel carries the head of a mailbox, and the rest follows. */
    MAILBOX_TAILS(8);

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
