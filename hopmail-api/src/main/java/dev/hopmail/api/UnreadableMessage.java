package dev.hopmail.api;

/** Thrown by {@link Message#as} alone, so unlike state that cannot be read, it says nothing of the next message. */
@NeedsLevel(6)
public final class UnreadableMessage extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    UnreadableMessage(RuntimeException cause) {
        super(cause.getMessage(), cause);
    }
}
