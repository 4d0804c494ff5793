package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;

/**
 * What a source has said about the positions of some records.
 *
 * @param countsFrom the first position of a counter that rises by one, or {@link #NO_COUNTER}
 * @param formerName for a device's events, the name under which their host sent them below level 8. Otherwise empty
 * @param onlyAfterJump a record is saved, but delivered only if the counter has jumped just before it
 * @param standby a host reports a device by a grant, and not as the register's. The leader that takes the call sets it
 * @param life the {@link SpoolLife} of a spool that sends a queue's first notice. That leader may make it {@link SpoolLife#DOUBTED},
 *     and the notice is then delivered without a jump too
 * @param moves a count that changes whenever the device leaves a host. That leader sets it too
 * @param shared whether the device has a standby, as that leader knows
 */
@Since(8)
public record Declaration(
        Epoch epoch,
        long countsFrom,
        String formerName,
        boolean onlyAfterJump,
        @Since(9) boolean standby,
        @Since(9) long life,
        @Since(9) long moves,
        @Since(9) boolean shared) {
    public static final long NO_COUNTER = -1;
    public static final Declaration NEVER_RESTARTS =
            new Declaration(Epoch.ONLY, NO_COUNTER, "", false, false, SpoolLife.NONE, 0, false);

    public Declaration in(Epoch other) {
        return new Declaration(other, countsFrom, formerName, onlyAfterJump, standby, life, moves, shared);
    }

    public Declaration counting(long first) {
        if (first < 0) {
            throw new IllegalArgumentException("a counter begins at 0 or above, not at " + first);
        }
        return new Declaration(epoch, first, formerName, onlyAfterJump, standby, life, moves, shared);
    }

    public Declaration formerly(String name) {
        return new Declaration(epoch, countsFrom, name, onlyAfterJump, standby, life, moves, shared);
    }

    public Declaration deliveredOnlyAfterJump() {
        return new Declaration(epoch, countsFrom, formerName, true, standby, life, moves, shared);
    }

    public Declaration byStandby(boolean granted) {
        return new Declaration(epoch, countsFrom, formerName, onlyAfterJump, granted, life, moves, shared);
    }

    public Declaration inLife(long given) {
        return new Declaration(epoch, countsFrom, formerName, onlyAfterJump, standby, given, moves, shared);
    }

    public Declaration wired(long mark, boolean hasStandby) {
        return new Declaration(epoch, countsFrom, formerName, onlyAfterJump, standby, life, mark, hasStandby);
    }

    public boolean hasStandby() {
        return standby || shared;
    }

    /** At least its encoded size. */
    public int bytes() {
        return 6 * Long.BYTES + 3 * (epoch.boot().length() + formerName.length());
    }

    public boolean counts() {
        return countsFrom >= 0;
    }
}
