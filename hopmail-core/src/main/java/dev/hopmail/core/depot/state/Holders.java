package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.Since;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The processes that were given an effect. One may be frozen between its last check and its write, so time clears none,
 * and nor does another process under its host's name.
 *
 * @param latest that of the attempt under way
 * @param open those whose attempts were given up for lost, and are not yet known to have ended
 * @param confirmedTo a host that has since said that the device acted, or empty
 * @param traced no request can be on its way but one from those that are open
 * @param streak null until so many are open that it {@link #mayEndHosts}
 */
public record Holders(
        @Nullable Holder latest,
        List<Holder> open,
        String confirmedTo,
        @Since(TRACED_LEVEL) boolean traced,
        @Since(9) @Nullable Streak streak) {
    public static final int TRACED_LEVEL = 7;
    static final Holders NONE = new Holders(null, List.of(), "", false, null);

    /** Stands for whichever were given it in the future that a restore took back. No host answers for it. */
    public static final Holder UNRECORDED = new Holder("a host from before the restore", 0);

    /** One process of a host, by the number in its beats. */
    public record Holder(String host, long boot) {}

    /**
     * Attempts in a row that were each lost with their host, after a wait that cost no host.
     *
     * @param attempt the number of the latest
     * @param relapses how many have followed the first
     * @param hostsLost by its agent since the first, in attempts or not
     */
    public record Streak(int attempt, int relapses, int hostsLost) {
        /** The waits before that many add up to ten minutes. */
        private static final int MOST_RELAPSES = 4;

        /** Each lost attempt accounts for one host, whether word of that comes before or after. */
        static Streak after(@Nullable Streak before, int attempt) {
            return before != null && attempt == before.attempt + 1 && before.hostsLost <= before.relapses + 1
                    ? new Streak(attempt, before.relapses + 1, before.hostsLost)
                    : new Streak(attempt, 0, 0);
        }

        Streak afterHostLoss() {
            return new Streak(attempt, relapses, hostsLost + 1);
        }

        boolean endsHosts() {
            return relapses >= MOST_RELAPSES;
        }
    }

    Holders givenTo(Holder holder) {
        return new Holders(holder, open, confirmedTo, traced, streak);
    }

    Holders answered() {
        return new Holders(null, open, confirmedTo, traced, streak);
    }

    Holders lost() {
        return latest == null || open.contains(latest)
                ? answered()
                : new Holders(
                        null, Stream.concat(open.stream(), Stream.of(latest)).toList(), confirmedTo, traced, streak);
    }

    Holders afterRestore() {
        return lost().givenTo(UNRECORDED).lost().withTraced(false);
    }

    Holders withTraced(boolean now) {
        return new Holders(latest, open, confirmedTo, now, streak);
    }

    Holders with(Streak now) {
        return new Holders(latest, open, confirmedTo, traced, now);
    }

    /** Whether each attempt is known to have sent nothing, or to have had its final answer. */
    boolean pathIsClear() {
        return traced && open.isEmpty();
    }

    Holders closed(Holder holder, boolean acted, boolean settled) {
        return new Holders(
                latest,
                open.stream().filter(other -> !other.equals(holder)).toList(),
                acted ? holder.host() : confirmedTo,
                traced && settled,
                streak);
    }

    int processesLost() {
        return open.size() - (open.contains(UNRECORDED) ? 1 : 0);
    }

    /** Whether so many were lost during its attempts that its connector may be what ends them. */
    public boolean mayEndHosts() {
        return open.size() >= Deaths.MOST_HOSTS;
    }

    /** Why nobody can say that it has not acted and never will, or null. */
    public @Nullable String doubt() {
        if (!confirmedTo.isEmpty()) {
            return "the device confirmed it to " + confirmedTo;
        }
        return open.isEmpty()
                ? null
                : open.stream().map(Holder::host).distinct().collect(Collectors.joining(" and "))
                        + " may still send it";
    }
}
