package dev.hopmail.sim.overload;

import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Like agents under open-loop load: a message falls due whether or not its sender can send it. */
final class Team {
    static final long NEVER = Long.MAX_VALUE;

    final String name;
    final int size;
    final List<String> hosts;
    Team receivers = this;

    /** How often each message is passed on, to the receiver's next agent. */
    int relays;

    long hopNanos;
    /** Whether a hop is as likely at any moment, as in the bench. Otherwise none comes within half of {@link #hopNanos}. */
    boolean hopsAnyTime;

    long workNanos;
    int payloadBytes = 100;
    int stateBytes;

    private final NavigableMap<Long, Double> rates = new TreeMap<>(Map.of(0L, 0.0));

    Team(String name, int size, List<String> hosts) {
        this.name = name;
        this.size = size;
        this.hosts = hosts;
    }

    /** Sets the whole team's timer-driven messages a second, from that second on. The last rate must be 0. */
    Team rate(int second, double perSecond) {
        rates.put(second * World.SECOND, perSecond);
        return this;
    }

    String agent(int index) {
        return name + "-" + index;
    }

    /** When one agent's next message falls due. */
    long dueAfter(long time, Dice dice) {
        Long change = rates.higherKey(time);
        if (change == null) {
            return NEVER;
        }
        double rate = rates.floorEntry(time).getValue();
        long due = rate == 0 ? NEVER : time + 1 + dice.around((long) (size * World.SECOND / rate));
        return due < change ? due : dueAfter(change, dice);
    }

    long end() {
        return rates.lastKey();
    }
}
