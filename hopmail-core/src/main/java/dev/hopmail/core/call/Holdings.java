package dev.hopmail.core.call;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogPosition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a group's state that other groups' states must agree with.
 *
 * @param sent its parcels, by the depot that they were for
 * @param landed the parcels that it has taken, by the group that sent them
 * @param heard by group, the last entry on which its own log may rest
 * @param retirements by home, an entry by which it had recorded all the retirements that this depot has forgotten
 * @param map the roster's, once it has one
 */
public record Holdings(
        Map<Integer, Sent> sent,
        Map<Integer, Landed> landed,
        Map<Integer, LogPosition> heard,
        Map<Integer, LogPosition> retirements,
        @Nullable ClusterMap map) {
    /** Numbers from 1 to {@code issued} have been used, and all but those {@code kept} are known to have landed. */
    public record Sent(long issued, List<Long> kept) {
        public static final Sent NONE = new Sent(0, List.of());
    }

    /** Numbers from 1 to {@code low}, and those {@code above}. */
    public record Landed(long low, List<Long> above) {
        public static final Landed NONE = new Landed(0, List.of());
    }
}
