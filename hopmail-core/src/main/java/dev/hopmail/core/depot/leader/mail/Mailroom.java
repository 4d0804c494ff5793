package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.leader.admission.MemoryGuard;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.EarlyDelivery;
import dev.hopmail.core.depot.leader.host.MailboxRoom;
import dev.hopmail.core.depot.leader.host.PooledEnvelope;
import dev.hopmail.core.depot.state.CompactRecords;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.FirstMessage;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.EnvelopeBytes;
import dev.hopmail.core.store.Name;

/** Takes envelopes for residents: answers what committed state already can, and proposes the rest. */
public final class Mailroom {
    private static final long DOUBT_NANOS = 5_000_000_000L;

    private final GroupContext<DepotRecord> context;
    private final Router router;
    private final MemoryGuard memory;
    private final EarlyDelivery earlyDelivery;
    private final Acknowledgments acknowledgments;
    private final Name ownName = new Name();

    public Mailroom(GroupContext<DepotRecord> context, Router router, EarlyDelivery earlyDelivery, MemoryGuard memory) {
        this.memory = memory;
        this.context = context;
        this.earlyDelivery = earlyDelivery;
        this.router = router;
        this.acknowledgments = new Acknowledgments(context);
    }

    public void mail(Resident agent, PooledEnvelope mail) {
        // A reply is likely, and this spares it a lookup.
        router.learn(mail);
        Lanes.Verdict byLane = agent.lanes().judge(mail.peer(), mail.seq(), mail.prev(), mail.vouched());
        boolean tight = memory.roomForNewWork() < 0 || agent.mailbox().halfFull() || agent.awaitedFirst != null;
        if (byLane == Lanes.Verdict.REPEAT) {
            context.count(Counter.MESSAGES_DUPLICATE);
            router.answerSaved(agent, mail);
        } else if (tight && mail.decode().body() instanceof Body.Mail decoded && refuses(agent, decoded)) {
            respond(agent, decoded, Body.Verdict.FULL);
        } else if (!earlyDelivery.hand(agent, mail, byLane)) {
            CompactRecords.writeAccept(context.proposeInPlace(true), mail);
        }
    }

    /** The turn on mail that was handed over has committed, and so saved it. */
    public void savedByTurn(Resident agent, EnvelopeBytes mail) {
        context.count(Counter.MESSAGES_EXPRESS);
        if (!acknowledgments.add(agent, mail)) {
            router.answerSaved(agent, mail);
        }
    }

    public void afterEntry() {
        acknowledgments.send();
    }

    /** A closed mailbox returns mail even when full. */
    private boolean refuses(Resident agent, Body.Awaited awaited) {
        boolean noRoom = memory.roomForNewWork() < 0
                && !memory.wouldConsume(agent)
                && !(awaited instanceof Body.Mail mail
                        && memory.admits(agent, mail.sender(), mail.letter().footprint()));
        return (noRoom || MailboxRoom.isFull(agent) || FirstMessage.holdsBack(agent, awaited.sender()))
                && !agent.mailbox().closed();
    }

    public void respond(Resident agent, Body.Mail mail, Body.Verdict verdict) {
        if (verdict == Body.Verdict.FULL) {
            context.count(Counter.MESSAGES_REFUSED);
        }
        if (verdict == Body.Verdict.DOUBT) {
            context.count(Counter.MESSAGES_DOUBTED);
            AgentSession.of(agent).doubtUntil = context.env().nanos() + DOUBT_NANOS;
            respond(agent, mail, verdict, mail.seq(), agent.lanes().sweeps());
        } else {
            router.answer(agent, mail, verdict);
        }
    }

    private void respond(Resident agent, Body.Awaited to, Body.Verdict verdict, long seq, long detail) {
        router.reply(
                to.sender(), to.origin(), new Body.Response(agent.name, router.placeOf(agent), verdict, seq, detail));
    }

    /** Says how far a sender's mail has been saved, once all that came before the probe has had its answer. */
    public void probe(Resident agent, Envelope envelope, Body.Probe probe) {
        context.afterCommit(() -> {
            if (agent.session == null) {
                router.route(envelope);
                return;
            }
            long saved = agent.lanes().last(probe.sender());
            if (saved != Lanes.NONE) {
                respond(agent, probe, Body.Verdict.SAVED, saved, 0);
            }
            if (saved < probe.seq() && !earlyDelivery.hasMailFrom(agent, Name.of(probe.sender()))) {
                router.answer(agent, probe, refuses(agent, probe) ? Body.Verdict.FULL : Body.Verdict.GAP);
            }
        });
    }

    public void askMark(Resident sender, EnvelopeBytes ask) {
        router.answerMark(ask, markFor(sender, ask.peer()));
    }

    private static long markFor(Resident sender, Name receiver) {
        return sender.ended ? Long.MAX_VALUE : sender.outbox().mark(receiver);
    }

    /** Asks for the mark of an idle lane's sender. One that lives here needs no envelopes. */
    void sweep(Resident agent, Name sender) {
        Resident neighbour = router.askMark(agent, sender);
        if (neighbour != null) {
            mark(agent, sender, markFor(neighbour, agent.name(ownName)));
        }
    }

    public void mark(Resident agent, Name sender, long mark) {
        long last = agent.lanes().last(sender);
        // A lane that has been used since the question would raise the floor to the present, and put fresh mail in
        // doubt.
        boolean idle = Sweeper.idle(context).test(last) || agent.ended;
        if (last == Lanes.NONE
                || last > mark
                || !idle
                || context.env().nanos() - AgentSession.of(agent).doubtUntil < 0) {
            return;
        }
        if (agent.attachment == 0) {
            context.proposeLazily(
                    new DepotRecord.Accept(Envelope.of(agent.name, 0, new Body.Mark(sender.toString(), mark))));
        } else {
            CompactRecords.writeForget(context.proposeInPlace(false), agent.attachment, sender, last);
        }
    }
}
