package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.leader.admission.MemoryGuard;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.state.CompactRecords;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.FeedAddress;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.Place;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.store.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends outboxes' mail as credit allows. Mail that cannot go rests in its outbox, on a list, at no cost. A letter is
 * sent again only for a reason: its channel ended, or an answer said that it is missing.
 */
public final class OutboxSender {
    private static final int WINDOW_LETTERS = 512;
    static final int FEW_LETTERS = 16;
    /** What one queue may send in its turn, while others wait for the channel. */
    private static final int TURN_BYTES = 32 << 10;
    // A killed leader is usually replaced sooner.
    private static final long OUTAGE_NANOS = 300_000_000;
    private static final long ALERT_NANOS = 1_000_000_000;
    private static final long LATE_HISTORY_MICROS = 2_000_000;
    private static final int ALERTS = 20;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final Router router;
    private final LoneLetters lone;
    private final Name receiverName = new Name();
    private final Waitlists waitlists;
    private final Backstop backstop;
    private final SenderShares shares;
    private final TimerPasses timerPasses;
    private final Channels channels;
    private final ReturnPace returns;
    private final TransmissionList recalled = new TransmissionList(true, () -> "it is being recalled");
    private final BiConsumer<Resident, ReceiverQueue> onNameMissing;
    private int rounds;

    public OutboxSender(
            GroupContext<DepotRecord> context,
            DepotState state,
            Router router,
            MemoryGuard memory,
            BiConsumer<Resident, ReceiverQueue> onNameMissing) {
        this.onNameMissing = onNameMissing;
        this.context = context;
        this.state = state;
        this.router = router;
        this.waitlists = new Waitlists(context.env(), new Parked());
        this.shares = new SenderShares(context, state, memory, router);
        this.timerPasses = new TimerPasses(context.env(), waitlists);
        this.backstop = new Backstop(context, router);
        this.channels = new Channels(context);
        this.returns = new ReturnPace(context);
        this.lone = new LoneLetters(context, state, router, channels, waitlists, new Queued());
    }

    /** Takes over an outbox, after a landing or a change of leader. */
    public void adopt(Resident sender) {
        for (ReceiverQueue queue : sender.outbox().queues()) {
            Transmission transmission = new Transmission(sender, queue, ++rounds);
            transmission.creates = transmission.creation() >= 0;
            queue.tracker = transmission;
            changed(sender, queue);
        }
    }

    /** Lets go of the outbox of an agent that is about to leave. */
    public void abandon(Resident sender) {
        for (ReceiverQueue queue : sender.outbox().queues()) {
            Transmission transmission = Transmission.of(queue);
            if (transmission != null) {
                transmission.rewind(++rounds);
                finish(transmission);
            }
        }
    }

    public LoneLetters lone() {
        return lone;
    }

    /** The transmission of a queue that is not empty. */
    private Transmission tracked(Resident sender, ReceiverQueue queue) {
        if (Transmission.of(queue) == null) {
            changed(sender, queue);
        }
        return Objects.requireNonNull(Transmission.of(queue));
    }

    /** A queue has grown or shrunk. */
    public void changed(Resident sender, ReceiverQueue queue) {
        Transmission transmission = Transmission.of(queue);
        if (transmission == null && queue.size() == 0) {
            return;
        }
        if (transmission == null) {
            transmission = new Transmission(sender, queue, ++rounds);
            queue.tracker = transmission;
            lone.handOver(transmission);
        }
        if (queue.size() == 0) {
            transmission.rewind(transmission.round);
            finish(transmission);
            return;
        }
        transmission.creates |= queue.spawn(queue.size() - 1) != null;
        if (transmission.disputedSeq != 0 && queue.indexOf(transmission.disputedSeq) < 0) {
            transmission.disputedSeq = 0;
        }
        proceed(transmission, false);
    }

    /** Tells a host that has just loaded an agent what holds it back. */
    public void loaded(Resident sender) {
        if (AgentSession.of(sender).timersWait()) {
            SenderShares.tell(sender);
        }
    }

