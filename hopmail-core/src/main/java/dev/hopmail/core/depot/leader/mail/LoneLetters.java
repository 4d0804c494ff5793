package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.state.CompactRecords;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.route.EnvelopeBytes;
import dev.hopmail.core.route.Hints;
import dev.hopmail.core.route.Place;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.store.Name;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The fast path, for a letter that is alone in its queue, as nearly all are. It is sent, and settled by its answer, with no
 * queue and no {@link Transmission}. Whatever else happens to it, it first becomes a transmission.
 */
public final class LoneLetters {
    // After that a lone letter becomes a transmission, in time for the backstop to ask after it.
    private static final long LONE_NANOS = 400_000_000;

    /** What this needs of {@link OutboxSender}. */
    interface Queues {
        /** Gives the queue a transmission, unless it has one. */
        void track(Resident sender, ReceiverQueue queue);

        /** The lone letter that it took over has been saved. */
        void savedFirst(Transmission transmission);

        void creditReturned(Channel channel);
    }

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final Router router;
    private final Channels channels;
    private final Waitlists waitlists;
    private final Queues queues;
    private final LoneRounds lone;
    private final Name receiverName = new Name();

    LoneLetters(
            GroupContext<DepotRecord> context,
            DepotState state,
            Router router,
            Channels channels,
            Waitlists waitlists,
            Queues queues) {
        this.context = context;
        this.state = state;
        this.router = router;
        this.channels = channels;
        this.waitlists = waitlists;
        this.queues = queues;
        this.lone = new LoneRounds(context.env().random());
    }

    /** A letter has been sent to a receiver for whom no other waits. */
    public void send(Resident sender, StoredEntry letter, long now) {
        if (!transmit(sender, letter.peer(receiverName), letter, now)) {
            queues.track(sender, Objects.requireNonNull(sender.outbox().queueWith(letter.seq())));
        }
    }

    /** False if it must wait, or has anything else unusual about it. */
    private boolean transmit(Resident sender, Name receiver, StoredEntry letter, long now) {
        if (letter.bytes() >= Channels.BULK_BYTES
                || sender.outbox().size() > OutboxSender.FEW_LETTERS
                || waitlists.bars(receiver)) {
            return false;
        }
        long hintKey = Hints.key(receiver);
        Place place = router.bestPlace(receiver, hintKey, Place.UNKNOWN);
        if (place.incarnation() == 0) {
            place = router.addresses().placeOf(hintKey);
        }
        int group = place.incarnation() == 0 ? context.topology().homeOf(receiver.toString()) : place.depot();
        Channel channel = channels.to(group, false);
        if (group == context.group() || !channel.hasCredit() || channel.waiting.size() > 0) {
            return false;
        }
        LoneRounds.Sent sent = lone.add(AgentSession.of(sender), letter.seq());
        sent.attachment = sender.attachment;
        sent.sentAt = now;
        sent.depot = place.depot();
        sent.incarnation = place.incarnation();
        sent.hintKey = router.hints().isRenewed(hintKey) ? 0 : hintKey;
        sent.channel = channel.number;
        sent.sentTo = group;
        sent.legs = 1;
        sent.charge = (int) Credits.cost(letter.bytes());
        channel.charge(sent.charge);
        router.sendMail(group, receiver, place, sender, letter, Lanes.NONE, Lanes.UNVOUCHED, sent.round);
        return true;
    }

    /** Whether mail of that round was sent as a lone letter. */
    public static boolean wentAlone(long round) {
        return LoneRounds.isRound(round);
    }

    /** Takes an acknowledgment if it is for a lone letter, which needs no look at its sender. */
    public boolean saved(EnvelopeBytes answer) {
        LoneRounds.Sent sent = lone.inRound(answer.round());
        if (sent == null || !sent.unanswered() || sent.seq != answer.seq()) {
            return false;
        }
        router.learn(answer);
        settle(sent, context.env().nanos());
        return true;
    }

    public void saved(RouteFrame.Saved saved) {
        long now = context.env().nanos();
        for (int i = 0; i < saved.rounds().size(); i++) {
            long round = saved.rounds().get(i);
            LoneRounds.Sent sent = lone.inRound(round);
            Transmission transmission = lone.takenOver.get(round);
            if (sent != null && sent.unanswered()) {
                if (sent.hintKey != 0) {
                    router.hints().learn(sent.hintKey, sent.depot, sent.incarnation);
                }
                settle(sent, now);
            } else if (transmission != null) {
                queues.savedFirst(transmission);
            }
        }
    }

    private void settle(LoneRounds.Sent sent, long now) {
        sent.saved = true;
        CompactRecords.writeSettle(context.proposeInPlace(false), sent.attachment, sent.seq);
        Channel channel = returnCredit(sent);
        channel.answered(sent.sentAt, now);
        queues.creditReturned(channel);
    }

    private Channel returnCredit(LoneRounds.Sent sent) {
        Channel channel = channels.get(sent.channel);
        channel.charge(-sent.charge);
        sent.charge = 0;
        return channel;
    }

    /** Gives an unanswered lone letter a transmission, unless it has been recalled. */
    private void track(LoneRounds.Sent sent) {
        Resident sender = state.attached(sent.attachment);
        ReceiverQueue queue = sender == null ? null : sender.outbox().queueWith(sent.seq);
        if (sender != null && queue != null) {
            queues.track(sender, queue);
        }
        returnCredit(sent);
    }

    /** Gives a new transmission its queue's first letter, if that went alone. */
    void handOver(Transmission transmission) {
        LoneRounds.Sent sent = lone.find(AgentSession.of(transmission.sender), transmission.queue.seq(0));
        if (sent != null) {
            transmission.takeOver(lone, sent, channels.get(sent.channel));
        }
    }

    /** Gives a transmission to each unanswered letter that is charged to that group. */
    void handOver(int group) {
        lone.forEachUnanswered(sent -> {
            if (channels.get(sent.channel).group == group) {
                track(sent);
            }
        });
    }

    /** Moves a letter's charge to where it has been forwarded. Gives the transmission that must see to that instead, if there is one. */
    @Nullable
    Transmission forwarded(RouteFrame.Forwarded.Leg leg, boolean lost) {
        LoneRounds.Sent sent = lone.inRound(leg.round());
        if (sent != null && sent.unanswered() && leg.number() > sent.legs) {
            if (lost) {
                track(sent);
            } else {
                moveCharge(sent, leg);
            }
        }
        return lone.takenOver.get(leg.round());
    }

    private void moveCharge(LoneRounds.Sent sent, RouteFrame.Forwarded.Leg leg) {
        Channel from = channels.get(sent.channel);
        Channel to = channels.to(leg.group(), false);
        from.charge(-sent.charge);
        to.charge(sent.charge);
        sent.channel = to.number;
        sent.legs = leg.number();
        if (leg.place().incarnation() > sent.incarnation) {
            sent.depot = leg.place().depot();
            sent.incarnation = leg.place().incarnation();
        }
        from.answered(sent.sentAt, context.env().nanos());
        queues.creditReturned(from);
    }

    void tick(long now) {
        lone.expire(now - LONE_NANOS, this::track);
    }
}
