package dev.hopmail.core.depot.state;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Content;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.mail.Spawn;
import dev.hopmail.core.store.StringCache;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.ActionReader;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.TurnLimits;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Commits turns, whole or not at all, and counts the ones that fail. */
final class TurnRules {
    private static final byte[] NO_NOTE = {};

    private final ActionReader reader = new ActionReader();
    private final StringCache keys = new StringCache();
    private final Rules rules;
    private final DepotState state;
    private final GroupContext<DepotRecord> context;

    TurnRules(Rules rules, GroupContext<DepotRecord> context) {
        this.rules = rules;
        this.state = rules.state;
        this.context = context;
    }

    void commit(HostFrame.Turned turn, DepotRecord.@Nullable SaveAndCommit unsaved) {
        Resident agent = state.attached(turn.attachment());
        if (agent == null) {
            rules.events.turnFenced();
            return;
        }
        state.edit(agent);
        Input input = turn.input();
        Actions.Encoded actions = turn.actions().encoded();
        boolean queued = agent.has(input);
        if (turn.turn() != agent.turns + 1
                || !(queued || (unsaved != null && isNext(agent, unsaved)))
                || overflows(agent, actions)) {
            // The host's copy has strayed from the committed state, so nothing that it runs can count.
            rules.events.turnFenced();
            rules.reattach(agent);
            return;
        }
        if (rules.format >= 3 && breaksLimit(agent, turn)) {
            return;
        }
        if (agent.hopRequest != null && HopRequestRules.defers(rules, agent, input, actions)) {
            return;
        }
        agent.turns++;
        Entry consumed = queued ? agent.consume(input) : null;
        if (!queued) {
            agent.lanes().advance(input.key(), input.seq());
        }
        Payload reply = null;
        byte[] note = NO_NOTE;

        actions.openIn(reader);
        while (reader.next()) {
            switch (reader.kind()) {
                case PUT, PATCH -> reader.writeTo(agent.memory(), keys);
                case SEND -> send(agent, reader.receiver(), reader.content(state.loans), null);
                case NOTE -> note = context.elected() ? reader.note() : NO_NOTE;
                case OTHER -> reply = perform(agent, reader.decode(), reply);
            }
        }
        if (actions.hops()) {
            HopRequestRules.asked(rules, agent, input.kind());
        }
        agent.handled(consumed, reply);
        if (consumed instanceof Entry.Letter letter) {
            letter.content().release();
        }
        if (!agent.health.fine()) {
            boolean idle = agent.mailbox().size() == 0
                    && (turn.input().kind() == Input.Kind.TIMER
                            || agent.memory().timerCount() == 0);
            agent.health = agent.health.afterTurn(turn.input(), input.kind() == Input.Kind.ENTRY || idle);
            forgetFailureIfGone(agent);
        }
        if (context.elected()) {
            context.observer().turnCommitted(agent.name, agent.incarnation, agent.turns, agent.host, note);
        }
        state.recount(agent);
        rules.events.turned(agent, input, consumed);
        rules.endIfDrained(agent);
    }

    /** Gives the turn's reply so far. */
    private @Nullable Payload perform(Resident agent, Action action, @Nullable Payload reply) {
        switch (action) {
            case Action.Reply answer -> {
                return answer.payload();
            }
            case Action.Send send
            when rules.format >= 3 && cannotBeFirst(agent, send) -> {
                Undeliverable refusal = new Undeliverable(
                        send.receiver(), send.payload(), "too much of its creator's mail waits for that name");
                rules.save(agent, new Entry.Returned(agent.mailbox().nextNumber(), refusal));
            }
            case Action.Send send ->
                send(agent, send.receiver(), new Content(send.payload(), send.traceparent()), send.spawn());
            case Action.Hop hop -> agent.wantedHost = hop.host();
            case Action.Act act -> agent.effects.record(HopRequestRules.bind(agent, act));
            case Action.Stay stay -> Binding.stay(agent, stay.staying());
            case Action.Retire _ -> agent.retire();
            case Action.Put _, Action.Patch _, Action.Remove _, Action.SetTimer _, Action.CancelTimer _ ->
                agent.memory().apply(action);
            case Action.Note _ -> throw new IllegalStateException("a note is read in place");
        }
        return reply;
    }

    /** A creation carries the letters that wait before it, or its message would not be its agent's first. */
    private static boolean cannotBeFirst(Resident agent, Action.Send send) {
        ReceiverQueue queue = send.spawn() == null ? null : agent.outbox().queueFor(send.receiver());
        return queue != null && queue.backlogged();
    }

