package dev.hopmail.core.node;

/**
 * Part of a member's state cannot be read back from its {@link SpillDisk}. The core never catches it. Whoever runs the member
 * must give it no further call, and start it afresh from its snapshot and its log.
 */
public final class SpillDamage extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SpillDamage(String message) {
        super(message);
    }
}
