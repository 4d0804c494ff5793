package dev.hopmail.core.node;

/**
 * What the newest level adds. Until an upgrade is finalised, a process of the release before may hear or read anything, so
 * code asks {@link Levels#has} before it uses one of these. Their records are marked {@code @Since(9)}.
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
    MAILBOX_TAILS(8),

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
