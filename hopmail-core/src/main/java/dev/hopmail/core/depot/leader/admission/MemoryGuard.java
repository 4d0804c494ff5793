package dev.hopmail.core.depot.leader.admission;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.depot.leader.host.Passes;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.Headroom;
import dev.hopmail.core.parcel.Shipper;
import dev.hopmail.core.uplink.HostFrame;
import org.jspecify.annotations.Nullable;

/**
 * Decides what may come into a depot, by its members' heaps and disks. While either is short, each agent has a small share of what
 * is left, so that those who filled it wait and the others carry on. See journal/pressure-at-the-source.md.
 */
public final class MemoryGuard {
    /** Timers, outside sends and mailboxes leave the last quarter of heap and disk. */
    static final int NEW_WORK_RESERVE = 4;
    /** Turns on work that is in the cluster already leave the last eighth. */
    static final int HANDLING_RESERVE = 8;
    /** Agents whose mail is being taken leave the last sixteenth of the heap, which is for shares alone. */
    private static final int LAST_RESERVE = 16;
    /** Of the disk they leave less: shares need none, and cached mail goes on spilling after its producers have stopped. */
    private static final int LAST_DISK_RESERVE = 64;

    private static final long LEAST_SHARE = 4 << 10;

    private final Headroom headroom;

    public MemoryGuard(GroupContext<?> context) {
        this.headroom = context.headroom();
    }

    /** Whether the heap is. */
    public boolean isShort() {
        return headroom.spare() < 0;
    }

    /** Negative while the heap or the disk is short. */
    public long roomForNewWork() {
        return headroom.roomAbove(NEW_WORK_RESERVE);
    }

    /** Timers stop two margins past the disk's line and go on at one, so that the shortage is reported for as long as they wait. */
    long roomForTimers() {
        return Math.min(
                headroom.left() - headroom.budget() / NEW_WORK_RESERVE,
                headroom.disk().roomAbove(NEW_WORK_RESERVE) + 2 * margin());
    }

    /** For an agent whose mail is being taken. */
    long lastRoom() {
        return Math.min(lastHeapRoom(), headroom.disk().roomAbove(LAST_DISK_RESERVE));
    }

    long lastHeapRoom() {
        return headroom.left() - headroom.budget() / LAST_RESERVE;
    }

    /** What must be spare before waiting mail is let go, so that it does not start with each flicker of room. */
    public long margin() {
        return Math.min(headroom.budget(), headroom.disk().quota()) / 32;
    }

    /** Whether an agent whose turn waits for room may fetch its tail. Mail in there may free the room, and only mail at hand can pass. */
    public boolean mayFetchForPasses() {
        return headroom.roomAbove(HANDLING_RESERVE) > margin();
    }

    /** Whether one such piece at a time may still come. It spills, so little of it stays in the heap. */
    public boolean mayFetchOnePiece() {
        return headroom.left() > 0 && headroom.disk().roomAbove(LAST_DISK_RESERVE) > margin();
    }

    /** It shrinks with the room, so that however many agents take theirs, some room stays. */
    public long share() {
        return headroom.left() <= 0 ? 0 : Math.max(LEAST_SHARE, headroom.roomAbove(HANDLING_RESERVE) / 512);
    }

    /** What counts against a sender's share, with its mail that has come back. Mail to a neighbour is saved by the sending turn, and so waits in that one's mailbox. */
    public static long waitingMail(Resident sender, @Nullable Resident neighbour) {
        return sender.outbox().footprint()
                + sender.mailbox().returnedFootprint()
                + (neighbour == null ? 0 : neighbour.mailbox().footprint());
    }

    /** Whether a mailbox may grow by that much. */
    public boolean admits(Resident agent, long footprint) {
        return roomForNewWork() >= 0 || agent.mailbox().footprint() + footprint <= share();
    }

    /** The same for that sender's message. One that may pass a waiting turn must get in to do so. */
    public boolean admits(Resident agent, String sender, long footprint) {
        return admits(agent, footprint) || admits(agent, footprint - Passes.passable(agent, sender));
    }

    /** Whether it would handle a message at once. That empties an outbox somewhere, so it is let in even past the budget. */
    public boolean wouldConsume(Resident agent) {
        return agent.mailbox().waiting() == 0 && agent.attachment != 0 && headroom.left() > -headroom.budget() / 8;
    }

    /** A reading that there is no room for counts as a failed attempt. */
    public HostFrame.Performed screen(Resident agent, HostFrame.Performed attempt) {
        return attempt.weight() <= LEAST_SHARE || admits(agent, attempt.weight()) || wouldConsume(agent)
                ? attempt
                : attempt.failed("its value must wait: " + shortage());
    }

    private String shortage() {
        return !isShort() && headroom.disk().isShort() ? headroom.disk().shortage() : headroom.shortage();
    }

    /** The footprint of the largest agent that may hop in. In steps, since each change is announced. */
    public long largestParcel() {
        long largest =
                Math.max(headroom.spare() / Shipper.COPIES, headroom.left() > headroom.budget() / 8 ? share() : 0);
        // Rounded up, by an eighth at most, so that no agent which fits is turned away.
        long step = Math.max(1, Long.highestOneBit(largest) / 8);
        return Math.min(Math.ceilDiv(largest, step) * step, 1 << 30);
    }

    public ServerAnswer.Refused refusal(String what) {
        return new ServerAnswer.Refused(Problem.OVERLOADED, what + " must wait: " + shortage());
    }
}
