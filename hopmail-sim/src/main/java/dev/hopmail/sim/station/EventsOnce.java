package dev.hopmail.sim.station;

import dev.hopmail.api.EventGap;
import dev.hopmail.sim.check.Violation;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Each event takes effect once and in order, or a gap stands in its very place. Equal events may be read in any way that fits. */
final class EventsOnce {
    private EventsOnce() {}

    static void checkNoneTwice(List<Station.Event> made, Collection<Object> heard) {
        Map<Object, Integer> left = new HashMap<>();
        made.forEach(event -> left.merge(event, 1, Integer::sum));
        for (Object message : heard) {
            if (message instanceof Station.Event && left.merge(message, -1, Integer::sum) < 0) {
                throw new Violation("EventsOnce", message + " took effect more often than it was made");
            }
        }
    }

    /** Of a station that reports each change in two forms. One acts, in its place, or a gap stands where one of them would. */
    static void checkChanges(List<Station.Event> made, Collection<Object> heard) {
        Set<Integer> acted = new HashSet<>();
        Set<Integer> excused = new HashSet<>();
        int next = 0;
        boolean afterGap = false;
        for (Object message : heard) {
            if (message instanceof Station.Event event) {
                int place = made.indexOf(event);
                if (!acted.add(event.point()) || place < next) {
                    throw new Violation("EventsOnce", event + " came in both its forms, or out of order");
                } else if (afterGap) {
                    made.subList(next, place).forEach(passed -> excused.add(passed.point()));
                }
                next = place + 1;
            }
            afterGap = message instanceof EventGap;
        }
        for (Station.Event event : made) {
            if (!acted.contains(event.point()) && !excused.contains(event.point())) {
                throw new Violation("EventsOnce", event + " is missing, with no gap in its place");
            }
        }
    }

    /** No event comes after one of a later tick of the station's clock, and a tick that lacks events has a gap among or beside them. */
    static void checkTicks(List<Station.Event> made, Collection<Object> heard, ToLongFunction<Station.Event> tickOf) {
        SortedMap<Long, Integer> lacking = new TreeMap<>();
        made.forEach(event -> lacking.merge(tickOf.applyAsLong(event), 1, Integer::sum));
        long tick = 0;
        boolean afterGap = false;
        for (Object message : heard) {
            if (message instanceof Station.Event event) {
                long next = tickOf.applyAsLong(event);
                if (next < tick) {
                    throw new Violation("EventsOnce", event + " came after an event of a later tick");
                }
                lacking.computeIfPresent(next, (_, count) -> count == 1 ? null : count - 1);
                if (afterGap) {
                    lacking.subMap(tick, next + 1).clear();
                }
                tick = next;
            }
            afterGap = message instanceof EventGap;
        }
        if (!lacking.isEmpty()) {
            throw new Violation("EventsOnce", "these ticks lack so many events, and have no gap: " + lacking);
        }
    }

    /** {@code mayBeLost} says which events a gap can excuse. */
    static void checkPlaces(List<Station.Event> made, Collection<Object> heard, Predicate<Station.Event> mayBeLost) {
        // The numbers of events that the messages so far can account for.
        BitSet passed = new BitSet();
        passed.set(0);
        int count = 0;
        for (Object message : heard) {
            BitSet next = new BitSet();
            for (int at = passed.nextSetBit(0); at >= 0; at = passed.nextSetBit(at + 1)) {
                if (message instanceof EventGap) {
                    next.set(at);
                    if (at < made.size() && mayBeLost.test(made.get(at))) {
                        passed.set(at + 1);
                    }
                } else if (at < made.size() && made.get(at).equals(message)) {
                    next.set(at + 1);
                }
            }
            if (next.isEmpty()) {
                int due = passed.nextSetBit(0);
                throw new Violation(
                        "EventsOnce",
                        "message " + count + " is " + message + ", first made as event " + made.indexOf(message)
                                + ", where event " + due + " was due. Before it came "
                                + List.copyOf(heard).subList(Math.max(0, count - 4), count));
            }
            passed = next;
            count++;
        }
        if (!passed.get(made.size())) {
            throw new Violation("EventsOnce", "only " + (passed.length() - 1) + " of " + made.size() + " events came");
        }
    }
}
