package dev.hopmail.core.depot.leader.host;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.Headroom;
import dev.hopmail.core.uplink.HostFrame;

/**
 * Decides what may come into a depot, by its members' memory budgets. While memory is short, each agent has a small
 * allowance out of what is left, so that those who filled it wait and the others carry on. See journal/memory-budget.md.
 */
public final class MemoryGuard {
    private static final long LEAST_ALLOWANCE = 4 << 10;

    private final Headroom headroom;
    /** The footprint of the messages whose turns wait. */
    private long heldMail;

    public MemoryGuard(GroupContext<?> context) {

        this.headroom = context.headroom();
    }

    public boolean isShort() {
        return headroom.spare() < 0;
    }

    /** What must be spare before waiting work is let go, so that it does not start with each flicker of room. */
    public long margin() {
        return headroom.budget() / 32;
    }

    /** It shrinks with the room, so that however many agents take theirs, some room stays. */
    public long allowance() {
        long left = headroom.left();
        return left <= 0 ? 0 : Math.max(LEAST_ALLOWANCE, (left - headroom.budget() / 8) / 512);
    }

    /** Whether that much may be had past an allowance. Three quarters of the reserve stay for the allowances. */
    public boolean lends(long footprint) {
        return headroom.left() - footprint >= headroom.budget() / 16 * 3;
    }

    /** Whether that much would fit but for the agent's own mailbox, and leaves a quarter of the reserve meanwhile. */
    public boolean lendsAgainstMailbox(Resident agent, long footprint) {
        return footprint <= headroom.spare() + agent.mailbox().footprint()
                && headroom.left() - footprint >= headroom.budget() / 16;
    }

    /** Whether a depot may grow by that much in one shortage, so that far more mail gets to where it is used up. */
    public boolean lendsToMoveMail(long footprint) {
        return footprint <= headroom.budget() / 128 && mailMayMove();
    }

    /** Whether a turn may add that much while it hands a message on. Half of the reserve stays for the allowances. */
    public boolean lendsToRelay(long footprint) {
        return headroom.left() - footprint >= headroom.budget() / 8;
    }

    /** A burst in several depots at once can pass the budget, and only moving its mail on can end that. */
    private boolean mailMayMove() {
        return headroom.left() > -headroom.budget() / 8;
    }

    /** Whether a mailbox may grow by that much. */
    public boolean admits(Resident agent, long footprint) {
        return !isShort() || agent.mailbox().footprint() + footprint <= allowance();
    }

    /** Whether it would handle a message at once. That empties an outbox somewhere, so it is let in even past the budget. */
    public boolean wouldConsume(Resident agent) {
        return agent.mailbox().size() == 0 && agent.attachment != 0 && mailMayMove();
    }

    /** The same for one sender's message, which may pass mail that waits for memory. */
    public boolean wouldConsume(Resident agent, String sender) {
        return wouldConsume(agent) || (mailMayPass(agent) && Deliveries.idleFor(agent, sender));
    }

    /** What passes held mail may be held in its turn. So the more of that there is, the less of the last eighth it may take. */
    private boolean mailMayPass(Resident agent) {
        long eighth = headroom.budget() / 8;
        return AgentSession.of(agent).passedOver().isEmpty()
                ? mailMayMove()
                : headroom.left() > Math.min(eighth, 4 * heldMail - eighth);
    }

    /** Negative once those turns no longer wait. */
    public void countHeldMail(long footprint) {
        heldMail += footprint;
    }

    /** A reading that memory has no room for counts as a failed attempt. */
    public HostFrame.Performed screen(Resident agent, HostFrame.Performed attempt) {
        return attempt.weight() <= LEAST_ALLOWANCE || admits(agent, attempt.weight()) || wouldConsume(agent, "")
                ? attempt
                : attempt.failed("its value must wait: " + headroom.shortage());
    }

    /** The footprint of the largest agent that may hop in. In steps, since each change is announced. */
    public long largestParcel() {
        // On its way it is here three times: in pieces, joined, and decoded.
        long largest = Math.max(headroom.spare() / 3, headroom.left() > headroom.budget() / 8 ? allowance() : 0);
        // Rounded up, by an eighth at most, so that no agent which fits is turned away.
        long step = Math.max(1, Long.highestOneBit(largest) / 8);
        return Math.min(Math.ceilDiv(largest, step) * step, 1 << 30);
    }

    public ServerAnswer.Refused refusal(String what) {
        return new ServerAnswer.Refused(Problem.OVERLOADED, what + " must wait: " + headroom.shortage());
    }
}
