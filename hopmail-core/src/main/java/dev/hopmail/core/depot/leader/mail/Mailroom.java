package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.leader.AgentSession;
import dev.hopmail.core.depot.leader.MemoryGuard;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;

/** Takes envelopes for residents: answers what committed state already can, and proposes the rest. */
public final class Mailroom {
    private static final long DOUBT_NANOS = 5_000_000_000L;

    private final GroupContext<DepotRecord> context;
    private final Router router;
    private final MemoryGuard memory;
    private final EarlyDelivery earlyDelivery;

    public Mailroom(GroupContext<DepotRecord> context, Router router, EarlyDelivery earlyDelivery, MemoryGuard memory) {
        this.memory = memory;
        this.context = context;
        this.earlyDelivery = earlyDelivery;
        this.router = router;
    }

    public void mail(Resident agent, Envelope envelope, Body.Mail mail) {
        // A reply is likely, and this spares it a lookup.
        router.learn(mail.letter().sender(), mail.origin());
        if (mail.letter().seq() <= agent.lanes().last(mail.letter().sender())) {
            context.count(Counter.MESSAGES_DUPLICATE);
            respond(agent, mail, Body.Verdict.SAVED);
        } else if (refuses(agent, mail)) {
            respond(agent, mail, Body.Verdict.FULL);
        } else if (!earlyDelivery.hand(agent, envelope, mail)) {
            context.propose(new DepotRecord.Accept(envelope));
        }
    }

    /** A closed mailbox returns mail even when full, or retiring could not end two agents' deadlock. */
    private boolean refuses(Resident agent, Body.Awaited awaited) {
        boolean noMemory = memory.isShort()
                && !memory.wouldConsume(agent)
                && !(awaited instanceof Body.Mail mail
                        && memory.admits(agent, mail.letter().footprint()));
        return (noMemory || agent.fullFor(awaited.sender())) && !agent.mailbox().closed();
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
            if (saved < probe.seq() && !EarlyDelivery.hasMailFrom(agent, probe.sender())) {
                router.answer(agent, probe, refuses(agent, probe) ? Body.Verdict.FULL : Body.Verdict.GAP);
            }
        });
    }

    public void askMark(Resident sender, Body.AskMark ask) {
        long mark = sender.ended ? Long.MAX_VALUE : sender.outbox().mark(ask.receiver());
        router.reply(ask.receiver(), ask.place(), new Body.Mark(sender.name, mark));
    }

    public void mark(Resident agent, Envelope envelope, Body.Mark mark) {
        long last = agent.lanes().last(mark.sender());
        // A lane that has been used since the question would raise the floor to the present, and put fresh mail in
        // doubt.
        boolean idle = last < Sweeper.idleBefore(context) || agent.ended;
        if (last != Lanes.NONE
                && last <= mark.mark()
                && idle
                && context.env().nanos() - AgentSession.of(agent).doubtUntil >= 0) {
            context.proposeLazily(
                    agent.attachment == 0
                            ? new DepotRecord.Accept(envelope)
                            : new DepotRecord.Forget(agent.attachment, mark.sender(), last));
        }
    }
}