    public Backpressure backpressure() {
        return shares.backpressure();
    }

    /**
     * Sends what may be sent, and leaves the transmission on the list that says what it waits for.
     *
     * @param served it has waited its turn already, so it goes ahead of others
     */
    private void proceed(Transmission transmission, boolean served) {
        if (transmission.disputedSeq != 0) {
            return;
        }
        ReceiverQueue queue = transmission.queue;
        int next = queue.indexAfter(transmission.sentSeq);
        boolean idle = transmission.unansweredLetters == 0;
        if (next == queue.size()) {
            if (idle) {
                finish(transmission);
            }
        } else if (transmission.sender.outbox().recallOf(queue, queue.seq(next)) != null) {
            // Later mail follows once the recall has taken these letters out.
            if (idle) {
                finish(transmission);
                recalled.addLast(transmission);
            }
        } else if (transmission.allowance == 0 && waitlists.bars(transmission)) {
            if (idle) {
                park(transmission, false);
            }
        } else if (idle || !(transmission.creates && transmission.creation() >= 0)) {
            // A creation travels alone, or the mail around it would be told that the name is unknown.
            Channel channel = channelFor(transmission, next);
            if (channel.hasCredit()
                    && (served || channel.waiting.size() == 0)
                    && channel.fits(context, queue.bytes(next))) {
                transmit(transmission, channel, next);
            } else if (idle) {
                await(transmission, channel, served);
            }
        }
        shares.update(transmission);
    }

    private Channel channelFor(Transmission transmission, int next) {
        String receiver = transmission.queue.receiver();
        transmission.place = router.bestPlace(transmission.queue.entry(next).peer(receiverName), transmission.place);
        if (transmission.vacated != 0
                && transmission.place.incarnation() <= transmission.vacated
                && context.reachable(context.topology().homeOf(receiver))) {
            // That depot had no credit to pass it to the home, and may never have for so large a letter.
            transmission.place = Place.UNKNOWN;
        }
        int group = transmission.queue.spawn(next) != null || transmission.place.incarnation() == 0
                ? context.topology().homeOf(receiver)
                : transmission.place.depot();
        // Small letters behind a large one are as slow as it is.
        boolean bulk = transmission.queue.bytes(next) >= Channels.BULK_BYTES
                || (transmission.unansweredLetters > 0 && Objects.requireNonNull(transmission.channel).bulk);
        return channels.to(group, bulk);
    }

    private void transmit(Transmission transmission, Channel channel, int from) {
        ReceiverQueue queue = transmission.queue;
        long now = context.env().nanos();
        if (transmission.list != channel.unanswered) {
            unlist(transmission);
            transmission.moveChargeTo(channel);
            transmission.checkedAt = now;
            channel.unanswered.addLast(transmission);
        }
        transmission.sentTo = channel.group;
        transmission.legs = 1;
        long most = channel.waiting.size() == 0 ? Long.MAX_VALUE : transmission.unansweredBytes + TURN_BYTES;
        for (int index = from; index < queue.size() && transmission.unansweredLetters < WINDOW_LETTERS; index++) {
            boolean creates = queue.spawn(index) != null;
            if (index > from
                    && (creates
                            || (queue.bytes(index) >= Channels.BULK_BYTES && !channel.bulk)
                            || !channel.fits(context, queue.bytes(index)))) {
                break;
            }
            transmission.sentSeq = queue.seq(index);
            transmission.charge(1, Credits.cost(queue.bytes(index)));
            if (transmission.sentSeq <= transmission.highestSentSeq) {
                context.count(Counter.MESSAGES_RESENT);
            }
            transmission.highestSentSeq = Math.max(transmission.highestSentSeq, transmission.sentSeq);
            if (transmission.timedSeq == 0) {
                transmission.timedSeq = transmission.sentSeq;
                transmission.timedAt = now;
            }
            send(transmission, channel, index);
            boolean allowanceSpent = transmission.allowance > 0 && --transmission.allowance == 0;
            if (allowanceSpent || creates || !channel.hasCredit() || transmission.unansweredBytes >= most) {
                break;
            }
        }
    }

