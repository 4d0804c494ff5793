package dev.hopmail.sim.station;

import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes events that have no numbers. Its contacts bounce within one tick of its clock, so many of them are equal. */
final class Station {
    static final String NAME = "rtu";

    private static final long FIRST_MILLIS = 1_000_000_000_001L;
    private static final int POINTS = 3;

    /** {@code millis} is 0 if it has no time. */
    record Event(int point, boolean on, long millis) {
        Event at(@Nullable Instant time) {
            return new Event(point, on, time == null ? 0 : time.toEpochMilli());
        }

        @Nullable
        Instant time() {
            return millis == 0 ? null : Instant.ofEpochMilli(millis);
        }
    }

    /** What it keeps for one master: all events from {@code acknowledged} on. */
    static final class Buffer {
        int acknowledged;
        /** Rises as a connection ends. */
        int connection;
        /** Whether acknowledgments on the present connection are lost. */
        boolean deaf;

        String host;

        Buffer(String host) {
            this.host = host;
        }

        void hangUp() {
            connection++;
            deaf = false;
        }
    }

    final List<Event> events = new ArrayList<>();
    final List<Buffer> buffers = new ArrayList<>();

    private final World world;
    private final Dice dice;
    private final int tickMillis;
    private final boolean hasUntimedPoint;
    private final boolean[] on = new boolean[POINTS];

    Station(World world, boolean hasUntimedPoint) {
        this.world = world;
        this.hasUntimedPoint = hasUntimedPoint;
        dice = world.dice();
        tickMillis = dice.oneOf(1, 10, 100, 1_000);
    }

    boolean hasCoarseClock() {
        return tickMillis >= 100;
    }

    long tickOf(Event event) {
        return event.millis() / tickMillis;
    }

    void change() {
        int point = dice.between(0, POINTS - 1);
        long millis = (FIRST_MILLIS + world.now() / World.MILLI) / tickMillis * tickMillis;
        for (int left = dice.oneOf(1, 1, 1, 2, 3, 6); left > 0; left--) {
            on[point] = !on[point];
            events.add(new Event(point, on[point], hasUntimedPoint && point == 0 ? 0 : millis));
        }
    }

    /** Reports a change of a point of its own, and a little later again in the other form. */
    void changeTwice(boolean timedFirst) {
        Event timed = new Event(-1 - events.size(), true, FIRST_MILLIS + world.now() / World.MILLI);
        events.add(timedFirst ? timed : timed.at(null));
        world.after(
                dice.anyScale(World.MILLI, 4 * World.SECOND), () -> events.add(timedFirst ? timed.at(null) : timed));
    }

    /** Adds an event that equals no other. */
    Event mark() {
        events.add(new Event(POINTS + events.size(), true, FIRST_MILLIS + world.now() / World.MILLI));
        return events.getLast();
    }
}
