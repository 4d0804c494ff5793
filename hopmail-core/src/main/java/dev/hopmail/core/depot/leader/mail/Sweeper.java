package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.Walk;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.store.Name;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Keeps lanes from growing for ever: visits each agent in turn, and asks the senders of idle lanes for their marks. */
public final class Sweeper {
    private static final int QUESTIONS_PER_TICK = 1_024;
    private static final int ENDINGS_PER_TICK = 256;
    private static final int VISITS_AFTER_ENDING = 6;
    private static final long FAR_AHEAD_MICROS = 3_600_000_000L;
    /** An agent with more waits for its turn, so that its senders are not all asked again and again. */
    private static final int FEW_LANES = 16;

    /** One that is over its tick's budget. */
    private record Question(Resident agent, String sender) {}

    /** An agent that has just ended. It is visited a few times out of turn, or churn would fill the heap between two rounds. */
    private record Ending(Resident agent, long due, int visitsLeft) {}

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final Mailroom mailroom;
    private final Consumer<Resident> onSweptClean;
    private final Consumer<Resident> onVisit;
    private final ArrayDeque<Ending> endings = new ArrayDeque<>();
    private final ArrayDeque<Resident> justUnseated = new ArrayDeque<>();
    private final ArrayDeque<Question> questions = new ArrayDeque<>();
    private final Map<String, Long> seenEnded = new HashMap<>();
    private Iterator<Resident> round = Collections.emptyIterator();
    /** At least as many as the round has left. */
    private int unvisited;

    private int budget;
    private int visitsPerTick;
    private long nanosPerVisit;
    private long nextRound;

    /** {@code onSweptClean} hears, once a round, of each ended agent that has no lanes left, and {@code onVisit} of every agent. */
    public Sweeper(
            GroupContext<DepotRecord> context,
            DepotState state,
            Mailroom mailroom,
            Consumer<Resident> onSweptClean,
            Consumer<Resident> onVisit) {
        this.onVisit = onVisit;
        this.context = context;
        this.state = state;
        this.mailroom = mailroom;
        this.onSweptClean = onSweptClean;
        this.nextRound = context.env().nanos();
    }

    /** Judges a lane by its last number. One from a clock that was far ahead tells nothing, and must not keep its lane until then. */
    static LongPredicate idle(GroupContext<?> context) {
        long now = context.env().micros();
        long before = now - context.tuning().laneIdleMillis() * 1000L;
        return last -> last < before || last > now + FAR_AHEAD_MICROS;
    }

    public void tick() {
        long now = context.env().nanos();
        if (!round.hasNext() && now - nextRound >= 0) {
            long roundNanos = context.tuning().laneIdleMillis() * 500_000L;
            nextRound = now + roundNanos;
            seenEnded.keySet().removeIf(name -> state.agent(name) == null);
            unvisited = state.agents().size();
            visitsPerTick = (int) (unvisited * GroupContext.TICK_NANOS / roundNanos) + 1;
            round = new Walk(state.totals, visitsPerTick);
            nanosPerVisit = roundNanos / Math.max(1, unvisited);
        }
        budget = QUESTIONS_PER_TICK;
        LongPredicate idle = idle(context);
        while (budget > 0 && !questions.isEmpty()) {
            Question question = questions.remove();
            if (question.agent().session != null) {
                ask(question.agent(), Name.of(question.sender()));
            }
        }
        for (int visits = 0; visits < visitsPerTick && visitIsDue(now) && budget > 0; visits++) {
            Resident agent = round.next();
            unvisited--;
            onVisit.accept(agent);
            visit(agent, idle);
        }
    }

    /** Unlike {@link #tick} it must keep its pace under overload, since creations do. */
    public void tickEndings() {
        while (!justUnseated.isEmpty()) {
            closeHistory(justUnseated.remove());
        }
        long now = context.env().nanos();
        budget = QUESTIONS_PER_TICK;
        for (int visits = 0; visits < ENDINGS_PER_TICK && endingIsDue(now) && budget > 0; visits++) {
            Ending ending = endings.remove();
            Resident agent = ending.agent();
            if (agent.ended && agent.session != null && agent.lanes().size() <= FEW_LANES) {
                visit(agent, _ -> true);
                visitSoon(agent, ending.visitsLeft() - 1);
            }
        }
    }

    private boolean endingIsDue(long now) {
        return !endings.isEmpty() && now - endings.getFirst().due() >= 0;
    }

    /** A retiring agent that leaves its host is probably ending. */
    public void unseating(Resident agent) {
        if (agent.mailbox().closed()) {
            visitSoon(agent, VISITS_AFTER_ENDING);
            justUnseated.add(agent);
        }
    }

    private void closeHistory(Resident agent) {
        if (agent.ended) {
            context.send(context.topology().homeOf(agent.name), new RouteFrame.Finished(agent.name));
        }
    }

    private void visitSoon(Resident agent, int visits) {
        if (visits > 0) {
            endings.add(
                    new Ending(agent, context.env().nanos() + context.tuning().laneIdleMillis() * 50_000L, visits));
        }
    }

    private void ask(Resident agent, Name sender) {
        if (budget > 0) {
            budget--;
            mailroom.sweep(agent, sender);
        } else {
            questions.add(new Question(agent, sender.toString()));
        }
    }

    /** Spreads even a few agents over the whole round, or their questions would take all of a leader's time. */
    private boolean visitIsDue(long now) {
        return round.hasNext() && (unvisited + visitsPerTick) * nanosPerVisit >= nextRound - now;
    }

    /** An agent that never stays for a round would otherwise never be swept. One with many lanes cannot wait long. */
    public void landed(Resident agent) {
        boolean crowded = agent.lanes().size() > QUESTIONS_PER_TICK && questions.size() < QUESTIONS_PER_TICK;
        if (crowded || agent.incarnation % 16 == 0) {
            visit(agent, idle(context));
        }
    }

    /** An ended agent's outside lanes hold its last receipts and replies, by default for a call's 30 s. Each new leader counts the time afresh. */
    private boolean callersHaveHadTime(Resident agent) {
        long now = context.env().nanos();
        return agent.outside.isEmpty()
                || now - seenEnded.computeIfAbsent(agent.name, _ -> now)
                        >= context.tuning().laneIdleMillis() * 1_500_000L;
    }

    private void visit(Resident agent, LongPredicate idle) {
        if (agent.session == null) {
            return;
        }
        if (agent.ended && callersHaveHadTime(agent) && agent.lanes().size() == 0) {
            onSweptClean.accept(agent);
        } else {
            closeHistory(agent);
        }
        agent.lanes().forEachIdle(agent.ended ? _ -> true : idle, sender -> ask(agent, sender));
    }
}
