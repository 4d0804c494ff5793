package dev.hopmail.core.group;

/**
 * What would delay a group's commits if one member led it.
 *
 * @param lineNanos its round trip to a majority
 * @param stallNanos how long work waits for its processor
 * @param diskNanos how long a sync takes
 * @param hostsNanos its round trip to the group's hosts
 */
public record Slowness(long lineNanos, long stallNanos, long diskNanos, long hostsNanos) {
    private static final long WEAK_MARGIN_NANOS = 5_000_000;
    // The gap between leaving and returning keeps a leader from swinging.
    private static final long GROSS_NANOS = 20_000_000;
    private static final long RETURN_NANOS = 10_000_000;

    boolean outclassedBy(Slowness other) {
        return lineNanos + stallNanos + diskNanos
                > 2 * (other.lineNanos + other.stallNanos + other.diskNanos) + WEAK_MARGIN_NANOS;
    }

    /** Where lines are quiet, a stall of half the margin is clear enough, beyond what the other's way to the hosts would add. */
    boolean grosslyBehind(Slowness other, int lineDiscount) {
        long detourNanos = Math.clamp(other.hostsNanos - hostsNanos, 0, other.lineNanos);
        return against(other, lineDiscount) > 2 * other.against(other, lineDiscount) + GROSS_NANOS
                || (lineDiscount == 1 && stallNanos > 4 * other.stallNanos + GROSS_NANOS / 2 + detourNanos);
    }

    /** Whether even a server that is busy with a depot of its own would do better. */
    boolean crippled() {
        return stallNanos > 2 * GROSS_NANOS || lineNanos + diskNanos > 15 * GROSS_NANOS;
    }

    boolean stallsBeside(Slowness other) {
        return stallNanos > 2 * other.stallNanos + WEAK_MARGIN_NANOS;
    }

    boolean stallsGrosslyBeside(Slowness other) {
        return stallNanos >= 4 * other.stallNanos + GROSS_NANOS;
    }

    boolean nearlyAsQuickAs(Slowness other, int lineDiscount) {
        return against(other, lineDiscount) <= other.against(other, lineDiscount) * 3 / 2 + RETURN_NANOS;
    }

    /** A line is no handicap as far as the other is further from the hosts. */
    private long against(Slowness other, int lineDiscount) {
        return (lineNanos - Math.clamp(other.hostsNanos - hostsNanos, 0, lineNanos)) / lineDiscount
                + stallNanos
                + diskNanos;
    }

    /** A commit waits for a majority's disks, whoever leads. */
    Slowness withDiskOfAtLeast(long nanos) {
        return new Slowness(lineNanos, stallNanos, Math.max(diskNanos, nanos), hostsNanos);
    }

    /** For people: the part in which it is furthest behind the other. */
    String explain(Slowness other, String otherName) {
        long line = lineNanos - other.lineNanos;
        long stall = stallNanos - other.stallNanos;
        long disk = diskNanos - other.diskNanos;
        if (stall >= line && stall >= disk) {
            return compare("work waits %d ms for its processor", stallNanos, other.stallNanos, otherName);
        }
        return disk >= line
                ? compare("its disk takes %d ms to sync", diskNanos, other.diskNanos, otherName)
                : compare("its line takes %d ms to a majority and back", lineNanos, other.lineNanos, otherName);
    }

    private static String compare(String format, long nanos, long otherNanos, String otherName) {
        return format.formatted(nanos / 1_000_000) + ", against " + otherNanos / 1_000_000 + " ms on " + otherName;
    }
}
