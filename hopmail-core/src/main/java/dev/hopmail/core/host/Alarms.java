package dev.hopmail.core.host;

import dev.hopmail.core.node.Env;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Wakes each guest when its next timer falls due: a binary heap of times and attachments, in flat arrays. */
final class Alarms {
    // Timers that fall due this close together share a wake-up and a packet.
    private static final long GRAIN_MICROS = 1_000;
    // The wall clock may jump, so no wait is trusted for long.
    private static final long LONGEST_MICROS = 500_000;

    private static final long WAITING_MICROS = 2_000;

    // A wake that is due so soon may be the one that has just come.
    private static final long IMMINENT_NANOS = 10_000;

    private static final int RUNG_AT_ONCE = 64;

    private final Env env;
    private final Long2ObjectHashMap<Guest> guests;
    private final long[] rungTimes = new long[RUNG_AT_ONCE];
    private final long[] rungAttachments = new long[RUNG_AT_ONCE];
    private long[] times = new long[64];
    private long[] attachments = new long[64];
    private int size;
    private long wakeNanos;

    Alarms(Env env, Long2ObjectHashMap<Guest> guests) {
        this.env = env;
        this.guests = guests;
        wakeNanos = env.nanos();
    }

    void set(Guest guest, long micros) {
        if (micros < guest.alarmMicros) {
            guest.alarmMicros = micros;
            if (size == times.length) {
                rebuild();
            }
            push(micros, guest.attachment);
        }
    }

    /** Drops the alarms of guests that have left or have an earlier one, and makes room. */
    private void rebuild() {
        int count = size;
        size = 0;
        for (int i = 0; i < count; i++) {
            if (current(i) != null) {
                push(times[i], attachments[i]);
            }
        }
        times = Arrays.copyOf(times, 2 * size + 64);
        attachments = Arrays.copyOf(attachments, times.length);
    }

    private @Nullable Guest current(int index) {
        Guest guest = guests.get(attachments[index]);
        return guest != null && guest.alarmMicros == times[index] ? guest : null;
    }

    private void push(long micros, long attachment) {
        int hole = size++;
        for (; hole > 0 && times[(hole - 1) / 2] > micros; hole = (hole - 1) / 2) {
            move((hole - 1) / 2, hole);
        }
        times[hole] = micros;
        attachments[hole] = attachment;
    }

    private void pop() {
        int last = --size;
        int hole = 0;
        for (int child = 1; child < size; child = 2 * hole + 1) {
            child += child + 1 < size && times[child + 1] < times[child] ? 1 : 0;
            if (times[child] >= times[last]) {
                break;
            }
            move(child, hole);
            hole = child;
        }
        move(last, hole);
    }

    private void move(int from, int to) {
        times[to] = times[from];
        attachments[to] = attachments[from];
    }

    /** Gives each guest whose alarm has come, earliest first. */
    void ring(long micros, Consumer<Guest> due) {
        while (size > 0 && times[0] <= micros) {
            int count = 0;
            for (; count < RUNG_AT_ONCE && size > 0 && times[0] <= micros; count++) {
                rungTimes[count] = times[0];
                rungAttachments[count] = attachments[0];
                pop();
            }
            // In a loop of its own, so that the waits for memory overlap.
            @Nullable Guest[] rung = new Guest[count];
            for (int i = 0; i < count; i++) {
                rung[i] = guests.get(rungAttachments[i]);
            }
            for (int i = 0; i < count; i++) {
                Guest guest = rung[i];
                if (guest != null && guest.alarmMicros == rungTimes[i]) {
                    guest.alarmMicros = Long.MAX_VALUE;
                    due.accept(guest);
                }
            }
        }
    }

    /** Makes sure that the host flushes again in time for the next alarm, or soon if timers are {@code waiting}. */
    void scheduleWake(long micros, boolean waiting) {
        if (size == 0 && !waiting) {
            return;
        }
        long delay = Math.clamp(waiting ? WAITING_MICROS : times[0] - micros, GRAIN_MICROS, LONGEST_MICROS) * 1000;
        long now = env.nanos();
        long left = wakeNanos - now;
        if (left < IMMINENT_NANOS || left - delay > GRAIN_MICROS * 1000) {
            wakeNanos = now + delay;
            env.schedule(delay, () -> {});
        }
    }
}
