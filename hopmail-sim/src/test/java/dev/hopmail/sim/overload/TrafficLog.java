package dev.hopmail.sim.overload;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Observer;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Follows the committed turns of {@link Talker}s, and checks that no message is repeated or overtaken. */
final class TrafficLog implements Observer {
    /**
     * What a turn did.
     *
     * @param finished nothing more falls due to this agent
     * @param sender of the message that it applied, or empty
     */
    public record Note(int sent, boolean finished, String sender, int number, long due) {
        byte[] encode() {
            return Codec.of(Note.class).encode(this);
        }
    }

    record Applied(Team from, String sender, String receiver, long due, long at) {
        double millis() {
            return (at - due) / 1e6;
        }
    }

    private final Fleet fleet;
    private final Map<String, Long> lastTurns = new HashMap<>();
    private final Map<List<String>, Integer> lastNumbers = new HashMap<>();
    private final Map<String, String> ranOn = new HashMap<>();
    private final Set<String> finished = new HashSet<>();
    private final List<Applied> applied = new ArrayList<>();
    private long sent;

    TrafficLog(Fleet fleet) {
        this.fleet = fleet;
    }

    @Override
    public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] bytes) {
        ranOn.put(agent, host);
        if (bytes.length == 0 || turn <= lastTurns.getOrDefault(agent, 0L)) {
            return;
        }
        lastTurns.put(agent, turn);
        Note note = Codec.of(Note.class).decode(bytes);
        sent += note.sent;
        if (note.finished) {
            finished.add(agent);
        }
        if (!note.sender.isEmpty()) {
            applied.add(new Applied(fleet.teamOf(note.sender), note.sender, agent, note.due, fleet.now()));
            Integer last = lastNumbers.put(List.of(note.sender, agent), note.number);
            if (last != null && last >= note.number) {
                fleet.world.fail(new Violation("SenderOrder", agent + " applied " + note + " after number " + last));
            }
        }
    }

    /** How many of a team's agents last ran a turn on that host. */
    long lastRanOn(String host, Team team) {
        return IntStream.range(0, team.size)
                .filter(i -> host.equals(ranOn.get(team.agent(i))))
                .count();
    }

    /** The host on which that agent last ran a turn. */
    String hostOf(String agent) {
        return Objects.requireNonNull(ranOn.get(agent));
    }

    /** The messages that fell due between two seconds, and have been applied. */
    Stream<Applied> dueBetween(int from, int to) {
        return applied.stream().filter(each -> within(each.due, from, to));
    }

    /** Messages that are committed at their senders and not yet applied. */
    long underWay() {
        return sent - applied.size();
    }

    long applied() {
        return applied.size();
    }

    boolean drained(int agents) {
        return finished.size() == agents && underWay() == 0;
    }

    /** Messages applied each second, between two seconds. */
    double goodput(int from, int to) {
        return applied.stream().filter(each -> within(each.at, from, to)).count() / (double) (to - from);
    }

    /** The 99th percentile of latency in milliseconds, for a team's messages that fell due between two seconds. */
    double p99(Team team, int from, int to) {
        return perMille(990, team, from, to);
    }

    /** How many of the messages that fell due between two seconds took longer than that. */
    long laterThan(long millis, int from, int to) {
        return applied.stream()
                .filter(each -> within(each.due, from, to) && each.at - each.due > millis * World.MILLI)
                .count();
    }

    double worst(Team team, int from, int to) {
        return perMille(1_000, team, from, to);
    }

    double perMille(int share, Team team, int from, int to) {
        return perMille(share, dueBetween(from, to).filter(each -> each.from == team));
    }

    static double perMille(int share, Stream<Applied> messages) {
        double[] millis = messages.mapToDouble(Applied::millis).sorted().toArray();
        return millis.length == 0
                ? Double.NaN
                : millis[(int) Math.min(millis.length - 1L, (long) millis.length * share / 1000)];
    }

    private static boolean within(long time, int from, int to) {
        return time >= from * World.SECOND && time < to * World.SECOND;
    }
}
