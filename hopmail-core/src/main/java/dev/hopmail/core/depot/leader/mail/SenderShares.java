package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.broadcast.Courier;
import dev.hopmail.core.depot.leader.admission.MemoryGuard;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.Headroom;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Holds the timers of agents that send faster than their mail is taken: those with a long queue, and those that have used up their
 * share of the room for mail that cannot be sent yet. Mail that gathers for a depot that is away does not count.
 */
final class SenderShares {
    private static final long BYTES_IN_ALL = 128 << 20;
    private static final long MOST_BYTES = 8 << 20;
    // Queues are served in turn, and each of a courier's letters is a queue. So others' mail waits behind all of them.
    private static final int COURIERS_PER_SHARE = 64;
    private static final int REVIEWS_PER_TICK = 512;
    // Longer than a killed leader takes to be replaced, so that overload gains nothing from that.
    private static final long AWAY_NANOS = 1_000_000_000;

    private final Headroom headroom;
    private final SequencedSet<Resident> held = new LinkedHashSet<>();
    private final Backpressure backpressure;
    private final Set<Channel> away = new HashSet<>();
    private int sendersWaiting;

    SenderShares(GroupContext<?> context, DepotState state, MemoryGuard memory, Router router) {
        this.backpressure = new Backpressure(context.env(), state, memory, router, this::judge);
        this.headroom = context.headroom();
    }

    Backpressure backpressure() {
        return backpressure;
    }

    /** Says whether its group has just begun to count as away. */
    boolean review(Channel channel, long now) {
        if (channel.disconnectedNanos(now) > AWAY_NANOS) {
            return away.add(channel);
        }
        if (anyAway()) {
            away.remove(channel);
        }
        return false;
    }

    boolean anyAway() {
        return !away.isEmpty();
    }

    /** Call after any change to a transmission's list or queue. */
    void update(Transmission transmission) {
        ReceiverQueue queue = transmission.queue;
        boolean excused = anyAway() && away.contains(transmission.channel);
        transmission.excusedLetters = excused ? queue.size() : Math.min(transmission.excusedLetters, queue.size());
        transmission.excusedBytes = excused ? queue.bytes() : Math.min(transmission.excusedBytes, queue.bytes());
        int letters = transmission.countedLetters();
        long bytes = transmission.countedBytes();
        boolean tooLong = letters >= ReceiverQueue.BACKLOG_MESSAGES || bytes >= ReceiverQueue.BACKLOG_BYTES;
        boolean waits = transmission.list != null && transmission.list.waiting;
        long waitingBytes = waits ? bytes + (long) Credits.OVERHEAD_BYTES * letters : 0;
        if (transmission.waitlist != null && transmission.sender.type.equals(Courier.TYPE)) {
            // Mail that waits for its receiver is ahead of nobody's, so for this a courier has a whole share.
            waitingBytes /= COURIERS_PER_SHARE;
        }
        if (waitingBytes == transmission.waitingBytes && !tooLong && !transmission.tooLong) {
            return;
        }
        AgentSession stay = AgentSession.of(transmission.sender);
        sendersWaiting -= Long.signum(stay.waitingBytes);
        stay.waitingBytes += waitingBytes - transmission.waitingBytes;
        sendersWaiting += Long.signum(stay.waitingBytes);
        stay.longQueues += Boolean.compare(tooLong, transmission.tooLong);
        transmission.waitingBytes = waitingBytes;
        transmission.tooLong = tooLong;
        backpressure.changed(transmission);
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
        if (stay.waitingBytes > 0 && sender.type.equals(Courier.TYPE)) {
            share /= COURIERS_PER_SHARE;
        }
        stay.overShare = stay.waitingBytes > (stay.overShare ? share / 2 : share);
        boolean over = stay.overShare || stay.longQueues > 0 || stay.slowed;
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
