package dev.hopmail.core.source;

import dev.hopmail.api.Limits;
import dev.hopmail.core.codec.Since;

/**
 * A span of a source within which positions only rise: a device's boot, or a log's epoch.
 *
 * @param boot a boot's id, or empty. Boots have no order
 * @param number a log's epoch, or -1. A higher one ends all lower ones
 */
@Since(8)
public record Epoch(String boot, long number) {
    /** The one span of a source that names none. */
    public static final Epoch ONLY = new Epoch("", -1);

    public static Epoch ofBoot(String id) {
        if (Limits.checkText("a boot's", id).length() > Limits.BOOT_CHARS) {
            throw new IllegalArgumentException(
                    "a boot's id may have " + Limits.BOOT_CHARS + " characters, not " + id.length());
        }
        return new Epoch(id, -1);
    }

    public static Epoch ofLog(long number) {
        if (number < 0) {
            throw new IllegalArgumentException("an epoch must be at least 0, not " + number);
        }
        return new Epoch("", number);
    }

    /** Throws {@link IllegalArgumentException} for one that no declaration gives. */
    public void check() {
        if (!equals(isBoot() ? ofBoot(boot) : isOfLog() ? ofLog(number) : ONLY)) {
            throw new IllegalArgumentException("a record has a boot or an epoch from 0 up, and not both");
        }
    }

    public boolean isBoot() {
        return !boot.isEmpty();
    }

    public boolean isOfLog() {
        return number >= 0;
    }

    public boolean isOnly() {
        return !isBoot() && !isOfLog();
    }

    /** Whether both are a log's, and the other is the later. */
    public boolean precedes(Epoch other) {
        return isOfLog() && number < other.number;
    }

    /** For people. It is empty for {@link #ONLY}. */
    public String text() {
        return isBoot() ? "boot " + boot : isOfLog() ? "epoch " + number : "";
    }
}
