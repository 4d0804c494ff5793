package dev.hopmail.core.depot.state;

import dev.hopmail.api.Undeliverable;
import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.depot.state.compat.QueueCaps;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.Recall;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.mail.Spawn;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.store.Name;
import org.jspecify.annotations.Nullable;

/** Applies envelopes: only where their agent is resident as the record is applied, so a frozen agent never changes. */
final class MailRules {
    /** What one record gives back is on disk twice for a while, and the leader can pace only whole records. */
    private static final long LITTLE_BYTES = 1 << 20;

    private final Rules rules;
    private final ClientRules clients;

    MailRules(Rules rules, ClientRules clients) {
        this.rules = rules;
        this.clients = clients;
    }

    void accept(Envelope envelope) {
        Resident agent = rules.state.agent(envelope.to());
        if (agent == null || hasHoppedSinceJudged(agent, envelope)) {
            rules.events.missed(envelope);
            return;
        }
        rules.state.edit(agent);
        switch (envelope.body()) {
            case Body.Mail mail -> rules.events.judged(agent, envelope, mail, save(agent, mail));
            case Body.Response response -> settle(agent, response);
            case Body.Mark mark -> forget(agent, Name.of(mark.sender()), mark.mark());
            case Body.Query query ->
                rules.events.answered(agent, envelope, query.ticket(), clients.apply(agent, query));
            case Body.Bar bar -> bar(agent, bar);
            case Body.Barred barred -> {
                RecallRules.finish(rules, agent, barred);
                rules.events.recalled(agent, barred);
            }
            case Body.Crashed word -> BlameRules.crashed(rules, agent, word.crash());
            case Body.AskMark _, Body.Probe _, Body.RoomRequest _, Body.SlowDown _, Body.AskResolved _ -> {}
        }
        rules.state.recount(agent);
    }

    /** A hop that was ahead in the log may have left the region of the caller's grant, so the leader must judge again. */
    private boolean hasHoppedSinceJudged(Resident agent, Envelope envelope) {
        return envelope.body() instanceof Body.Query query
                && query.ticket().granted() != null
                && envelope.seek() != agent.incarnation
                && Feature.ONE_VERDICT.existsAt(rules.format);
    }

    /** One that comes after its attachment has ended does nothing. The leader has then proposed the answer itself. */
    void settle(long attachment, long seq) {
        Resident sender = rules.state.attached(attachment);
        if (sender == null) {
            return;
        }
        rules.state.edit(sender);
        if (!sender.outbox().settleListed(seq)) {
            ReceiverQueue queue = sender.outbox().queueWith(seq);
            if (queue == null) {
                return;
            }
            sender.outbox().settle(queue, seq);
            rules.events.outboxChanged(sender, queue);
        }
        rules.endIfDrained(sender);
    }

    void forget(long attachment, Name sender, long mark) {
        Resident agent = rules.state.attached(attachment);
        if (agent != null) {
            rules.state.edit(agent);
            forget(agent, sender, mark);
        }
    }

    private void forget(Resident agent, Name sender, long mark) {
        if (agent.lanes().forget(sender, mark)) {
            rules.events.laneForgotten();
        }
    }

    private Body.Verdict save(Resident agent, Body.Mail mail) {
        Entry.Letter letter = mail.letter();
        return switch (agent.lanes().judge(letter.sender(), letter.seq(), mail.prev(), mail.vouched())) {
            case REPEAT -> Body.Verdict.SAVED;
            case EARLY -> Body.Verdict.GAP;
            case DOUBT -> Body.Verdict.DOUBT;
            case NEXT -> {
                if (agent.mailbox().closed()) {
                    yield Body.Verdict.RETIRED;
                }
                if (QueueCaps.refuses(rules, agent, letter.sender())) {
                    yield Body.Verdict.FULL;
                }
                save(agent, letter);
                yield Body.Verdict.SAVED;
            }
        };
    }

    private void save(Resident agent, Entry.Letter letter) {
        Name sender = Name.of(letter.sender());
        agent.lanes().advance(sender, letter.seq());
        FirstMessage.saved(agent, sender, letter.seq());
        rules.save(agent, letter);
    }

