package dev.hopmail.client;

import java.util.Objects;

/** A message that was refused, or whose fate is unknown. */
public final class SendException extends HopmailException {
    private static final long serialVersionUID = 1;

    private final Receipt.Status status;
    private final long number;

    /** Takes a receipt that is not acknowledged. */
    public SendException(Receipt receipt) {
        super(Objects.requireNonNull(receipt.problem()), receipt.detail());
        this.status = receipt.status();
        this.number = receipt.number();
    }

    /** Whether it may be saved all the same. Sending it again as a new message could then apply it twice. */
    public boolean inDoubt() {
        return status == Receipt.Status.UNKNOWN;
    }

    /** Its status is {@code REFUSED} or {@code UNKNOWN}. */
    public Receipt receipt() {
        return new Receipt(status, number, problem(), String.valueOf(getMessage()));
    }
}
