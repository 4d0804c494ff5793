package dev.hopmail.core.depot.leader.host;

import dev.hopmail.api.Limits;
import dev.hopmail.core.depot.leader.AgentSession;
import dev.hopmail.core.depot.leader.MemoryGuard;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.TurnBytes;
import dev.hopmail.core.uplink.TurnLimits;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns that would grow a depot past its memory. Such a turn is not proposed, and its copy is fenced, so it runs again
 * when there is room. No window on hosts could do this: one small message can set off a turn of 24 MiB.
 */
public final class HeldTurns {
    /** With room to spare, a turn this short is covered by the count of the bytes proposed. */
    private static final int FEW_ACTIONS = 16;

    /** More than the turns of one agent that are proposed at once can add. */
    private static final long UNCOMMITTED_BYTES = 64 << 20;

    private static final int REVIEWS_PER_TICK = 64;

    /**
     * What a turn that waits would need.
     *
     * @param growth of the whole depot
     * @param receiver a neighbour whose mailbox has no room for it
     * @param timer it was a timer's, so the agent still handles its mail
     */
    public record Hold(
            Resident agent,
            long attachment,
            long growth,
            @Nullable Resident receiver,
            boolean timer,
            long bundle) {}

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final MemoryGuard memory;
    private final ArrayDeque<Hold> holds = new ArrayDeque<>();
    /** Rises with each shortage, so that an agent's growth is counted from the start of this one. */
    private int shortages = 1;

    private boolean wasShort;
    private long uncommittedGrowth;

    public HeldTurns(GroupContext<DepotRecord> context, DepotState state, MemoryGuard memory) {
        this.context = context;
        this.state = state;
        this.memory = memory;
    }

    /** Says whether the turn may be proposed, and otherwise holds it. */
    public boolean admit(Resident agent, TurnBytes turn) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.hold != null && stay.hold.attachment() == turn.attachment()) {
            return false;
        }
        if (turn.actions() <= FEW_ACTIONS
                && turn.weight() <= context.headroom().spare()
                && !outgrows(agent, 2 * turn.weight() + UNCOMMITTED_BYTES)) {
            return true;
        }
        HostFrame.Turned decoded = turn.decode();
        long growth = growth(agent, decoded);
        if (growth <= 0) {
            return true;
        }
        Resident receiver = fullNeighbour(decoded);
        if (receiver == null && fits(agent, growth, 0)) {
            if (turn.actions() > FEW_ACTIONS || outgrows(agent, growth + UNCOMMITTED_BYTES)) {
                uncommittedGrowth += growth;
                context.afterCommit(() -> uncommittedGrowth -= growth);
            }
            return true;
        }
        boolean timer = turn.kind() == Input.Kind.TIMER;
        stay.hold = new Hold(agent, turn.attachment(), growth, receiver, timer, bundle());
        holds.add(stay.hold);
        context.propose(
                timer
                        ? new DepotRecord.Attach(agent.name, agent.incarnation, turn.attachment(), false)
                        : new DepotRecord.Detach(turn.attachment()));
        return false;
    }

    /** Whether one agent would be too large to move and to copy, however much memory there is. */
    public static boolean outgrows(Resident agent, long growth) {
        return agent.footprint() - agent.memory().footprint() + growth > Limits.AGENT_BYTES;
    }

    private static long growth(Resident agent, HostFrame.Turned turn) {
        TurnLimits.Change change = TurnLimits.Change.of(turn.actions().list(), turn.input(), agent.memory());
        long growth = change.bytes() + (long) Footprint.ITEM * change.items();
        Set<String> receivers = new HashSet<>();
        for (Action action : turn.actions().list()) {
            growth += switch (action) {
                case Action.Send send -> {
                    // Passing one message on is no growth, so the first receiver's queue is free.
                    boolean another = receivers.add(send.receiver()) && receivers.size() > 1;
                    yield Footprint.ENTRY + Footprint.of(send.payload()) + (another ? Footprint.QUEUE : 0);
                }
                case Action.Reply reply -> Footprint.of(reply.payload());
                case Action.Act act -> Footprint.ENTRY + Footprint.of(act.command());
                default -> 0;
            };
        }
        if (turn.input().kind() != Input.Kind.ENTRY) {
            return growth;
        }
        StoredEntry consumed = agent.mailbox().oldestFrom(turn.input().key());
        return growth - (consumed == null ? Footprint.ENTRY : consumed.footprint());
    }

    /** Mail inside a district is saved by the sending turn, so it cannot wait in an outbox as other mail does. */
    private @Nullable Resident fullNeighbour(HostFrame.Turned turn) {
        for (Action action : turn.actions().list()) {
            Resident receiver = action instanceof Action.Send send ? state.agent(send.receiver()) : null;
            if (receiver != null && !memory.admits(receiver, 0)) {
                return receiver;
            }
        }
        return null;
    }

    private boolean fits(Resident agent, long growth, long margin) {
        if (outgrows(agent, growth + Math.min(uncommittedGrowth, UNCOMMITTED_BYTES))) {
            return false;
        } else if (growth + uncommittedGrowth + margin <= context.headroom().spare()) {
            return true;
        }
        AgentSession stay = AgentSession.of(agent);
        long own = agent.memory().footprint() + agent.effects.footprint();
        if (stay.shortage != shortages) {
            stay.shortage = shortages;
            stay.footprintBeforeShortage = own;
        }
        return Math.max(0, own - stay.footprintBeforeShortage) + agent.outbox().footprint() + growth
                <= memory.allowance();
    }

    private long bundle() {
        return context.topology().map().bundle();
    }

    public void tick() {
        if (memory.isShort() != wasShort) {
            wasShort = !wasShort;
            shortages += wasShort ? 1 : 0;
        }
        for (int left = Math.min(holds.size(), REVIEWS_PER_TICK); left > 0; left--) {
            Hold hold = holds.remove();
            if (current(hold) && mayRun(hold)) {
                release(hold);
            } else if (current(hold)) {
                holds.add(hold);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // The very same hold, not an equal one.
    private static boolean current(Hold hold) {
        return hold.agent().session != null && AgentSession.of(hold.agent()).hold == hold;
    }

    /** New code may do something smaller. Without the margin, each flicker of room would reload every held agent. */
    private boolean mayRun(Hold hold) {
        Resident receiver = hold.receiver();
        long margin = memory.margin();
        boolean receiverHasRoom = receiver == null
                || receiver.session == null
                || context.headroom().spare() > margin
                || receiver.mailbox().footprint() < memory.allowance() / 2;
        return hold.agent().attachment != hold.attachment()
                && (hold.bundle() != bundle() || (receiverHasRoom && fits(hold.agent(), hold.growth(), margin)));
    }

    /** A hop, a new session or an operator's resume has given it a copy, which may try for itself. */
    public void attached(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.hold != null && !stay.hold.timer()) {
            stay.hold = null;
        }
    }

    private void release(Hold hold) {
        Resident agent = hold.agent();
        AgentSession stay = AgentSession.of(agent);
        stay.hold = null;
        HostSessions.tell(agent, new DepotFrame.HoldTimers(agent.attachment, stay.timersWait()));
        if (!hold.timer()) {
            context.propose(new DepotRecord.Attach(agent.name, agent.incarnation, 0, false));
        }
    }

    public void forEachHeld(Consumer<Resident> action) {
        holds.forEach(hold -> action.accept(hold.agent()));
    }
}