    private void send(Transmission transmission, Channel channel, int index) {
        ReceiverQueue queue = transmission.queue;
        Resident sender = transmission.sender;
        if (queue.spawn(index) != null) {
            router.send(
                    channel.group,
                    queue.receiver(),
                    transmission.place,
                    transmission.mail(index, router.placeOf(sender)));
        } else {
            StoredEntry letter = queue.entry(index);
            router.sendMail(
                    channel.group,
                    letter.peer(receiverName),
                    transmission.place,
                    sender,
                    letter,
                    transmission.prev(index),
                    transmission.vouched(index),
                    transmission.round);
        }
    }

    private void await(Transmission transmission, Channel channel, boolean served) {
        if (transmission.list == channel.waiting) {
            return;
        }
        boolean redirected = transmission.checks > 0;
        unlist(transmission);
        transmission.moveChargeTo(channel);
        long now = context.env().nanos();
        transmission.checkedAt = now;
        if (served && channel.connected()) {
            channel.waiting.addFirst(transmission);
        } else {
            channel.waiting.addLast(transmission);
        }
        if (!redirected && channel.disconnectedNanos(now) > OUTAGE_NANOS) {
            backstop.probe(transmission);
        }
    }

    private void park(Transmission transmission, boolean unknownName) {
        if (!waitlists.isRightlyParked(transmission)) {
            unlist(transmission);
            waitlists.park(transmission, unknownName);
            waitlists.finishRelease(transmission);
            countParked(transmission);
        }
    }

    /** It may never have used a channel, and only that tells whether its receiver's depot is away. */
    private void countParked(Transmission transmission) {
        if (shares.anyAway()) {
            transmission.moveChargeTo(channelFor(transmission, 0));
        }
        shares.update(transmission);
    }

    private void finish(Transmission transmission) {
        unlist(transmission);
        waitlists.finishRelease(transmission);
        shares.update(transmission);
    }

    private static void unlist(Transmission transmission) {
        transmission.waitlist = null;
        if (transmission.list != null) {
            transmission.list.remove(transmission);
        }
    }

    /** Gives a channel's credit to those who wait for it, in turn. */
    private void serve(Channel channel) {
        for (int left = channel.waiting.size(); left > 0 && channel.hasCredit(); left--) {
            Transmission next = channel.waiting.first();
            if (next != null) {
                unlist(next);
                proceed(next, true);
            }
            if (channel.waiting.first() == next) {
                // Its letter needs more credit than there is.
                return;
            }
        }
    }

    public void respond(Resident sender, Envelope envelope, Body.Response response) {
        router.learn(response.receiver(), response.place());
        ReceiverQueue queue = sender.outbox().queueFor(response.receiver());
        Transmission transmission = queue == null ? null : tracked(sender, queue);
        if (transmission == null || response.seq() < transmission.queue.seq(0)) {
            return;
        }
        Channel channel = transmission.channel;
        if (channel != null && transmission.checks > 0 && response.answersProbe()) {
            channel.heardOf(transmission.checkedAt);
        }
        switch (response.verdict()) {
            case SAVED -> saved(transmission, envelope, response.seq());
            case GAP, MOVED, FULL, NO_SUCH_AGENT -> {
                if (transmission.isIn(response.detail())) {
                    goBack(transmission, response);
                }
            }
            case BAD_SPAWN -> {
                Waitlists.noteUnknownName(transmission);
                dispute(transmission, envelope, response.seq());
            }
            case DOUBT, RETIRED, NAME_TAKEN, OVERTAKES -> dispute(transmission, envelope, response.seq());
        }
        if (channel != null) {
            serve(channel);
        }
    }

