package dev.hopmail.api;

/** Too much mail already waits for one receiver. If the handler lets it escape, the turn runs again once there is room. */
public final class OutboxFullException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OutboxFullException(String receiver) {
        super(Limits.OUTBOX_MESSAGES + " messages or " + (Limits.QUEUE_BYTES >> 20) + " MiB already wait for "
                + receiver);
    }
}
