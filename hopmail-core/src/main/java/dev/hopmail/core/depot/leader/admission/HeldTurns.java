package dev.hopmail.core.depot.leader.admission;

import dev.hopmail.api.Limits;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.EarlyDelivery;
import dev.hopmail.core.depot.leader.host.Hold;
import dev.hopmail.core.depot.leader.host.Holds;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Overtaking;
import dev.hopmail.core.depot.leader.host.Passes;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.Headroom;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.RoomLedger;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.TurnBytes;
import dev.hopmail.core.uplink.TurnLimits;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns that would grow a depot past its heap or its disk. Such a turn is not proposed, and its copy is fenced, so it runs again
 * when there is room. No window on hosts could do this: one small message can set off a turn of 24 MiB.
 */
public final class HeldTurns {
    /** With room to spare, a turn this short is covered by the count of the bytes proposed. */
    private static final int FEW_ACTIONS = 16;

    /** More than the turns of one agent that are proposed at once can add. */
    private static final long UNCOMMITTED_BYTES = 64 << 20;

    /** So that agents which only write to each other never wait, whoever else has filled the heap. */
    private static final int FREE_QUEUES = 64;

    private static final int REVIEWS_PER_TICK = 64;
    /** About how long members take to apply mail, spill it, and report their disks. */
    private static final long REPORT_NANOS = 100_000_000;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final MemoryGuard memory;
    private final EarlyDelivery earlyDelivery;
    private final GrowthPace pace;
    private final Passes passes;
    private final IdleMailboxes idleMailboxes;
    private final ArrayDeque<Hold> holds = new ArrayDeque<>();
    /** Rises with each shortage, so that an agent's growth is counted from the start of this one. */
    private int shortages = 1;

    private boolean wasShort;
    private long uncommittedGrowth;
    private long uncommittedMail;
    /** Admitted so lately, while a disk was short, that its count may lack it. */
    private long unreportedMail;

    public HeldTurns(
            GroupContext<DepotRecord> context, DepotState state, MemoryGuard memory, EarlyDelivery earlyDelivery) {
        this.earlyDelivery = earlyDelivery;
        this.context = context;
        this.state = state;
        this.memory = memory;
        this.pace = new GrowthPace(context);
        this.passes = new Passes(context.env());
        this.idleMailboxes = new IdleMailboxes(state, memory, context.env().spill());
    }

