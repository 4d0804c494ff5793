package dev.hopmail.core.call;

/**
 * Something that happened to the cluster, as one member saw it.
 *
 * @param server whose member recorded it, and whose clock gave {@code micros}
 * @param kind one of a few fixed words, such as {@code host-down}
 * @param subject a group, a server, a host or an agent
 */
public record Event(long micros, String server, String kind, String subject, String text) {
    /** The kind with which a client ends a list that may lack events. It has no server and no subject. */
    public static final String INCOMPLETE = "incomplete";
}