    /**
     * The letter that created the agent is never barred. A bar stops short of it, and so the next one brings it. By then
     * the sender has let go of all earlier mail, which would otherwise pass for saved.
     */
    private void bar(Resident agent, Body.Bar asked) {
        long awaited = FirstMessage.awaitedAmong(agent, asked);
        Entry.Letter first = asked.first();
        Body.Bar bar = asked;
        if (first != null && first.seq() == awaited) {
            save(agent, first);
        } else if (awaited != Lanes.NONE) {
            bar = asked.before(awaited);
        }
        agent.lanes().bar(bar.sender(), bar.through());
        FirstMessage.barred(agent, bar);
        rules.events.barred(agent, bar);
    }

    private void settle(Resident sender, Body.Response response) {
        ReceiverQueue queue = sender.outbox().queueFor(response.receiver());
        if (queue == null) {
            return;
        }
        switch (response.verdict()) {
            case SAVED -> sender.outbox().settle(queue, response.seq());
            case RETIRED -> giveBack(sender, queue, response.seq(), lastForRetired(queue, response), "it has retired");
            case NAME_TAKEN -> failCreation(sender, queue, response.seq(), response.seq(), "that name has been used");
            case OVERTAKES ->
                failCreation(
                        sender,
                        queue,
                        response.seq(),
                        response.seq(),
                        "its creator's earlier mail waits for that name, so this message cannot be its first");
            case BAD_SPAWN ->
                failCreation(
                        sender,
                        queue,
                        response.seq(),
                        lastSentWith(queue, response.seq()),
                        "its type or host is unknown");
            case DOUBT -> {
                // Being committed is what makes this a vouching: the mail was unacknowledged after that count was read.
                if (queue.indexOf(response.seq()) >= 0 && sender.outbox().recallOf(queue, response.seq()) == null) {
                    rules.events.vouched(sender, queue, response.seq(), response.detail());
                }
                return;
            }
            case GAP, FULL, NO_SUCH_AGENT, MOVED -> {
                return;
            }
        }
        rules.events.outboxChanged(sender, queue);
        rules.endIfDrained(sender);
    }

    /** The rest is sent again, and gets the same answer. */
    private long lastForRetired(ReceiverQueue queue, Body.Response response) {
        int index = queue.indexOf(response.seq());
        long mostBytes = response.detail() == Body.Response.RETURN_LITTLE ? LITTLE_BYTES : ReceiverQueue.RETURNED_BYTES;
        return index < 0 || rules.follows(OldRule.RETURNS_UNBOUNDED)
                ? Long.MAX_VALUE
                : queue.lastReturnedWith(index, mostBytes);
    }

    /** The mail after {@code through} is for whoever has the name, or will.  */
    private void failCreation(Resident sender, ReceiverQueue queue, long seq, long through, String reason) {
        giveBack(
                sender,
                queue,
                seq,
                rules.follows(OldRule.FAILED_CREATION_RETURNS_ALL) ? Long.MAX_VALUE : through,
                reason);
    }

    /** The plain mail that committed with a creation was sent before the home found that nobody has the name. */
    private static long lastSentWith(ReceiverQueue queue, long seq) {
        int last = queue.indexOf(seq);
        if (last < 0) {
            return seq;
        }
        Spawn creation = queue.spawn(last);
        long turnEnd = creation == null ? 0 : creation.turnEnd();
        // Format 3 went by the clock, which is the same for all the turns of one log entry.
        long micros = queue.entry(last).sentMicros();
        while (last + 1 < queue.size()
                && queue.spawn(last + 1) == null
                && (turnEnd == 0 ? queue.entry(last + 1).sentMicros() == micros : queue.seq(last + 1) <= turnEnd)) {
            last++;
        }
        return queue.seq(last);
    }

    private void giveBack(Resident sender, ReceiverQueue queue, long seq, long through, String reason) {
        // Read first, since an outbox that empties forgets its orders.
        Recall order = rules.follows(OldRule.RECALLS_UNGUARDED)
                ? null
                : sender.outbox().recallOf(queue, seq);
        int before = sender.mailbox().size();
        sender.outbox().recall(queue, seq, through, letter -> {
            if (order != null && letter.seq() <= order.through()) {
                RecallRules.takeBack(rules, sender, queue.receiver(), letter, order);
            } else {
                giveBack(rules, sender, new Undeliverable(queue.receiver(), letter.payload(), reason), letter.cause());
            }
        });
        HistoryRules.returned(rules, sender, queue.receiver(), sender.mailbox().size() - before, reason);
    }

    static void giveBack(Rules rules, Resident sender, Undeliverable mail, @Nullable String cause) {
        rules.save(sender, new Entry.Returned(sender.mailbox().nextNumber(), mail, rules.carried(cause)));
    }
}
