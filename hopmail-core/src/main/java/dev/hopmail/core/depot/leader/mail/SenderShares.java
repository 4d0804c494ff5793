package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.Headroom;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Shares out the room for mail that cannot be sent yet. An agent that has used up its share has its timers held, so a
 * dead depot or a full mailbox slows only those who keep writing to it.
 */
final class SenderShares {
    private static final long BYTES_IN_ALL = 128 << 20;
    private static final long MOST_BYTES = 8 << 20;
    private static final int REVIEWS_PER_TICK = 512;

    private final Headroom headroom;
    private final SequencedSet<Resident> held = new LinkedHashSet<>();
    private int sendersWaiting;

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
        judge(transmission.sender);
    }

    /** A share grows as other senders' mail leaves, which is no event for those that are held. */
    void tick() {
        for (int left = Math.min(held.size(), REVIEWS_PER_TICK); left > 0; left--) {
            Resident sender = held.removeFirst();
            if (sender.session != null) {
                held.add(sender);
                judge(sender);
            }
        }
    }

    private void judge(Resident sender) {
        AgentSession stay = AgentSession.of(sender);
        long share = Math.min(Math.min(BYTES_IN_ALL, headroom.budget() / 8) / Math.max(1, sendersWaiting), MOST_BYTES);
        boolean over = stay.waitingBytes > (stay.timersHeld ? share / 2 : share);
        if (over != stay.timersHeld) {
            stay.timersHeld = over;
            if (over) {
                held.add(sender);
            } else {
                held.remove(sender);
            }
            tell(sender);
        }
    }

    static void tell(Resident sender) {
        HostSessions.tell(
                sender,
                new DepotFrame.HoldTimers(
                        sender.attachment, AgentSession.of(sender).timersWait()));
    }

    int sendersHeld() {
        return held.size();
    }
}
