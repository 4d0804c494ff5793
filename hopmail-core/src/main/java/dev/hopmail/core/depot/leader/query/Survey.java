package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.BacklogStatus;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.MailStore;
import java.util.List;

/**
 * Knows a depot's largest agents and its backlog without a walk of its own. It is shown each agent that the sweeper visits anyway,
 * and each that may have an alert. So in a large depot it may miss one for a round of the sweeper, but its figures are current.
 */
public final class Survey {
    private static final long SAMPLE_TICKS = 1_000_000_000 / GroupContext.TICK_NANOS;
    private static final int NAMED = 3;
    /** Enough that some are left while a backlog drains. */
    private static final int OLDEST = 16;

    private final GroupContext<?> context;
    private final DepotState state;
    private final Ranking largest = new Ranking(NAMED, Resident::footprint);
    private final Ranking mostMail = new Ranking(NAMED, Survey::waitingBytes);
    private final Ranking oldestMail = new Ranking(OLDEST, agent -> Long.MAX_VALUE - oldestMicros(agent));
    private final Trend waiting;
    private final Trend spilled;
    private long ticks;

    public Survey(GroupContext<?> context, DepotState state) {
        this(context, state, new Trend(), new Trend());
    }

    private Survey(GroupContext<?> context, DepotState state, Trend waiting, Trend spilled) {
        this.context = context;
        this.state = state;
        this.waiting = waiting;
        this.spilled = spilled;
    }

    /** One with the same trends that has seen no agent, for a check that must not change this one. */
    public Survey blank() {
        return new Survey(context, state, waiting, spilled);
    }

    public void see(Resident agent) {
        largest.offer(agent);
        if (messages(agent) > 0) {
            mostMail.offer(agent);
            oldestMail.offer(agent);
        }
    }

    /** A depot that fits one slice need not wait for the sweeper. */
    void seeAllIfFew() {
        if (state.agents().size() <= AgentScan.SLICE) {
            review();
            state.agents().forEach(this::see);
        }
    }

    public void tick() {
        if (ticks++ % SAMPLE_TICKS == 0) {
            waiting.note(context.env().nanos(), state.totals.mail.waitingBytes());
            spilled.note(context.env().nanos(), context.env().spill().usedBytes());
            review();
        }
    }

    private void review() {
        largest.review();
        mostMail.review();
        oldestMail.review();
    }

    List<Resident> largest() {
        return largest.top();
    }

    BacklogStatus backlog() {
        MailStore mail = state.totals.mail;
        return new BacklogStatus(
                context.group(),
                mail.inMailboxes() + mail.inOutboxes(),
                mail.waitingBytes(),
                oldestMail.top().stream().mapToLong(this::ageSeconds).max().orElse(0),
                waiting.perSecond(),
                secondsLeft(),
                mostMail.top().stream()
                        .map(agent -> new BacklogStatus.Holder(
                                agent.name, agent.host, messages(agent), waitingBytes(agent), ageSeconds(agent)))
                        .toList());
    }

    private long secondsLeft() {
        if (waiting.perSecond() <= 0) {
            return BacklogStatus.NEVER;
        }
        long room = context.headroom().disk().roomAbove(4);
        // The server's other depots fill the same quota, and none does until its cache is full.
        return Math.max(0, room) / Math.max(waiting.perSecond(), spilled.perSecond());
    }

    private long ageSeconds(Resident agent) {
        return Math.max(0, context.env().micros() - oldestMicros(agent)) / 1_000_000;
    }

    private static long messages(Resident agent) {
        return (long) agent.mailbox().waiting() + agent.outbox().size();
    }

    private static long waitingBytes(Resident agent) {
        return agent.mailbox().footprint() + agent.outbox().footprint();
    }

    private static long oldestMicros(Resident agent) {
        // A notice bears no time.
        long saved = agent.mailbox().size() == 0 ? 0 : agent.mailbox().oldestMicros();
        return Math.min(saved <= 0 ? Long.MAX_VALUE : saved, agent.outbox().oldestMicros());
    }
}
