package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.depot.leader.effect.EffectDispatcher;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The work that an agent brought to its host. Turns behind a hop are fenced, and so are its effects' outcomes. An agent
 * that always left at once would therefore finish none of it. So its next hop waits a second for all of it, and beyond
 * that for the first message, the first timer and each device's first command, however slow they are.
 *
 * <p>A hop also takes far longer than a message. With a hop for each few messages of a long backlog, the agent would fall
 * further behind for ever. So it first works off a backlog that it brought, and later requests replace the one that waits.
 */
public final class HopDelay {
    private static final long PATIENCE_NANOS = 1_000_000_000;
    private static final long STARVED_MICROS = 1_000_000;
    private static final long OVERDUE_NANOS = 10_000_000_000L;
    private static final int BACKLOG_MESSAGES = 128;
    // Slow handlers must not keep it for long, nor raise an alert.
    private static final long BACKLOG_NANOS = 5_000_000_000L;

    private static final long FIRST_PIECE_NANOS = 30_000_000_000L;

    private long incarnation = -1;
    private long loadedNanos;
    /** When it was loaded or, if later, when a turn was abandoned and had to begin again. */
    private long begunNanos;

    private long mailFrom;
    private long lettersFrom;
    private long mailThrough;
    private long effectsThrough;
    private Set<Long> firstEffects = Set.of();
    private Action.@Nullable SetTimer firstTimer;
    /** The kind of turn that asked for the hop, or null for an operator. */
    private Input.@Nullable Kind askedBy;

    private @Nullable Long heldNanos;
    private @Nullable Long wakeNanos;
    private @Nullable Long unfitNanos;
    private boolean overdue;
    private @Nullable String awaited;

    /** Its host has just been sent it. A reload does not release a hop that is waiting. */
    void count(Resident agent, long now) {
        if (ownHopWaits(agent)) {
            return;
        }
        incarnation = agent.incarnation;
        loadedNanos = now;
        begunNanos = now;
        mailFrom = agent.mailbox().taken();
        lettersFrom = agent.mailbox().lettersTaken();
        mailThrough = mailFrom + agent.mailbox().waiting();
        effectsThrough = agent.effects.recorded();
        firstEffects = agent.effects.size() == 0
                ? Set.of()
                : agent.effects.heads().stream().map(Effects.Pending::number).collect(Collectors.toSet());
        firstTimer = agent.memory().nextTimer();
        askedBy = null;
    }

    private boolean ownHopWaits(Resident agent) {
        return incarnation == agent.incarnation && askedBy != null && !agent.wantedHost.isEmpty();
    }

    /** A turn was abandoned through no fault of its own, and gets a handler's whole time again. */
    void abandoned(long now) {
        begunNanos = now;
    }

    /** A turn that asks for a hop has itself made headway with the mail or the timers, unless it is the arrival. */
    void asked(Input.Kind by) {
        askedBy = askedBy == Input.Kind.ARRIVAL ? askedBy : by;
    }

    /**
     * @param handlerNanos how long one handler may run
     * @param awaitsLetters as {@link TailFetcher#awaitsLetters}
     */
    boolean holdBack(Resident agent, long now, long handlerNanos, boolean awaitsLetters) {
        if (!AgentSession.of(agent).loaded && !reloading(agent)) {
            return false;
        }
        // Or it would leave before each piece came, and ask for that piece again in every stay.
        if (askedBy != null
                && awaitsLetters
                && agent.mailbox().lettersTaken() == lettersFrom
                && now - loadedNanos < FIRST_PIECE_NANOS) {
            return true;
        }
        boolean patient = now - loadedNanos < PATIENCE_NANOS;
        for (Effects.Pending effect : agent.effects.heads()) {
            if ((patient ? effect.number() <= effectsThrough : firstEffects.contains(effect.number()))
                    && EffectDispatcher.active(agent, effect)) {
                return true;
            }
        }
        boolean mailLeft = mailAtHand(agent, now) > 0 && agent.mailbox().taken() < mailThrough;
        if (askedBy != null && backlogLeft(agent, now) > 0) {
            return true;
        }
        if (patient
                && askedBy == Input.Kind.ARRIVAL
                && (mailLeft || wasDue(agent, agent.memory().nextTimer(), 0))) {
            return true;
        }
        // By then a handler has finished or failed, so whatever is left waits for something else.
        if (askedBy == null || now - begunNanos > handlerNanos + 2 * PATIENCE_NANOS) {
            return false;
        }
        boolean mailStarved =
                askedBy != Input.Kind.ENTRY && mailLeft && agent.mailbox().taken() == mailFrom;
        boolean timerStarved = askedBy != Input.Kind.TIMER
                && !AgentSession.of(agent).timersHeld
                && firstTimer != null
                && firstTimer.equals(agent.memory().timer(firstTimer.name()))
                && wasDue(agent, firstTimer, askedBy == Input.Kind.ARRIVAL ? 0 : STARVED_MICROS);
        return mailStarved || timerStarved;
    }