    private void saved(Transmission transmission, Envelope envelope, long seq) {
        long now = context.env().nanos();
        if (!transmission.acknowledge(seq, now)) {
            return;
        }
        transmission.vacated = 0;
        settle(transmission, envelope, seq);
        TransmissionList list = transmission.list;
        if (transmission.unansweredLetters > 0 && list != null) {
            list.remove(transmission);
            list.addLast(transmission);
            transmission.checkedAt = now;
        }
        proceed(transmission, false);
    }

    /** The short record names no receiver, so its letter must still be there when it is applied, and be quick to find. */
    private void settle(Transmission transmission, Envelope answer, long seq) {
        Resident sender = transmission.sender;
        boolean findable = transmission.disputedSeq == 0
                && sender.outbox().size() - transmission.queue.size() <= FEW_LETTERS
                && transmission.queue.indexOf(seq) >= 0;
        if (findable && sender.attachment != 0) {
            CompactRecords.writeSettle(context.proposeInPlace(false), sender.attachment, seq);
        } else {
            context.proposeLazily(new DepotRecord.Accept(answer));
        }
    }

    /** Its attachment ends, and with it any {@link DepotRecord.Settle} that is on its way. Nothing else would repeat those. */
    public void detaching(Resident sender) {
        for (ReceiverQueue queue : sender.outbox().queues()) {
            Transmission transmission = tracked(sender, queue);
            if (transmission.acknowledgedSeq >= queue.seq(0)) {
                context.proposeLazily(new DepotRecord.Accept(answer(transmission, transmission.acknowledgedSeq)));
            }
        }
    }

    /** The answer that its receiver would give, having saved that much. */
    private static Envelope answer(Transmission transmission, long seq) {
        Body saved = new Body.Response(transmission.queue.receiver(), transmission.place, Body.Verdict.SAVED, seq, 0);
        return Envelope.of(transmission.sender.name, transmission.sender.incarnation, saved);
    }

    /** The mail was not saved, and nobody has kept it. */
    private void goBack(Transmission transmission, Body.Response response) {
        boolean wasSent = transmission.unansweredLetters > 0;
        long named = response.place().incarnation();
        // A home and a depot that cannot reach each other would each send it to the other, again and again.
        boolean triedThere = named != 0 && named <= transmission.vacated;
        if (named != 0) {
            transmission.vacated = 0;
        } else if (response.verdict() == Body.Verdict.MOVED) {
            transmission.vacated = Math.max(transmission.vacated, transmission.place.incarnation());
        }
        transmission.rewind(++rounds);
        int next = transmission.queue.indexAfter(transmission.sentSeq);
        boolean refused = switch (response.verdict()) {
            case GAP -> false;
            // With nowhere better to send it, sending it again would be polling.
            case MOVED ->
                wasSent
                        && next < transmission.queue.size()
                        && (channelFor(transmission, next).group == transmission.sentTo || triedThere);
            default -> true;
        };
        if (refused && next < transmission.queue.size()) {
            park(transmission, response.verdict() == Body.Verdict.NO_SUCH_AGENT);
        } else {
            // The home has just said where the receiver is, so it need not be asked at once.
            transmission.checks = Math.max(1, transmission.checks);
            // Mail that has only been to its home has not yet waited its turn.
            proceed(transmission, !wasSent || !context.topology().homes().contains(transmission.sentTo));
        }
    }

    /** Only a committed record can vouch for a letter, or give it back to its sender. */
    private void dispute(Transmission transmission, Envelope envelope, long seq) {
        if (transmission.disputedSeq == 0
                && seq > transmission.acknowledgedSeq
                && transmission.queue.indexOf(seq) >= 0) {
            transmission.rewind(++rounds);
            transmission.disputedSeq = seq;
            finish(transmission);
            if (envelope.body() instanceof Body.Response response && response.verdict() == Body.Verdict.RETIRED) {
                returns.add(envelope);
            } else {
                context.propose(new DepotRecord.Accept(envelope));
            }
        }
    }

