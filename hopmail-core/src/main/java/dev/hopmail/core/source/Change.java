package dev.hopmail.core.source;

/**
 * Describes, in 64 bits, a report of a change that its device may send both with and without a time. Only the process that took
 * the first report knows the second for what it is.
 *
 * <pre>
 * digest of the report without its time:32  process:30  young:1  timed:1
 * </pre>
 */
public final class Change {
    public static final long NONE = 0;

    private static final long TIMED = 1;
    private static final long YOUNG = 2;
    private static final long PROCESS = 0xFFFF_FFFCL;
    private static final long DIGEST = -1L << Integer.SIZE;

    private Change() {}

    /** It is {@code young} if its first report may have come before its connection began. */
    public static long of(long digest, long process, boolean young, boolean timed) {
        return (digest & DIGEST) | (process & PROCESS) | (young ? YOUNG : 0) | (timed ? TIMED : 0);
    }

    static boolean isYoung(long change) {
        return (change & YOUNG) != 0;
    }

    /** Whether they may be one change's two reports, which two processes have taken. */
    static boolean mayBeOne(long one, long other) {
        long unlike = one ^ other;
        return (unlike & DIGEST) == 0 && (unlike & TIMED) != 0 && (unlike & PROCESS) != 0 && isYoung(one | other);
    }
}
