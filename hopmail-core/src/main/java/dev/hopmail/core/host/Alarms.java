package dev.hopmail.core.host;

import dev.hopmail.core.node.Env;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Wakes each guest when its next timer falls due. */
final class Alarms {
    // Timers that fall due this close together share a wake-up and a packet.
    private static final long GRAIN_MICROS = 250;
    // The wall clock may jump, so no wait is trusted for long.
    private static final long LONGEST_MICROS = 500_000;

    private record Alarm(long micros, Guest guest) {}

    private final Env env;
    private final PriorityQueue<Alarm> alarms = new PriorityQueue<>(Comparator.comparingLong(Alarm::micros));
    private int purgeAt = 1024;
    private boolean waking;
    private long wakeNanos;

    Alarms(Env env) {
        this.env = env;
    }

    void set(Guest guest, long micros) {
        if (micros < guest.alarmMicros) {
            guest.alarmMicros = micros;
            alarms.add(new Alarm(micros, guest));
        }
        if (alarms.size() > purgeAt) {
            // Or a far timer would keep the state of every agent that ever passed through.
            alarms.removeIf(Alarms::stale);
            purgeAt = 2 * alarms.size() + 1024;
        }
    }

    private static boolean stale(Alarm alarm) {
        return alarm.guest().dropped || alarm.guest().alarmMicros != alarm.micros();
    }

    void ring(long micros, Consumer<Guest> due) {
        for (Alarm next = alarms.peek(); next != null && next.micros() <= micros; next = alarms.peek()) {
            alarms.remove();
            if (!stale(next)) {
                next.guest().alarmMicros = Long.MAX_VALUE;
                due.accept(next.guest());
            }
        }
    }

    /** Makes sure that the host flushes again in time for the next alarm. */
    void scheduleWake(long micros) {
        Alarm next = alarms.peek();
        if (next == null) {
            return;
        }
        long delay = Math.clamp(next.micros() - micros, GRAIN_MICROS, LONGEST_MICROS) * 1000;
        long at = env.nanos() + delay;
        if (!waking || wakeNanos - at > GRAIN_MICROS * 1000) {
            waking = true;
            wakeNanos = at;
            env.schedule(delay, () -> waking &= wakeNanos != at);
        }
    }
}
