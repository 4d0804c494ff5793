package dev.hopmail.core.cluster;

/**
 * Says which map a process has. The version alone does not: a roster that has gone back uses its numbers again, and a server
 * may have started from a file with only some of the hosts.
 *
 * @param digest of the servers, groups, hosts and revocations, which are all that an edit leaves as it finds
 */
public record MapStamp(long version, long digest) {
    /** Older than any map. */
    public static final MapStamp NONE = new MapStamp(-1, 0);
}
