package dev.hopmail.core.depot.state;

import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.depot.state.compat.QueueCaps;
import dev.hopmail.core.depot.state.compat.UnboundAgents;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.SteadyTime;
import dev.hopmail.core.mail.EncodedContent;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Mailbox;
import dev.hopmail.core.step.NextSteps;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Action;
import org.jspecify.annotations.Nullable;

/** What every rule shares: the state, its listener, and the steps that several kinds of record take. */
public final class Rules {
    public final DepotState state;
    final RestoreRules restores;
    public DepotEvents events = DepotEvents.NONE;
    /** The proposing leader's clock, for the record being applied. */
    public long micros;

    /** That of the record's log entry. */
    public int format;

    /** Its steady time. */
    public SteadyTime steady = SteadyTime.NONE;

    /** The sum of the lengths of the values that edits have made. Not replicated. */
    public long editedBytes;

    /** How many it has applied. Not replicated. */
    public long turnsApplied;

    private final GroupContext<DepotRecord> context;

    Rules(GroupContext<DepotRecord> context) {
        this.context = context;
        state = new DepotState(context.env().spill(), context.env().hashKey());
        restores = new RestoreRules(this);
    }

    int depot() {
        return context.group();
    }

    /** It has been created on its host, or an operator has moved it there. */
    void placed(Resident agent) {
        if (context.elected()) {
            context.observer().placed(agent.name, agent.turns, micros, agent.host);
        }
    }

    /** Whether the record being applied is of a format with that rule. */
    public boolean follows(OldRule rule) {
        return rule.holdsIn(format);
    }

    /** The cause that a notice takes from the letter or the effect that it is about. */
    @Nullable
    String carried(@Nullable String cause) {
        return follows(OldRule.NO_HISTORY) ? null : cause;
    }

    /** Past half, mail from the district waits its turn with other depots'.  */
    boolean takesLocalMail(Resident agent, String sender) {
        return follows(OldRule.LOCAL_MAIL_FILLS_MAILBOX)
                ? !QueueCaps.refuses(this, agent, sender)
                : !agent.mailbox().halfFull();
    }

    /** Whether anyone wants the events that cost something to describe. */
    @SuppressWarnings("ReferenceEquality")
    boolean listening() {
        return events != DepotEvents.NONE;
    }

    void save(Resident agent, Entry entry) {
        // Notices need no order with letters, and so never wait for another depot.
        Mailbox mailbox = entry instanceof Entry.Letter ? agent.mailbox().end() : agent.mailbox();
        mailbox.add(entry);
        saved(agent, mailbox);
    }

    /** Saves a letter that is sent now. */
    void save(Resident agent, Resident sender, long seq, EncodedContent content) {
        Mailbox end = agent.mailbox().end();
        end.add(sender, seq, micros, content);
        saved(agent, end);
    }

    private void saved(Resident agent, Mailbox into) {
        TimelyReplies.saved(this, agent, into.newest());
        if (agent.mailbox().full()) {
            state.recount(agent);
        }
        if (listening()) {
            events.saved(agent, into.newest());
        }
    }

    /** Fences whatever copy a host has. */
    public void detach(Resident agent) {
        if (agent.attachment != 0) {
            if (!follows(OldRule.EVERY_DEATH_COUNTS)) {
                BlameRules.turnStopped(state, agent);
            }
            events.detaching(agent);
            state.detach(agent);
        }
    }

    /** Fences any copy, and starts a new one from the committed state if the agent may run. */
    void reattach(Resident agent) {
        UnboundAgents.review(this, agent);
        detach(agent);
        if (!agent.ended && agent.health.mayRun()) {
            state.attach(agent);
            events.attached(agent);
        }
    }

    void retire(Resident agent) {
        agent.mailbox().close();
        agent.memory().timers().stream()
                .filter(timer -> !outlastsRetirement(timer))
                .forEach(timer -> agent.memory().cancel(Name.of(timer.name())));
    }

    private boolean outlastsRetirement(Action.SetTimer timer) {
        return NextSteps.isTimer(timer.name()) && !follows(OldRule.RETIREMENT_CANCELS_STEPS);
    }

    void endIfDrained(Resident agent) {
        if (agent.mailbox().closed()
                && !agent.ended
                && agent.mailbox().waiting() == 0
                && agent.outbox().isEmpty()
                && agent.effects.size() == 0
                && agent.memory().timers().stream().noneMatch(this::outlastsRetirement)) {
            OrderEnd.settle(agent, depot());
            detach(agent);
            events.unseating(agent);
            agent.ended = true;
            agent.host = "";
            agent.wantedHost = "";
            agent.arrival = null;
            state.recount(agent);
        }
    }
}