    /** Only here is the state that the turn ran on at hand, since a host runs many turns ahead of their commits. */
    private boolean breaksLimit(Resident agent, HostFrame.Turned turn) {
        try {
            TurnLimits.checkResult(turn.actions().encoded(), turn.input(), agent.memory(), agent.effects.size());
            return false;
        } catch (IllegalArgumentException breach) {
            fail(turn.refused(breach));
            return true;
        }
    }

    /** Renames its input to the mailbox's number. Left as it is, the input matches nothing, and the turn is fenced. */
    void commitPreviewed(DepotRecord.CommitPreviewed early) {
        HostFrame.Turned turn = early.turn();
        Resident agent = state.attached(turn.attachment());
        String sender = turn.input().key();
        OutsideLane lane = agent == null ? null : agent.outside.get(sender.substring(1));
        OutsideLane.Slot slot = lane == null || lane.epoch() != early.epoch()
                ? null
                : lane.slot(-turn.input().seq());
        if (slot != null && slot.digest() == early.digest()) {
            Input saved = new Input(Input.Kind.ENTRY, sender, slot.entry());
            turn = new HostFrame.Turned(turn.attachment(), turn.turn(), saved, turn.actions());
        }
        commit(turn, null);
    }

    /**
     * A host runs many turns ahead of its word of a backlog, so it cannot keep the outbox's cap alone. The copy that
     * replaces a rejected one is told of the backlog, and its handler waits for room.
     */
    private static boolean overflows(Resident agent, Actions actions) {
        if (!agent.outbox().mayBeBacklogged()) {
            return false;
        }
        Map<String, Integer> sends = null;
        for (Action action : actions.list()) {
            ReceiverQueue queue =
                    action instanceof Action.Send send ? agent.outbox().queueFor(send.receiver()) : null;
            if (queue != null && queue.backlogged()) {
                sends = sends == null ? new HashMap<>() : sends;
                if (queue.size() + sends.merge(queue.receiver(), 1, Integer::sum) > Limits.OUTBOX_MESSAGES
                        || queue.bytes() >= Limits.QUEUE_BYTES) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether unsaved mail would be saved now, and nothing from its sender waits ahead of it. */
    private static boolean isNext(Resident agent, DepotRecord.SaveAndCommit unsaved) {
        Input input = unsaved.turn().input();
        return !agent.mailbox().closed()
                && agent.mailbox().oldestFrom(input.key()) == null
                && agent.lanes().judge(input.key(), input.seq(), unsaved.prev(), unsaved.vouched())
                        == Lanes.Verdict.NEXT;
    }

    /** A timer that failed may since have been cancelled by another turn. */
    private static void forgetFailureIfGone(Resident agent) {
        Input failed = agent.health.failed();
        if (failed != null && !agent.has(failed)) {
            agent.health = agent.health.resumed();
        }
    }

    private void send(Resident sender, String to, Content content, @Nullable Spawn spawn) {
        Entry.Letter letter = new Entry.Letter(sender.name, sender.outbox().issue(rules.micros), rules.micros, content);
        Resident receiver = spawn == null ? state.agent(to) : null;
        if (receiver != null
                && !receiver.mailbox().closed()
                && rules.takesLocalMail(receiver, sender.name)
                && sender.outbox().queueFor(to) == null) {
            // Never transmitted, so it can have no repeats and needs no lane.
            state.edit(receiver);
            rules.save(receiver, letter);
        } else {
            rules.events.outboxChanged(sender, sender.outbox().add(to, new Outbox.Outgoing(letter, spawn)));
        }
    }

    void fail(HostFrame.Failed failure) {
        Resident agent = state.attached(failure.attachment());
        if (agent != null) {
            state.edit(agent);
            agent.health = agent.health.afterFailure(failure.input(), failure.error());
            state.recount(agent);
            rules.detach(agent);
            rules.events.failed(agent);
        }
    }

    void detach(DepotRecord.Detach detach) {
        Resident agent = state.attached(detach.attachment());
        if (agent != null) {
            state.edit(agent);
            rules.detach(agent);
        }
    }

    void start(HostFrame.Starting starting) {
        Resident agent = state.attached(starting.attachment());
        if (agent != null) {
            state.edit(agent);
            agent.health = agent.health.afterStarting(starting.input());
            rules.events.started(agent);
        }
    }

    void attach(DepotRecord.Attach attach) {
        Resident agent = state.edit(attach.agent(), attach.incarnation());
        if (agent != null && agent.attachment == attach.replaces()) {
            if (attach.hostLost()) {
                agent.health = agent.health.afterHostLoss();
                state.recount(agent);
            }
            rules.reattach(agent);
        }
    }
}