    /** How many more messages it is to handle before a hop of its own may go. None if a command waits for that hop. */
    long backlogLeft(Resident agent, long now) {
        return mailThrough - mailFrom >= BACKLOG_MESSAGES
                        && now - loadedNanos < BACKLOG_NANOS
                        && !Binding.hasErrand(agent)
                ? Math.clamp(mailThrough - agent.mailbox().taken(), 0, mailAtHand(agent, now))
                : 0;
    }

    /** It waits only a moment for mail that it has left in a depot, since that may be out of reach. */
    private int mailAtHand(Resident agent, long now) {
        return now - loadedNanos < PATIENCE_NANOS
                ? agent.mailbox().waiting()
                : agent.mailbox().size();
    }

    private boolean reloading(Resident agent) {
        HostSession host = AgentSession.of(agent).host;
        return ownHopWaits(agent) && agent.attachment != 0 && host != null && host.inSession();
    }

    /** Whether the timer had been due for that long when the agent arrived, by its host's clock. */
    private static boolean wasDue(Resident agent, Action.@Nullable SetTimer timer, long forMicros) {
        HostSession host = AgentSession.of(agent).host;
        long offset = host == null || host.uplink == null ? 0 : host.uplink.turnOffsetMicros;
        return timer != null
                && timer.dueMicros() + forMicros <= agent.trail().getLast().micros() + offset;
    }

    /** The hop is waiting for the agent's own work. Gives how soon time alone may change that, once for each such time. */
    OptionalLong held(long now, long handlerNanos) {
        unfitNanos = null;
        long since = waitsFor(null, now);
        OptionalLong next = LongStream.of(
                        loadedNanos + PATIENCE_NANOS,
                        loadedNanos + BACKLOG_NANOS,
                        loadedNanos + FIRST_PIECE_NANOS,
                        begunNanos + handlerNanos + 2 * PATIENCE_NANOS,
                        since + OVERDUE_NANOS)
                .map(time -> time - now + 1)
                .filter(nanos -> nanos > 0)
                .min();
        if (next.isEmpty() || (wakeNanos != null && wakeNanos - now > 0 && wakeNanos - now <= next.getAsLong())) {
            return OptionalLong.empty();
        }
        wakeNanos = now + next.getAsLong();
        return next;
    }

    /** The hop is waiting for that, or for the agent's own work if it is null. Gives when it began to wait. */
    long waitsFor(@Nullable String what, long now) {
        if (heldNanos == null) {
            heldNanos = now;
        }
        overdue = now - heldNanos > OVERDUE_NANOS;
        awaited = what;
        return heldNanos;
    }

    /** Whether the agent has been too large for its destination for long. If that begins now, {@code wake} is told how long. */
    boolean longUnfit(boolean fits, long now, LongConsumer wake) {
        if (fits) {
            unfitNanos = null;
            return false;
        } else if (unfitNanos == null) {
            unfitNanos = now;
            wake.accept(OVERDUE_NANOS + 1);
        }
        return now - unfitNanos > OVERDUE_NANOS;
    }

    /** What an overdue hop waits for, or null if that is the agent's own work. */
    public @Nullable String awaited() {
        return awaited;
    }

    /** No hop waits any longer. */
    void over() {
        heldNanos = null;
        unfitNanos = null;
        overdue = false;
    }

    /** Whether its hop has waited so long that an operator should know. */
    public boolean overdue() {
        return overdue;
    }
}