    public void vouched(ReceiverQueue queue, long seq, long sweeps) {
        Transmission transmission = Transmission.of(queue);
        if (transmission != null) {
            transmission.vouchedSeq = seq;
            transmission.vouchedSweeps = sweeps;
            transmission.disputedSeq = 0;
            transmission.rewind(++rounds);
            proceed(transmission, true);
        }
    }

    public void room(RouteFrame.Room room) {
        router.learn(room.receiver(), room.place());
        waitlists.room(room);
    }

    /** Charges mail to the group that has it now, so that a slow depot fills no channel but its own. */
    public void forwarded(RouteFrame.Forwarded.Leg leg) {
        if (leg.place().incarnation() != 0) {
            router.addresses().detoured(leg.receiver(), leg.place().depot());
        }
        router.learn(leg.receiver(), leg.place());
        // The end of that leader's channel has come and gone without it.
        boolean lost = leg.term() < context.termOf(leg.group());
        Transmission transmission =
                LoneRounds.isRound(leg.round()) ? lone.forwarded(leg, lost) : find(leg.sender(), leg.receiver());
        if (transmission == null
                || !transmission.isIn(leg.round())
                || transmission.unansweredLetters == 0
                || leg.number() <= transmission.legs) {
            return;
        }
        Channel from = Objects.requireNonNull(transmission.channel);
        unlist(transmission);
        if (leg.place().incarnation() > transmission.place.incarnation()) {
            transmission.place = leg.place();
        }
        if (lost) {
            transmission.rewind(++rounds);
            proceed(transmission, true);
        } else {
            transmission.forwardedTo(
                    channels.to(leg.group(), from.bulk),
                    leg.number(),
                    context.env().nanos());
        }
        serve(from);
    }

    private @Nullable Transmission find(String senderName, String receiver) {
        Resident sender = state.agent(senderName);
        ReceiverQueue queue = sender == null ? null : sender.outbox().queueFor(receiver);
        return sender == null || queue == null ? null : tracked(sender, queue);
    }

    /** That group has a new leader or a new link, so what was unanswered on its channels is lost. */
    public void channelEnded(int group) {
        long now = context.env().nanos();
        lone.handOver(group);
        for (Channel channel : channels.of(group)) {
            channel.review(context, now);
            List<Transmission> lost = new ArrayList<>();
            for (Transmission next = channel.unanswered.first(); next != null; next = channel.unanswered.first()) {
                next.rewind(++rounds);
                unlist(next);
                lost.add(next);
            }
            lost.forEach(transmission -> proceed(transmission, true));
            serve(channel);
        }
    }

    /** That group has stopped counting as {@linkplain GroupContext#connected connected}. */
    public void leaderLost(int group) {
        channels.disconnected(group);
    }

    public void auditChannels() {
        channels.audit();
    }

    public void tick() {
        long now = context.env().nanos();
        lone.tick(now);
        List<Channel> wentAway = new ArrayList<>();
        channels.tick(now, channel -> {
            if (shares.review(channel, now)) {
                channel.waiting.forEach(shares::update);
                channel.unanswered.forEach(shares::update);
                wentAway.add(channel);
            }
            serve(channel);
        });
        if (!wentAway.isEmpty()) {
            waitlists.forEachAwaitingRoom(this::countParked);
        }
        backstop.tick(channels.active(), now, transmission -> proceed(transmission, false));
        waitlists.tick(now);
        returns.tick();
        shares.tick();
        timerPasses.tick(now);
        backpressure().tick(now);
    }

    /** Checks that no letter has been forgotten, which would leave it in its outbox for ever. */
    public void audit(Resident sender) {
        for (ReceiverQueue queue : sender.outbox().existingQueues()) {
            Transmission transmission = Transmission.of(queue);
            if (transmission != null) {
                Invariant.check(
                        transmission.acknowledgedSeq <= transmission.sentSeq,
                        "only mail that was sent is acknowledged");
                Invariant.check(
                        transmission.list != null
                                || transmission.disputedSeq != 0
                                || queue.indexAfter(transmission.acknowledgedSeq) == queue.size(),
                        "unacknowledged mail waits on a list, or for a record");
            }
        }
    }

