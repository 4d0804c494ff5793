package dev.hopmail.core.depot.leader.host;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What {@link HeldTurns} keeps for an agent that has been short of memory. */
final class Holds {
    /** Until that shortage is over, the agent gets no other unless it is back at that footprint. */
    record Loan(int shortage, long repaidAt) {}

    /** Its turn that waits for memory. */
    @Nullable
    Hold hold;

    /** Such turns by their messages' senders, if only those senders' mail waits. */
    Map<String, Hold> passedOver = Map.of();

    /** The last attachment on which a turn was held, which fences the turns behind that. */
    long heldAttachment;

    /** The shortage of memory in which it last grew, and its size when that began. */
    int shortage;

    long footprintBeforeShortage;

    /** Its last turn that was let in for the sake of its mailbox. */
    @Nullable
    Loan loan;

    /** Null until a turn of it has looked like part of a cascade. */
    private @Nullable PassQuota passQuota;

    boolean mayPassOverAnother(long now) {
        if (passQuota == null || passQuota.lapsed(now)) {
            passQuota = new PassQuota(now);
        }
        return passedOver.size() < passQuota.ask(now);
    }
}
