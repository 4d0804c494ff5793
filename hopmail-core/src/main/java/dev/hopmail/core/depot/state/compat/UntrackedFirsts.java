package dev.hopmail.core.depot.state.compat;

import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.mail.StoredEntry;

/** An agent from before format 4 did not note that its first message waits, and one from format 4 cannot be told from it. */
public final class UntrackedFirsts {
    /** Its creator's depot dated the message, and its own the creation. */
    private static final long SKEW_MICROS = 60_000_000;

    private UntrackedFirsts() {}

    /** A client's has the mailbox's first number. An agent's was sent before the oldest hop that is remembered. */
    public static boolean mayWait(Resident agent) {
        StoredEntry head = agent.mailbox().taken() > 0
                ? null
                : agent.mailbox().entries().findFirst().orElse(null);
        if (head == null || !head.isLetter()) {
            return false;
        }
        return head.fromOutside()
                ? head.seq() == 1
                : head.sentMicros() <= agent.trail().getFirst().micros() + SKEW_MICROS;
    }
}