    /** Visits the senders whose mail has for some time found no agent of its receiver's name. */
    public void forEachAwaitingName(Consumer<Resident> action) {
        waitlists.forEachAwaitingName(action);
    }

    /** Says what is being held back, and why. */
    public boolean holdsSenders() {
        return shares.sendersHeld() > 0;
    }

    public void addAlerts(List<DepotStatus.Alert> alerts) {
        long now = context.env().nanos();
        for (Channel channel : channels.active()) {
            if (channel.busyNanos(now) > ALERT_NANOS && channel.waiting.size() > 0) {
                alerts.add(new DepotStatus.Alert(
                        "mail-held",
                        "group-" + channel.group,
                        channel.waiting.size() + " queues of mail wait, because " + channel.waiting.reason.get()));
            } else if (hasLateHistory(channel)) {
                alerts.add(new DepotStatus.Alert(
                        "mail-held",
                        "group-" + channel.group,
                        "agents' history waits for their home: " + channel.unanswered.reason.get()));
            }
        }
        waitlists.addAlerts(alerts, ALERTS);
        if (shares.sendersHeld() > 0) {
            alerts.add(new DepotStatus.Alert(
                    "senders-held",
                    "group-" + context.group(),
                    shares.sendersHeld() + " agents' timers wait, because too much of their mail cannot be sent yet"));
        }
    }

    private boolean hasLateHistory(Channel channel) {
        long late = context.env().micros() - LATE_HISTORY_MICROS;
        boolean toHome = context.topology().homes().contains(channel.group);
        for (Transmission sent = toHome ? channel.unanswered.first() : null; sent != null; sent = sent.after) {
            if (FeedAddress.is(sent.queue.receiver()) && sent.queue.oldestMicros() < late) {
                return true;
            }
        }
        return false;
    }

    private final class Queued implements LoneLetters.Queues {
        @Override
        public void track(Resident sender, ReceiverQueue queue) {
            var _ = tracked(sender, queue);
        }

        @Override
        public void savedFirst(Transmission transmission) {
            long seq = transmission.loneSeq;
            Channel channel = Objects.requireNonNull(transmission.channel);
            saved(transmission, answer(transmission, seq), seq);
            serve(channel);
        }

        @Override
        public void creditReturned(Channel channel) {
            serve(channel);
        }
    }

    private final class Parked implements Waitlists.Sender {
        @Override
        public void nameMissing(Transmission transmission) {
            onNameMissing.accept(transmission.sender, transmission.queue);
        }

        @Override
        public void requestRoom(String receiver, String sender, boolean repeat) {
            Body request = new Body.RoomRequest(context.group(), sender);
            if (!repeat) {
                router.send(receiver, request);
            } else if (!router.offer(receiver, request)) {
                return;
            }
            context.count(Counter.ROOM_REQUESTS);
        }

        @Override
        public boolean transmitCreation(Transmission transmission) {
            int index = transmission.creation();
            ReceiverQueue queue = transmission.queue;
            // Letters that are being recalled will soon be gone, and then its message can be the first.
            boolean goes = index >= 0
                    && transmission.sender.outbox().recallOf(queue, queue.seq(0)) == null
                    && (queue.bytes(index) < Channels.BULK_BYTES || spendCredit(queue, index));
            if (goes) {
                Body.Mail mail = transmission.mail(index, router.placeOf(transmission.sender));
                router.sendHome(Envelope.of(transmission.queue.receiver(), 0, mail));
            }
            return goes;
        }

        private boolean spendCredit(ReceiverQueue queue, int index) {
            int home = context.topology().homeOf(queue.receiver());
            long cost = Credits.cost(queue.bytes(index));
            return context.hasCreditFor(home, cost, 0) && context.spendCredit(home, cost);
        }

        @Override
        public void probe(Transmission transmission) {
            backstop.probe(transmission);
        }

        @Override
        public void release(Transmission transmission) {
            unlist(transmission);
            proceed(transmission, false);
        }
    }
}
