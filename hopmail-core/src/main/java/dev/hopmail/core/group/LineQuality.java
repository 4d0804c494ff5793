package dev.hopmail.core.group;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a server has measured of its lines to other servers, and of its processor. Servers that are alike must not take
 * turns at seeming slow, so one that is on trial is read leniently, and the one that it is held against strictly.
 *
 * @param congested those toward which a queue stands in the network now
 * @param unexcused as lenient, but with a queue that its load may have caused
 */
public record LineQuality(Set<String> congested, Reading lenient, Reading unexcused, Reading strict) {
    private static final Reading NONE = new Reading(Map.of(), 0);
    static final LineQuality UNKNOWN = new LineQuality(Set.of(), NONE, NONE, NONE);

    /**
     * Recent delays.
     *
     * @param roundTrips each line's, in nanoseconds
     * @param stallNanos how late a thread with no load is woken
     */
    public record Reading(Map<String, Long> roundTrips, long stallNanos) {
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
    }
}
