package dev.hopmail.api;

/**
 * How the {@link DeviceRead} with this id ended.
 *
 * @param value empty unless it was answered
 * @param detail why it was not answered
 */
public record DeviceReading(String id, String device, Status status, Payload value, String detail) {
    /** The order is part of the disk and wire formats. */
    public enum Status {
        ANSWERED,
        REFUSED,
        EXPIRED
    }

    public boolean answered() {
        return status == Status.ANSWERED;
    }

    /** Decodes the value. Throws if there is none, so that a failed read can never pass for a zero. */
    public <T> T as(Class<T> type) {
        if (!answered()) {
            throw new IllegalStateException(
                    "the read of " + device + " has no value, as it is " + status + ": " + detail);
        }
        return value.as(type);
    }
}
