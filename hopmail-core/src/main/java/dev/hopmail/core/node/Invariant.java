package dev.hopmail.core.node;

/** Internal contradictions are bugs. They stop the process rather than let it give a wrong answer. */
public final class Invariant {
    private Invariant() {}

    public static void check(boolean holds, String what) {
        if (!holds) {
            throw new IllegalStateException("broken invariant: " + what);
        }
    }

    public static void atMost(String what, long value, long limit) {
        if (value > limit) {
            throw new IllegalStateException("broken invariant: " + what + " (" + value + " > " + limit + ")");
        }
    }
}
