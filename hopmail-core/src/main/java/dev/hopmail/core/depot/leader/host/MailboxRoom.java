package dev.hopmail.core.depot.leader.host;

import dev.hopmail.api.Limits;
import dev.hopmail.core.depot.state.CarriedMail;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Feature;

/**
 * The cap on a mailbox, by which an agent that is too slow slows its senders. Mail that gathers while the agent is absent says
 * nothing of its speed, so it is excused: the cap counts only what lies on top of it.
 */
public final class MailboxRoom {
    /** The {@link #fill} of a queue at its cap. */
    public static final long CAP = (long) Limits.MAILBOX_MESSAGES * Limits.QUEUE_BYTES;

    static final long UNMEASURED = -1;

    private static final long CAP_WHILE_LADEN = CAP / 32;
    /** One that stays this long has stopped carrying. */
    private static final long LADEN_NANOS = 10_000_000_000L;

    private MailboxRoom() {}

    /** One measure for both caps: that on messages, and that on bytes. */
    public static long fill(long messages, long bytes) {
        return Math.max(messages * Limits.QUEUE_BYTES, bytes * Limits.MAILBOX_MESSAGES);
    }

    /**
     * Below level 8 a move between depots copies the mailbox, so an agent that has to keep moving gets slower the further behind it is, and
     * might never catch up. So one that has carried a message through several moves is laden, and new mail waits with its senders.
     */
    public static void landed(Resident agent, Env env) {
        if (!env.levels().has(Feature.MAILBOX_TAILS) && CarriedMail.hasComeFar(agent)) {
            AgentSession stay = AgentSession.of(agent);
            stay.laden = true;
            env.schedule(LADEN_NANOS, () -> stay.laden = false);
        }
    }

    public static long cap(Resident agent) {
        return AgentSession.of(agent).laden ? CAP_WHILE_LADEN : CAP;
    }

    /** Quicker than {@link #isFull}. */
    public static boolean mayBeFull(Resident agent) {
        return agent.mailbox().halfFull() || AgentSession.of(agent).laden;
    }

    public static boolean isFull(Resident agent) {
        return mayBeFull(agent) && free(agent) <= 0;
    }

    /** What is left of its {@link #cap}. */
    public static long free(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        long fill = fill(agent.mailbox().waiting(), agent.mailbox().waitingBytes());
        measure(agent, stay, fill);
        if (isAbsent(agent, stay)) {
            return CAP;
        }
        return stay.laden ? CAP_WHILE_LADEN - fill : CAP - fill + stay.excusedFill;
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
