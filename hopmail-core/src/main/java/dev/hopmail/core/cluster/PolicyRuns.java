package dev.hopmail.core.cluster;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The entries of {@link ClusterMap#revoked} that stand for changes of the {@link Policy}, and bar nobody. A <b>run</b> is the changes
 * that one leader of the roster has made. No history forks within a run, so its latest entry stands for them all.
 *
 * <pre>entry = "policy:" number ":" time [ "+" how many came before it in its run ]</pre>
 *
 * Below level 9 each change is a run of its own.
 */
public final class PolicyRuns {
    private static final String KIND = "policy:";
    private static final char AFTER = '+';

    private PolicyRuns() {}

    /** A run's name, which is its first entry. The time sets it apart from another history's. */
    public static String run(long number, long micros) {
        return KIND + number + ":" + Long.toString(micros, Character.MAX_RADIX);
    }

    public static String next(String run, List<String> revoked) {
        return entry(run, lengths(revoked).getOrDefault(run, 0));
    }

    private static String entry(String run, int before) {
        return before == 0 ? run : run + AFTER + before;
    }

    private static boolean isChange(String entry) {
        return entry.startsWith(KIND);
    }

    private static String runOf(String change) {
        int end = change.indexOf(AFTER);
        return end < 0 ? change : change.substring(0, end);
    }

    private static int before(String entry) {
        int end = isChange(entry) ? entry.indexOf(AFTER) : -1;
        return end < 0 ? 0 : Integer.parseInt(entry.substring(end + 1));
    }

    private static Map<String, Integer> lengths(Collection<String> revoked) {
        Map<String, Integer> lengths = new HashMap<>();
        revoked.stream()
                .filter(PolicyRuns::isChange)
                .forEach(change -> lengths.merge(runOf(change), before(change) + 1, Math::max));
        return lengths;
    }

    /** How many revocations and changes the list stands for. That never falls, so a map with fewer lacks one. */
    public static int count(List<String> revoked) {
        return (int) revoked.stream().filter(entry -> !isChange(entry)).count()
                + lengths(revoked).values().stream().mapToInt(Integer::intValue).sum();
    }

    /** Whether the one list stands for each change of the other. */
    public static boolean covers(Collection<String> one, Collection<String> other) {
        Map<String, Integer> lengths = lengths(one);
        return lengths(other).entrySet().stream()
                .allMatch(run -> lengths.getOrDefault(run.getKey(), 0) >= run.getValue());
    }

    /** The same, and it has every other entry too. */
    public static boolean coversAll(Set<String> one, Collection<String> other) {
        return covers(one, other) && other.stream().allMatch(entry -> isChange(entry) || one.contains(entry));
    }

    /** The list, without the entries that those newcomers follow. */
    static List<String> folded(List<String> revoked, List<String> added) {
        Set<String> followed = added.stream()
                .filter(entry -> before(entry) > 0)
                .map(change -> entry(runOf(change), before(change) - 1))
                .collect(Collectors.toSet());
        return followed.isEmpty()
                ? revoked
                : revoked.stream().filter(entry -> !followed.contains(entry)).toList();
    }

    /** With an entry for each change, since 0.7.0 takes the list's length for its {@link #count}. */
    public static List<String> spelledOut(Collection<String> revoked) {
        return revoked.stream()
                .flatMap(entry -> before(entry) == 0
                        ? Stream.of(entry)
                        : IntStream.rangeClosed(0, before(entry)).mapToObj(each -> entry(runOf(entry), each)))
                .distinct()
                .toList();
    }
}
