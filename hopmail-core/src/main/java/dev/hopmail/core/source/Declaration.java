package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;

/**
 * What a source has said about the positions of some records.
 *
 * @param countsFrom the first position of a counter that rises by one, or {@link #NO_COUNTER}
 * @param formerName for a device's events, the name under which their host sent them below level 8. Otherwise empty
 * @param onlyAfterJump a record is saved, but delivered only if the counter has jumped just before it
 */
@Since(8)
public record Declaration(Epoch epoch, long countsFrom, String formerName, boolean onlyAfterJump) {
    public static final long NO_COUNTER = -1;
    public static final Declaration NEVER_RESTARTS = new Declaration(Epoch.ONLY, NO_COUNTER, "", false);

    public Declaration in(Epoch other) {
        return new Declaration(other, countsFrom, formerName, onlyAfterJump);
    }

    public Declaration counting(long first) {
        if (first < 0) {
            throw new IllegalArgumentException("a counter begins at 0 or above, not at " + first);
        }
        return new Declaration(epoch, first, formerName, onlyAfterJump);
    }

    public Declaration formerly(String name) {
        return new Declaration(epoch, countsFrom, name, onlyAfterJump);
    }

    public Declaration deliveredOnlyAfterJump() {
        return new Declaration(epoch, countsFrom, formerName, true);
    }

    /** At least its encoded size. */
    public int bytes() {
        return 4 * Long.BYTES + 3 * (epoch.boot().length() + formerName.length());
    }

    public boolean counts() {
        return countsFrom >= 0;
    }
}