    /** Says whether the turn may be proposed, and otherwise holds it. */
    public boolean admit(Resident agent, TurnBytes turn) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.holds != null && stay.holds.heldAttachment == turn.attachment()) {
            return false;
        }
        if (turn.actions() <= FEW_ACTIONS
                && turn.weight() <= context.headroom().spare() - pace.withheld()
                && turn.weight() <= context.headroom().disk().roomAbove(MemoryGuard.NEW_WORK_RESERVE)
                && !mayOutgrow(agent, 2 * turn.weight() + UNCOMMITTED_BYTES)) {
            return true;
        }
        Input input = turn.decode().input();
        List<Action> actions = turn.decode().actions().list();
        long growth = stateGrowth(agent, actions, input);
        long sent = sent(actions);
        Hold hold = new Hold(
                agent,
                turn.attachment(),
                input.kind() == Input.Kind.TIMER,
                growth,
                sent - consumed(agent, turn) - unblocking(agent, actions),
                opensQueue(agent, actions),
                // One that frees more than it sends may be the only way to make room.
                growth + sent <= 0 ? List.of() : idleMailboxes.writtenBy(actions),
                fullestNeighbour(actions),
                bundleOf(agent));
        if (fits(hold, false)) {
            stay.holds().awaitedBytes -= Math.max(0, hold.state());
            if (stay.holds().awaitedBytes <= 0) {
                endReservation(agent, stay.holds());
            }
            idleMailboxes.count(hold, shortages);
            countUntilCommitted(
                    hold, turn.actions() > FEW_ACTIONS || outgrows(agent, hold.state() + UNCOMMITTED_BYTES));
            return true;
        }
        stay.holds().heldAttachment = turn.attachment();
        if (!hold.timer()) {
            passes.held(agent, input.key());
        }
        if (!hold.timer() || timerHeld(agent, input.key()).isBehind(input.key())) {
            keep(hold);
            endReservation(agent, stay.holds());
            stay.holds().awaitedBytes = hold.state();
            stay.holds().waitEndNanos = pace.waitEndNanos();
        }
        context.propose(
                hold.timer()
                        ? new DepotRecord.Attach(agent.name, agent.incarnation, turn.attachment(), false)
                        : new DepotRecord.Detach(turn.attachment()));
        // It was measured against the committed state, but ran on that which the turns ahead of it leave.
        context.afterCommit(() -> {
            if (current(hold)) {
                keep(hold.withState(stateGrowth(agent, actions, input)));
            }
        });
        return false;
    }

    private Overtaking timerHeld(Resident agent, String timer) {
        Holds own = AgentSession.of(agent).holds();
        Overtaking known = own.overtaking;
        Overtaking overtaking = known != null && (known.isBehind(timer) || (own.hold != null && own.hold.timer()))
                ? known
                : new Overtaking(agent, timer, context.env());
        own.overtaking = overtaking;
        context.afterCommit(() -> overtaking.held(timer));
        return overtaking;
    }

    /** As {@link #outgrows}, but the whole depot's count nearly always spares it a wait for the agent's own. */
    private boolean mayOutgrow(Resident agent, long growth) {
        return state.totals.effectsFootprint() + growth > Limits.AGENT_BYTES && outgrows(agent, growth);
    }

    /** @param uncovered whether the count of the bytes proposed does not do for it */
    private void countUntilCommitted(Hold turn, boolean uncovered) {
        long mail = Math.max(0, turn.mail());
        long growth = uncovered ? Math.max(0, turn.state()) + mail : 0;
        if (mail > 0 && context.headroom().disk().isShort()) {
            unreportedMail += mail;
            context.env().schedule(REPORT_NANOS, () -> unreportedMail -= mail);
        }
        if (mail > 0 || growth > 0) {
            Holds own = AgentSession.of(turn.agent()).holds();
            own.uncommittedMail += mail;
            uncommittedMail += mail;
            uncommittedGrowth += growth;
            context.afterCommit(() -> {
                own.uncommittedMail -= mail;
                uncommittedMail -= mail;
                uncommittedGrowth -= growth;
            });
        }
    }

    private void keep(Hold hold) {
        AgentSession.of(hold.agent()).holds().hold = hold;
        holds.add(hold);
    }

    /** Whether one agent's unfinished effects would make it too large to move, however much memory there is. */
    public static boolean outgrows(Resident agent, long growth) {
        return growth > 0 && agent.effects.footprint() + growth > Limits.AGENT_BYTES;
    }

    private static long stateGrowth(Resident agent, List<Action> actions, Input input) {
        TurnLimits.Change change = TurnLimits.Change.of(actions, input, agent.memory());
        long effects = actions.stream()
                .mapToLong(
                        action -> action instanceof Action.Act act ? Footprint.ENTRY + Footprint.of(act.command()) : 0)
                .sum();
        return change.bytes() + (long) Footprint.ITEM * change.items() + effects;
    }

    private static long sent(List<Action> actions) {
        long sent = 0;
        Set<String> receivers = new HashSet<>();
        for (Action action : actions) {
            if (action instanceof Action.Send send) {
                // Passing one message on is no growth, so the first receiver's queue is free.
                boolean another = receivers.add(send.receiver()) && receivers.size() > 1;
                sent += Footprint.ENTRY + Footprint.of(send.payload()) + (another ? Footprint.QUEUE : 0);
            } else if (action instanceof Action.Reply reply) {
                sent += Footprint.of(reply.payload());
            } else if (action instanceof Action.Reject) {
                sent += Footprint.ENTRY + action.weight();
            } else if (action instanceof Action.Emit emit) {
                sent += Footprint.ENTRY + Footprint.of(emit.value());
            }
        }
        return sent;
    }

    /** What it sends to create a name for which its agent's mail waits. That lets the mail go, and so needs only the last room. */
    private long unblocking(Resident agent, List<Action> actions) {
        for (Action action : actions) {
            ReceiverQueue waiting = action instanceof Action.Send send && send.spawn() != null
                    ? agent.outbox().queueFor(send.receiver())
                    : null;
            if (waiting != null
                    && agent.outbox().footprint() > memory.share()
                    && waiting.creations().findAny().isEmpty()) {
                return Math.min(sent(List.of(action)), Math.max(memory.share(), memory.lastRoom()));
            }
        }
        return 0;
    }

    private static boolean opensQueue(Resident agent, List<Action> actions) {
        return actions.stream()
                .anyMatch(action ->
                        action instanceof Action.Send send && !agent.outbox().hasMailFor(Name.of(send.receiver())));
    }

    /** A host runs ahead of its commits, so this need not be its sender's oldest entry, or even be saved. */
    private long consumed(Resident agent, TurnBytes turn) {
        if (turn.kind() != Input.Kind.ENTRY) {
            return 0;
        }
        Entry.Letter unsaved = earlyDelivery.unsavedInput(agent, turn);
        if (unsaved != null) {
            return unsaved.footprint();
        }
        StoredEntry saved = agent.mailbox().entry(turn.key(), turn.seq());
        return saved == null ? Footprint.ENTRY : saved.footprint();
    }

    /** Mail inside a district is saved by the sending turn, so it cannot wait in an outbox as other mail does. */
    private @Nullable Resident fullestNeighbour(List<Action> actions) {
        Resident fullest = null;
        for (Action action : actions) {
            Resident receiver = action instanceof Action.Send send ? state.agent(send.receiver()) : null;
            if (receiver != null
                    && receiver.mailbox().footprint()
                            > (fullest == null ? 0 : fullest.mailbox().footprint())) {
                fullest = receiver;
            }
        }
        return fullest;
    }

    /** @param again whether it has waited. Without a margin then, each flicker of room would reload every held agent */
    private boolean fits(Hold hold, boolean again) {
        long heapMargin = again ? heapMargin(context.headroom()) : 0;
        return stateFits(hold, heapMargin)
                && queueFits(hold, heapMargin)
                && idleMailboxes.fits(hold, shortages, heapMargin)
                && mailFits(hold, again ? memory.margin() : 0);
    }

    /** What must be spare, beyond its growth, before a held turn runs again. */
    public static long heapMargin(Headroom headroom) {
        return headroom.budget() / 32;
    }

    /** A queue takes heap, which a message that is consumed from disk does not free. */
    private boolean queueFits(Hold hold, long margin) {
        Headroom headroom = context.headroom();
        return !hold.opensQueue()
                || headroom.left() - headroom.budget() / MemoryGuard.HANDLING_RESERVE >= margin
                || hold.agent().outbox().existingQueues().size() < FREE_QUEUES;
    }

    private boolean stateFits(Hold hold, long margin) {
        Resident agent = hold.agent();
        Holds past = AgentSession.of(agent).holds();
        boolean waited = past.awaitedBytes > 0 && context.env().nanos() - past.waitEndNanos >= 0;
        if (hold.state() <= 0) {
            return true;
        } else if (outgrows(agent, hold.state() + Math.min(uncommittedGrowth, UNCOMMITTED_BYTES))) {
            return false;
        }
        long spare = context.headroom().spare() - hold.state() - uncommittedGrowth - margin;
        if (spare >= pace.withheld() || (spare >= 0 && waited && isReserved(hold, past))) {
            return true;
        }
        long own = agent.memory().footprint() + agent.effects.footprint();
        if (past.shortage != shortages) {
            past.shortage = shortages;
            past.footprintBeforeShortage = own;
        }
        return Math.max(0, own - past.footprintBeforeShortage) + hold.state() <= memory.share();
    }

    /** Once reserved it may run, however long it takes. Or a slow turn would lose its room each time. */
    private boolean isReserved(Hold hold, Holds past) {
        past.reserved = past.reserved
                || context.headroom()
                        .claims()
                        .has(
                                context.group(),
                                hold.agent().name,
                                new RoomLedger.Room(hold.state(), 0),
                                2_000_000L * context.tuning().handlerMillis());
        return past.reserved;
    }

    private void endReservation(Resident agent, Holds own) {
        if (own.reserved) {
            own.reserved = false;
            context.headroom().claims().taken(context.group(), agent.name);
        }
    }

    /** An agent whose mail leaves is no cause of a shortage, and may be draining the backlog that is. So it may go further. */
    private boolean mailFits(Hold hold, long margin) {
        long room = hold.timer()
                ? memory.roomForTimers()
                : context.headroom().roomAbove(MemoryGuard.HANDLING_RESERVE) - unreportedMail;
        long needed = hold.mail() + uncommittedMail * pace.depots();
        if (hold.mail() <= 0 || needed + margin <= room) {
            return true;
        }
        long waiting = MemoryGuard.waitingMail(hold.agent(), hold.neighbour())
                + AgentSession.of(hold.agent()).holds().uncommittedMail;
        return waiting <= memory.share() && (hold.mail() <= memory.share() || needed <= memory.lastRoom());
    }

    private long bundleOf(Resident agent) {
        return context.topology().map().bundleOf(agent.name);
    }

    public void tick() {
        pace.tick();
        passes.tick();
        if (memory.isShort() != wasShort) {
            wasShort = !wasShort;
            shortages += wasShort ? 1 : 0;
        }
        for (int left = Math.min(holds.size(), REVIEWS_PER_TICK); left > 0; left--) {
            Hold hold = holds.remove();
            if (current(hold) && !mayRun(hold) && !passes.begin(hold)) {
                holds.add(hold);
                if (hold.timer()) {
                    var _ = Passes.overtake(hold.agent());
                }
            } else if (current(hold)) {
                release(hold);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // The very same hold, not an equal one.
    private static boolean current(Hold hold) {
        return hold.agent().session instanceof AgentSession stay && stay.hold() == hold;
    }

    private static Optional<Overtaking> overtakingOf(Hold hold) {
        return Optional.ofNullable(hold.timer() ? AgentSession.of(hold.agent()).holds().overtaking : null);
    }

    /** New code may do something smaller. */
    private boolean mayRun(Hold hold) {
        return hold.agent().attachment != hold.attachment()
                && (hold.bundle() != bundleOf(hold.agent())
                        || overtakingOf(hold).filter(Overtaking::isOver).isPresent()
                        || fits(hold, true));
    }

    /** A hop, a new session or an operator's resume has given it a copy, which may try for itself. */
    public void attached(Resident agent) {
        Holds own = AgentSession.of(agent).holds;
        if (own != null && own.hold != null && !own.hold.timer()) {
            own.hold = null;
        }
    }

    private void release(Hold hold) {
        Resident agent = hold.agent();
        AgentSession stay = AgentSession.of(agent);
        stay.holds().hold = null;
        if (hold.timer()) {
            stay.holds().overtaking = null;
        }
        if (stay.holds().pass == null) {
            stay.holds().leastMailbox = Long.MAX_VALUE;
        }
        HostSessions.tell(agent, new DepotFrame.HoldTimers(agent.attachment, stay.timersWait()));
        if (!hold.timer()) {
            context.propose(new DepotRecord.Attach(agent.name, agent.incarnation, 0, false));
        }
    }

    public void forEachHeld(Consumer<Resident> action) {
        holds.forEach(hold -> action.accept(hold.agent()));
    }
}
