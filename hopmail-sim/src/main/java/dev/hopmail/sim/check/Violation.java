package dev.hopmail.sim.check;

/** A broken promise. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    public Violation(String checker, String detail) {
        super(checker + ": " + detail);
    }
}
