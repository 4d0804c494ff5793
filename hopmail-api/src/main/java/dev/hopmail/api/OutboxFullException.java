package dev.hopmail.api;

/**
 * Earlier releases threw this from {@link Turn#send}. It remains so that deployed code which catches it still loads.
 *
 * @deprecated An outbox has no cap, so nothing throws it.
 */
@Deprecated
public final class OutboxFullException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OutboxFullException(String receiver) {
        super(Limits.OUTBOX_MESSAGES + " messages or " + (Limits.QUEUE_BYTES >> 20) + " MiB already wait for "
                + receiver);
    }
}
