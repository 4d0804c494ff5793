package dev.hopmail.core.host;

import dev.hopmail.core.uplink.HostFrame;
import java.util.ArrayDeque;

/**
 * Guests whose timer waits for room in the timers' window. Those that are due again as soon as they have fired wait
 * apart, and the two queues share the room equally. So agents that flood or catch up do not make a punctual one wait
 * for all their turns, and are not starved either. See journal/sharing-overload.md.
 */
final class DueTimers {
    private static final long AT_ONCE_MICROS = 1_000;

    private static final class Queue {
        final ArrayDeque<Guest> guests = new ArrayDeque<>();
        // Moving averages. A late agent's timer may send much more than a punctual one's.
        long weight = 4 * HostFrame.Turned.OVERHEAD;
        long lateMicros;
        /** No timer counts as due before this, or one that is set for long ago would claim the depot for its host. */
        long waitingSince;
    }

    private final Queue punctual = new Queue();
    private final Queue repeating = new Queue();
    /** How much more room the repeating have had than the punctual, while both waited. */
    private long lead;

    boolean isEmpty() {
        return punctual.guests.isEmpty() && repeating.guests.isEmpty();
    }

    int size() {
        return punctual.guests.size() + repeating.guests.size();
    }

    void add(Guest guest, long micros) {
        boolean wasRepeating = guest.repeating;
        guest.repeating = guest.dueMicros - AT_ONCE_MICROS <= guest.firedMicros;
        Queue queue = queueOf(guest);
        if (queue.guests.isEmpty()) {
            queue.waitingSince = micros;
            queue.lateMicros = 0;
        }
        if (guest.repeating && !wasRepeating) {
            // Once may be chance, which must not cost a punctual agent a whole round of the flooders.
            queue.guests.addFirst(guest);
        } else {
            queue.guests.add(guest);
        }
    }

    Guest remove(long micros) {
        Queue queue = punctual.guests.isEmpty() ? repeating : punctual;
        if (!punctual.guests.isEmpty() && !repeating.guests.isEmpty()) {
            queue = lead < 0 ? repeating : punctual;
            lead += lead < 0 ? repeating.weight : -punctual.weight;
        }
        Guest guest = queue.guests.remove();
        queue.lateMicros +=
                (micros - Math.min(micros, Math.max(guest.dueMicros, queue.waitingSince)) - queue.lateMicros) / 64;
        return guest;
    }

    private Queue queueOf(Guest guest) {
        return guest.repeating ? repeating : punctual;
    }

    /** What that guest's timer is likely to take of the window. */
    long likelyWeight(Guest guest) {
        return queueOf(guest).weight;
    }

    void fired(Guest guest, long weight) {
        Queue queue = queueOf(guest);
        queue.weight += (weight - queue.weight) / 16;
    }

    /** How long the timers that wait here have been due when they get their room. */
    long lateMicros() {
        return Math.max(
                punctual.guests.isEmpty() ? 0 : punctual.lateMicros,
                repeating.guests.isEmpty() ? 0 : repeating.lateMicros);
    }
}
