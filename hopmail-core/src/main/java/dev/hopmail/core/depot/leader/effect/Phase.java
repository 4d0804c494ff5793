package dev.hopmail.core.depot.leader.effect;

/** How far this leader has got with an effect, in one session of its agent's host. One that has none has yet to be tried there. */
sealed interface Phase {
    /** Its last attempt failed, and the next may start at that time. */
    record BackingOff(long retryNanos) implements Phase {}

    /** Its end, or that of an attempt which was never sent, is on its way through the log. */
    record Ending() implements Phase {}

    sealed interface Attempt extends Phase {
        boolean read();
    }

    /** The attempt's release is on its way through the log. */
    record Releasing(boolean read) implements Attempt {}

    /** The host has been told of the attempt, which becomes overdue at that time. */
    record UnderWay(boolean read, long dueMicros) implements Attempt {}

    /** The host's connector has had the attempt for too long. */
    record Overdue(boolean read) implements Attempt {}
}
