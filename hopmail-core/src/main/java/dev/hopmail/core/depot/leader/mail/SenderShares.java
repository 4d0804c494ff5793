package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.depot.leader.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.Headroom;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.uplink.DepotFrame;

/**
 * Shares out the room for mail that cannot be sent yet. An agent that has used up its share has its timers held, so a
 * dead depot or a full mailbox slows only those who keep writing to it.
 */
final class SenderShares {
    private static final long BYTES_IN_ALL = 128 << 20;
    private static final long MOST_BYTES = 8 << 20;

    private final Headroom headroom;
    private int sendersWaiting;
    private int sendersHeld;

    SenderShares(Headroom headroom) {
        this.headroom = headroom;
    }

    /** Call after any change to a transmission's list or queue. */
    void update(Transmission transmission) {
        ReceiverQueue queue = transmission.queue;
        boolean waits = transmission.list != null && transmission.list.waiting;
        long bytes = waits ? queue.bytes() + (long) Transmission.LETTER_OVERHEAD * queue.size() : 0;
        if (bytes == transmission.waitingBytes) {
            return;
        }
        AgentSession stay = AgentSession.of(transmission.sender);
        sendersWaiting -= Long.signum(stay.waitingBytes);
        stay.waitingBytes += bytes - transmission.waitingBytes;
        sendersWaiting += Long.signum(stay.waitingBytes);
        transmission.waitingBytes = bytes;

        long share = Math.min(Math.min(BYTES_IN_ALL, headroom.budget() / 8) / Math.max(1, sendersWaiting), MOST_BYTES);
        boolean held = stay.waitingBytes > (stay.timersHeld ? share / 2 : share);
        if (held != stay.timersHeld) {
            stay.timersHeld = held;
            sendersHeld += held ? 1 : -1;
            tell(transmission.sender);
        }
    }

    static void tell(Resident sender) {
        HostSessions.tell(
                sender,
                new DepotFrame.HoldTimers(
                        sender.attachment, AgentSession.of(sender).timersWait()));
    }

    int sendersHeld() {
        return sendersHeld;
    }
}
