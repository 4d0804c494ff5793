package dev.hopmail.core.depot.leader.host;

import dev.hopmail.api.Limits;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.mail.StoredEntry;

/**
 * The cap on a mailbox, by which an agent that is too slow slows its senders. Mail that gathers while the agent is absent says
 * nothing of its speed, so it is excused: the cap counts only what lies on top of it.
 */
public final class MailboxRoom {
    /** The {@link #fill} of a queue at its cap. */
    public static final long CAP = (long) Limits.MAILBOX_MESSAGES * Limits.QUEUE_BYTES;

    static final long UNMEASURED = -1;

    private MailboxRoom() {}

    /** One measure for both caps: that on messages, and that on bytes. */
    public static long fill(long messages, long bytes) {
        return Math.max(messages * Limits.QUEUE_BYTES, bytes * Limits.MAILBOX_MESSAGES);
    }

    public static boolean isFull(Resident agent) {
        return agent.mailbox().halfFull() && free(agent) <= 0;
    }

    /** What is left of its {@link #CAP}. */
    public static long free(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        long fill = fill(agent.mailbox().waiting(), agent.mailbox().waitingBytes());
        measure(agent, stay, fill);
        if (isAbsent(agent, stay)) {
            return CAP;
        }
        return CAP - fill + stay.excusedFill;
    }

    /** Call it once the entry is in the mailbox. */
    static void saved(Resident agent, AgentSession stay, StoredEntry entry) {
        if (isAbsent(agent, stay)) {
            long messages = agent.mailbox().waiting();
            long bytes = agent.mailbox().waitingBytes();
            long before = fill(messages - 1, bytes - entry.bytes());
            measure(agent, stay, before);
            stay.excusedFill += fill(messages, bytes) - before;
        }
    }

    /** A leader cannot tell how the mail that it found has gathered. It goes by whether the agent turns out to be away. */
    private static void measure(Resident agent, AgentSession stay, long fill) {
        if (!stay.everLoaded && isKnownAbsent(agent, stay)) {
            stay.excusedFill = fill;
        } else if (stay.excusedFill == UNMEASURED) {
            // No more than this, or a slow agent would gain a cap with each hop and each election.
            stay.excusedFill = Math.max(0, fill - CAP);
        } else {
            stay.excusedFill = Math.min(stay.excusedFill, fill);
        }
    }

    public static boolean isAbsent(Resident agent, AgentSession stay) {
        return isKnownAbsent(agent, stay) || (stay.host != null && !stay.host.inSession() && !stay.host.resuming());
    }

    private static boolean isKnownAbsent(Resident agent, AgentSession stay) {
        return !agent.health.mayRun() || stay.parked || stay.host == null || stay.host.shunned();
    }

    /** New mail may take three quarters of the room that handling frees, so a backlog drains even under overload. */
    static void consumed(AgentSession stay, StoredEntry entry) {
        if (stay.excusedFill > 0) {
            stay.excusedFill = Math.max(0, stay.excusedFill - fill(1, entry.bytes()) / 4);
        }
    }
}
