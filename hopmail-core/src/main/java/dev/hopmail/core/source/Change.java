package dev.hopmail.core.source;

/**
 * Describes, in 64 bits, a report that has no time, or that its device may send without one too. Only the process that took it is
 * sure to know its copy.
 *
 * <pre>
 * digest of the report without its time:32  process:29  twofold:1  young:1  timed:1
 * </pre>
 */
public final class Change {
    public static final long NONE = 0;

    /** In place of a digest. Any report in the other form may be of the same change. */
    public static final long UNKNOWN = 0;

    private static final long TIMED = 1;
    private static final long YOUNG = 2;
    private static final long TWOFOLD = 4;
    private static final long PROCESS = 0xFFFF_FFF8L;
    private static final long DIGEST = -1L << Integer.SIZE;

    private Change() {}

    /** It is {@code young} if its first report may have come before its connection began. */
    public static long of(long digest, long process, boolean young, boolean timed) {
        return (digest & DIGEST) | (process & PROCESS) | TWOFOLD | (young ? YOUNG : 0) | (timed ? TIMED : 0);
    }

    /** Of an event without a time, which its device never sends with one. */
    public static long ofSingle(long digest, long process, boolean young) {
        return of(digest, process, young, false) & ~TWOFOLD;
    }

    /** Whether its other form would be known. */
    static boolean hasDigest(long change) {
        return (change & DIGEST) != UNKNOWN;
    }

    static boolean isYoung(long change) {
        return (change & YOUNG) != 0;
    }

    /** Whether both have no time, and say the same. */
    static boolean areAlike(long one, long other) {
        return ((one ^ other) & DIGEST) == 0 && ((one | other) & TIMED) == 0;
    }

    /** Whether they may be one change's two reports, which two processes have taken. */
    static boolean mayBeOne(long first, long second) {
        long unlike = first ^ second;
        boolean alike = (unlike & DIGEST) == 0 || !hasDigest(first) || !hasDigest(second);
        return alike
                && (first & second & TWOFOLD) != 0
                && (unlike & TIMED) != 0
                && (unlike & PROCESS) != 0
                && isYoung(first | second);
    }
}
