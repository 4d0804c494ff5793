package dev.hopmail.core.group;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** For the member that would lead next: a few at a time, it makes the links that it would then need all at once. */
final class StandbyLinks {
    private static final long INTERVAL_NANOS = 3_000_000_000L;
    private static final int GROUPS_AT_ONCE = 4;
    // Some other leader is nearly always slow.
    private static final long PREPARING_NANOS = 250_000_000;

    private final Leaders leaders;
    private final Map<Integer, Long> dueAt = new HashMap<>();
    private final Set<Integer> unanswered = new HashSet<>();
    /** The groups whose answers a handover waits for. */
    private final Set<Integer> awaited = new HashSet<>();

    private long preparedAt;

    StandbyLinks(Leaders leaders) {
        this.leaders = leaders;
    }

    void goRound(long now) {
        leaders.groups().forEach(group -> dueAt.putIfAbsent(group, now));
        dueAt.entrySet().stream()
                .filter(due -> now - due.getValue() >= 0)
                .sorted(Comparator.comparingLong(due -> due.getValue() - now))
                .limit(GROUPS_AT_ONCE)
                .forEach(due -> {
                    int group = due.getKey();
                    leaders.ask(group, unanswered.add(group) ? 1 : Leaders.ALL, leaders.scouting(group, false));
                    due.setValue(now + INTERVAL_NANOS);
                });
    }

    /** This member is about to lead, so it makes them all now. */
    void prepare(Map<Integer, String> leading, long now) {
        awaited.clear();
        preparedAt = now;
        leading.forEach((group, server) -> {
            if (leaders.guess(group, server)) {
                awaited.add(group);
                leaders.ask(group, 1, leaders.scouting(group, true));
            }
        });
    }

    boolean linked(long now) {
        return awaited.isEmpty() || now - preparedAt > PREPARING_NANOS;
    }

    /** Says whether it had asked. */
    boolean answered(int group) {
        boolean wasAwaited = awaited.remove(group);
        return unanswered.remove(group) || wasAwaited;
    }

    /** A failed server sets off handshakes that mail waits for, and these can come after them. */
    void lostLeader(int group, long now) {
        dueAt.put(group, now + INTERVAL_NANOS);
    }
}
