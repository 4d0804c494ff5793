package dev.hopmail.core.supervisor;

import dev.hopmail.core.group.Member;
import dev.hopmail.core.group.ServerHealth;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterFrame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Looks for faults that heartbeats do not show: a member of this server whose loop is stuck, and a fellow server that takes no
 * new links. It runs on the supervisor's thread, which carries no load.
 */
public final class Watchdog {
    private static final int STUCK_BEATS = (int) (Verdict.STUCK_NANOS / RosterFrame.HEARTBEAT_NANOS);
    /** In one beat, and so 20 a second. That is more than its fellows' own dials, and far less than one thread can do. */
    private static final int CROWD_HANDSHAKES = 4;

    /** Less than it takes to find a server unreachable, so that such a caller came while the fault lasted. */
    private static final long ENTERED_BEATS = 5_000_000_000L / RosterFrame.HEARTBEAT_NANOS;

    /**
     * How this server's own members are.
     *
     * @param nanos when that was found, by the server's monotonic clock
     * @param stuck the groups whose loops have taken no step for {@link #STUCK_NANOS}
     * @param stalled the groups that it leads, and that cannot commit
     */
    public record Verdict(long nanos, List<Integer> stuck, List<Integer> stalled) {
        public static final long STUCK_NANOS = 10_000_000_000L;
    }

    private final Env env;
    private final Members members;
    private final Map<String, DialCheck> dials = new TreeMap<>();
    private final Map<String, List<Integer>> stuckElsewhere = new HashMap<>();
    /** In beats, so that a pause of the whole process is not blamed on a loop. */
    private final Map<Integer, Integer> unanswered = new TreeMap<>();

    private final Set<Integer> stalled = new TreeSet<>();
    private List<Integer> stuck = List.of();
    private long handshakes;
    private boolean crowded;
    private long beatsWithoutCaller;

    Watchdog(Env env, Members members) {
        this.env = env;
        this.members = members;
    }

    void watch(Set<String> fellows) {
        dials.keySet().retainAll(fellows);
        stuckElsewhere.keySet().retainAll(fellows);
        fellows.forEach(name -> dials.computeIfAbsent(name, _ -> new DialCheck(env, name)));
    }

    Verdict beat(Set<Integer> groups, Map<String, String> addresses) {

        dials.forEach((name, dial) -> dial.beat(addresses.getOrDefault(name, "")));
        stuckElsewhere.keySet().removeAll(those(DialCheck::silent));
        countHandshakes();
        ServerHealth others = new ServerHealth(
                those(DialCheck::fails),
                those(DialCheck::failedLately),
                those(DialCheck::prompt),
                Map.copyOf(stuckElsewhere),
                beatsWithoutCaller < ENTERED_BEATS);
        unanswered.keySet().retainAll(groups);
        stalled.retainAll(groups);
        for (int group : groups) {
            if (unanswered.merge(group, 1, Integer::sum) == 1) {
                members.visit(group, member -> check(group, member, others));
            }
        }
        List<Integer> before = stuck;
        stuck = groups.stream()
                .filter(group -> unanswered.getOrDefault(group, 0) > STUCK_BEATS)
                .toList();
        if (!before.containsAll(stuck)) {
            env.log("this server's members of groups " + stuck + " are stuck: their loops take no steps");
        }
        return new Verdict(env.nanos(), stuck, List.copyOf(stalled));
    }

    private void countHandshakes() {
        long before = handshakes;
        handshakes = env.handshakesAnswered();
        beatsWithoutCaller = handshakes > before ? 0 : beatsWithoutCaller + 1;
        crowded = handshakes - before >= CROWD_HANDSHAKES;
    }

    /** Whether this server is taking in many callers, so that one which must wait has not been shut out. */
    boolean crowded() {
        return crowded;
    }

    /** On the member's thread. */
    private void check(int group, Member<?> member, ServerHealth others) {
        boolean commits = member.checkHealth(others);
        env.execute(() -> {
            unanswered.remove(group);
            if (commits) {
                stalled.remove(group);
            } else {
                stalled.add(group);
            }
        });
    }

    private Set<String> those(Predicate<DialCheck> test) {
        return dials.entrySet().stream()
                .filter(dial -> test.test(dial.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** For the other servers, whose members can still answer a request for status. */
    List<Integer> stuckToReport() {
        return stuck;
    }

    /** True if that answers one of its own dials, and so says nothing of the line's round trip. */
    boolean takes(Link link, RosterFrame.Pong pong) {
        DialCheck dial = dials.get(link.peer().name());
        if (dial == null) {
            return false;
        }
        stuckElsewhere.put(link.peer().name(), pong.stuck());
        boolean own = dial.answeredOn(link);
        dial.heard(pong);
        return own;
    }

    void closed(Link link) {
        dials.values().forEach(dial -> dial.closed(link));
    }
}
