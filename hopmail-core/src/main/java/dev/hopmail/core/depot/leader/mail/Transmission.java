package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Place;
import org.jspecify.annotations.Nullable;

/**
 * How far one queue of an outbox has been sent. Until all of it is acknowledged it is on exactly one list: a channel's
 * unanswered or waiting mail, a receiver's waitlist, or the mail that is being recalled.
 */
public final class Transmission implements ReceiverQueue.Tracker {

    final Resident sender;
    final ReceiverQueue queue;

    // Letters after acknowledgedSeq, through sentSeq, are unanswered and charged to the channel.
    long acknowledgedSeq;
    long sentSeq;
    long highestSentSeq;
    int unansweredLetters;
    long unansweredBytes;

    @Nullable
    Channel channel;

    /** The group that its letters were last sent to. A forwarder may have passed them, and so their charge, to another. */
    int sentTo;
    /** How far they are known to have come, as {@code Envelope.legs}. */
    int legs;

    /** Rises whenever it goes back, so that it does so once for each loss and not once for each letter. */
    long round;
    // While its first letter is unanswered and went alone, under a round of its own.
    private @Nullable LoneRounds lone;
    private long loneRound;
    long loneSeq;

    /** The newest place known of the receiver. A hint would expire during a long wait. */
    Place place = Place.UNKNOWN;

    /** The receiver's incarnation at a depot that has turned its mail back, and knows of no other place. Otherwise 0. */
    long vacated;

    /** The letter whose round trip is being timed, or 0. */
    long timedSeq;

    long timedAt;
    /** When it was last heard of or looked at, and how often it has been looked at since. */
    long checkedAt;

    int checks;

    /** A letter that was refused or doubted. Nothing is sent until the record about it has committed. */
    long disputedSeq;

    long vouchedSeq;
    long vouchedSweeps;
    /** Its queue has, or had, a letter that creates the receiver. */
    boolean creates;
    /** Whether it counts among its sender's {@code longQueues}. */
    boolean tooLong;

    // The least that its queue has held since its receiver's depot was last away. Only what lies on top of that slows
    // anyone.
    int excusedLetters;
    long excusedBytes;

    Waitlists.@Nullable Waitlist waitlist;
    Waitlists.@Nullable Waitlist releasedBy;
    /** Letters that it may send although others wait for its receiver. */
    int allowance;
    /** Its part of its sender's {@code waitingBytes}. */
    long waitingBytes;

    @Nullable
    TransmissionList list;

    @Nullable
    Transmission before;

    @Nullable
    Transmission after;

    Transmission(Resident sender, ReceiverQueue queue, long round) {
        this.sender = sender;
        this.queue = queue;
        this.round = round;
    }

    static @Nullable Transmission of(ReceiverQueue queue) {
        return (Transmission) queue.tracker;
    }

    /** Why that queue's mail is still in its outbox. */
    public static String reason(ReceiverQueue queue) {
        Transmission transmission = of(queue);
        if (transmission == null) {
            return "sent a moment ago";
        }
        return transmission.list == null ? "saved, and about to be removed" : transmission.list.reason.get();
    }

    /** Whether the queue's mail has for some time found no agent of that name. */
    public static boolean awaitsUnknownName(ReceiverQueue queue) {
        Transmission transmission = of(queue);
        return transmission != null && Waitlists.awaitsUnknownName(transmission);
    }

    /** Carries on from where the first letter of its queue got by itself. */
    void takeOver(LoneRounds from, LoneRounds.Sent sent, Channel used) {
        place = new Place(sent.depot, sent.incarnation);
        highestSentSeq = sent.seq;
        if (sent.saved) {
            acknowledgedSeq = sent.seq;
            sentSeq = sent.seq;
        } else if (sent.unanswered()) {
            lone = from;
            loneRound = sent.round;
            loneSeq = sent.seq;
            from.takenOver.put(loneRound, this);
            sentSeq = sent.seq;
            channel = used;
            sentTo = sent.sentTo;
            legs = sent.legs;
            unansweredLetters = 1;
            unansweredBytes = sent.charge;
            sent.charge = 0;
            timedSeq = sent.seq;
            timedAt = sent.sentAt;
            checkedAt = sent.sentAt;
            used.unanswered.addLast(this);
        }
    }

    /** Whether it has not gone back since it sent mail in that round. */
    boolean isIn(long sentIn) {
        return sentIn == round || (lone != null && sentIn == loneRound);
    }

    private void endLoneRound() {
        if (lone != null) {
            lone.takenOver.remove(loneRound);
            lone = null;
        }
    }

    /** Adds unanswered letters, or takes them away. */
    void charge(int letters, long bytes) {
        unansweredLetters += letters;
        unansweredBytes += bytes;
        Invariant.check(
                unansweredLetters >= 0 && (unansweredLetters == 0) == (unansweredBytes == 0),
                "exactly the unanswered letters hold credit");
        if (channel != null) {
            channel.charge(bytes);
        }
    }

    void moveChargeTo(Channel next) {
        if (channel != next) {
            if (channel != null) {
                channel.charge(-unansweredBytes);
            }
            next.charge(unansweredBytes);
            channel = next;
        }
    }

    /** Its unanswered letters have gone on to that channel's group. It must be on no list. */
    void forwardedTo(Channel next, int legsSoFar, long now) {
        if (timedSeq != 0 && channel != null) {
            channel.answered(timedAt, now);
        }
        moveChargeTo(next);
        legs = legsSoFar;
        checkedAt = now;
        next.unanswered.addLast(this);
    }

    /** Returns the credit of all that is saved, and says whether that was news. */
    boolean acknowledge(long seq, long now) {
        if (seq <= acknowledgedSeq) {
            return false;
        }
        endLoneRound();
        long through = Math.min(seq, sentSeq);
        if (through == sentSeq) {
            charge(-unansweredLetters, -unansweredBytes);
        } else {
            for (int i = queue.indexAfter(acknowledgedSeq); i < queue.size() && queue.seq(i) <= through; i++) {
                charge(-1, -Credits.cost(queue.bytes(i)));
            }
        }
        if (timedSeq != 0 && timedSeq <= seq && channel != null) {
            channel.answered(timedAt, now);
            timedSeq = 0;
        }
        acknowledgedSeq = seq;
        sentSeq = Math.max(sentSeq, seq);
        checks = 0;
        return true;
    }

    /** Gives up on all that is unanswered, so that it is sent again. */
    void rewind(long newRound) {
        charge(-unansweredLetters, -unansweredBytes);
        sentSeq = acknowledgedSeq;
        timedSeq = 0;
        round = newRound;
        endLoneRound();
    }

    int countedLetters() {
        return Math.max(0, queue.size() - excusedLetters);
    }

    long countedBytes() {
        return Math.max(0, queue.bytes() - excusedBytes);
    }

    long prev(int index) {
        return index == 0 ? Lanes.NONE : queue.seq(index - 1);
    }

    long vouched(int index) {
        return queue.seq(index) == vouchedSeq ? vouchedSweeps : Lanes.UNVOUCHED;
    }

    Body.Mail mail(int index, Place origin) {
        Outbox.Outgoing outgoing = queue.get(index);
        return new Body.Mail(outgoing.letter(), prev(index), vouched(index), round, origin, outgoing.spawn());
    }

    /** The position of the first unacknowledged letter that creates the receiver, or -1. */
    int creation() {
        return queue.creations()
                .filter(seq -> seq > acknowledgedSeq)
                .findFirst()
                .map(queue::indexOf)
                .orElse(-1);
    }
}
