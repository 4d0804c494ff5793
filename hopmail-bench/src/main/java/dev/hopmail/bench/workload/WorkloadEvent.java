package dev.hopmail.bench.workload;

import org.jspecify.annotations.Nullable;

/**
 * An {@code [[event]]} table.
 *
 * @param peer null for everything outside {@code on}
 * @param mbit 0 for no cap
 * @param frozen the share of the time for which {@code starve} stops a process
 */
public record WorkloadEvent(
        Action action,
        Selector on,
        int group,
        int count,
        Disk disk,
        @Nullable Selector peer,
        long delay,
        long jitter,
        Real loss,
        Real mbit,
        long skew,
        Real drift,
        Real frozen,
        Timing timing) {

    /** The values of {@code do}. */
    public enum Action {
        KILL,
        BLACKOUT,
        PAUSE,
        PARTITION,
        ONE_WAY,
        LINK,
        SLOW_DISK,
        STARVE,
        CLOCK,
        DRAIN,
        FAULT,
        ADD_SERVER,
        BACKUP;

        public boolean stops() {
            return this == KILL || this == BLACKOUT || this == PAUSE;
        }

        public boolean cutsOff() {
            return this == PARTITION || this == ONE_WAY;
        }
    }

    /** The values of {@code disk}. */
    public enum Disk {
        INTACT,
        EMPTY,
        OLD
    }

    public String describe() {
        if (action == Action.BACKUP) {
            return Units.word(action);
        }
        return Units.word(action) + " " + on.text() + (disk == Disk.INTACT ? "" : " (" + Units.word(disk) + " disk)");
    }
}
