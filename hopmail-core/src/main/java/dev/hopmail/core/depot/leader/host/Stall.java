package dev.hopmail.core.depot.leader.host;

import dev.hopmail.api.Limits;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.ReceiverQueue;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells an agent whose handler cannot go on from one that is merely slow. Its time counts from the first look. */
public final class Stall implements AgentSession.Part {
    private static final long PATIENCE_NANOS = 5_000_000_000L;
    private static final long MOST_RING_GROWTH = 1 << 20;

    private final Resident agent;
    private final Set<ReceiverQueue> backlogs = new LinkedHashSet<>();
    private boolean fed;
    private long attachment;
    private long turns;
    private long sinceNanos;
    private @Nullable String ringLimit;
    private long turnsAtRingLimit;
    /** How much more its turns in rings have lately sent than consumed. */
    private long ringGrowth;

    private Stall(Resident agent) {
        this.agent = agent;
    }

    public static Stall of(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.stall == null) {
            stay.stall = new Stall(agent);
        }
        return (Stall) stay.stall;
    }

    /** Call when a queue that is or was backlogged has changed. */
    public void noteBacklog(ReceiverQueue queue) {
        if (queue.backlogged()) {
            backlogs.add(queue);
        } else {
            backlogs.remove(queue);
        }
    }

    /** Takes the footprints of one turn in a ring. A message that is passed on may grow a little. */
    void noteRingTurn(long consumed, long sent) {
        ringGrowth = Math.max(0, ringGrowth + sent - consumed - consumed / 4);
    }

    public boolean multiplies() {
        return ringGrowth > MOST_RING_GROWTH;
    }

    /** Its ring has jammed again, and that keeps it from getting more room. */
    public void noteRingLimit(String why) {
        ringLimit = why;
        turnsAtRingLimit = agent.turns;
    }

    /** What was last noted so, unless it has had a turn since. */
    public static @Nullable String ringLimit(Resident agent) {
        Stall stall = agent.session == null ? null : (Stall) AgentSession.of(agent).stall;
        return stall != null && stall.turnsAtRingLimit == agent.turns ? stall.ringLimit : null;
    }

    /** The queues in which its handler may be waiting for room. */
    public List<ReceiverQueue> awaited(GroupContext<?> context) {
        long nanos = nanos(context);
        return backlogs.stream()
                .filter(queue -> outlastsHandler(context, nanos) || (nanos > PATIENCE_NANOS && nearCap(queue)))
                .toList();
    }

    /** Whether its mail waits for room, or for anything else that no handler's end would bring. */
    boolean blocked(GroupContext<?> context) {
        return outlastsHandler(context, nanos(context)) || !awaited(context).isEmpty();
    }

    /** One turn may send many messages, so its handler can be refused before the count is reached. */
    private boolean nearCap(ReceiverQueue queue) {
        long caps = agent.caps();
        return queue.bytes() >= caps * Limits.QUEUE_BYTES
                || queue.size() >= caps * Limits.OUTBOX_MESSAGES - Limits.OUTBOX_MESSAGES / 10;
    }

    private static boolean outlastsHandler(GroupContext<?> context, long nanos) {
        return nanos > context.tuning().handlerMillis() * 1_000_000L + PATIENCE_NANOS;
    }

    /** How long its host has had mail for it, or has had no room for that, with no turn. */
    private long nanos(GroupContext<?> context) {
        long now = context.env().nanos();
        AgentSession stay = AgentSession.of(agent);
        boolean nowFed = stay.delivered > 0;
        boolean hasWork =
                nowFed || (stay.loaded && agent.ring == null && agent.mailbox().hasUnsent());
        if (!hasWork || nowFed != fed || agent.attachment != attachment || agent.turns != turns) {
            fed = nowFed;
            attachment = hasWork ? agent.attachment : 0;
            turns = agent.turns;
            sinceNanos = now;
        }
        return now - sinceNanos;
    }
}
