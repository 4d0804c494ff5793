package dev.hopmail.core.group;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a server has measured of its lines to other servers.
 *
 * @param slow those that have been much further away than usual for a while, and not because of this server's load
 * @param delayed those that have been, whatever the cause
 * @param congested those toward which a queue stands in the network now
 * @param roundTrips each line's, lately, in nanoseconds
 * @param gatherNanos how long a small frame should wait to share a packet
 */
public record LineQuality(
        Set<String> slow, Set<String> delayed, Set<String> congested, Map<String, Long> roundTrips, long gatherNanos) {
    /** How long it takes to hear from a majority of a group that includes this server. */
    long majorityNanos(List<String> members) {
        return members.stream()
                .filter(roundTrips::containsKey)
                .mapToLong(roundTrips::get)
                .sorted()
                .limit(members.size() / 2)
                .max()
                .orElse(0);
    }

    /** Whether every majority of a group that includes this server needs a slow line. */
    boolean slowFor(List<String> members) {
        return needsOneOf(slow, members);
    }

    boolean delayedFor(List<String> members) {
        return needsOneOf(delayed, members);
    }

    private static boolean needsOneOf(Set<String> lines, List<String> members) {
        return members.stream().filter(lines::contains).count() > (members.size() - 1) / 2;
    }
}
