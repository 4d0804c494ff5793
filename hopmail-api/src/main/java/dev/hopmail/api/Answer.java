package dev.hopmail.api;

/**
 * How a {@link Wait} ended.
 *
 * @param id that of the command, read or question
 * @param from the agent that was asked, or the device
 * @param value the reply or the reading. It is empty for a command, and unless the status is {@code OK}
 * @param detail why it is not {@code OK}, or what a device said as it confirmed
 */
@NeedsLevel(8)
public record Answer(String id, String from, Status status, Payload value, String detail) {
    /** The order is part of the stored format. */
    public enum Status {
        /** The agent replied, the device acted, or the read has its value. */
        OK,
        /** No reply came in time. The agent may have handled the question, or may still. */
        TIMED_OUT,
        /** The question came back, since its receiver had retired or an operator recalled it. It was never handled. */
        RETURNED,
        /** The agent {@linkplain Turn#reject rejected} the question. The rest of that turn has committed. */
        REJECTED,
        /** The command or read was refused. It has not acted, and never will. */
        REFUSED,
        /** The deadline of the command or read passed. It has not acted, and never will. */
        EXPIRED,
        /** The command may have acted. Neither repeat it nor undo it: a person must look at the device. */
        UNKNOWN
    }

    public boolean ok() {
        return status == Status.OK;
    }

    /** Whether it is certain that nothing happened, and that nothing will. Test this, and not {@code !ok()}, before you compensate. */
    public boolean didNotAct() {
        return status == Status.RETURNED || status == Status.REFUSED || status == Status.EXPIRED;
    }

    /** Whether it has a value of that kind. */
    public boolean is(Class<?> type) {
        return ok() && value.is(type);
    }

    /** Decodes the value. Throws unless it is {@link #ok}, so that a failure can never pass for a zero. */
    public <T> T as(Class<T> type) {
        return present().as(type);
    }

    public <T> T as(ValueType<T> type) {
        return present().as(type);
    }

    private Payload present() {
        if (!ok()) {
            throw new IllegalStateException("this answer has no value: " + this);
        }
        return value;
    }

    /** Such as {@code s1 REFUSED: in local mode}. */
    @Override
    public String toString() {
        return from + " " + status + (detail.isEmpty() ? "" : ": " + detail);
    }
}
