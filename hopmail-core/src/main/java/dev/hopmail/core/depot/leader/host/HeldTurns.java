package dev.hopmail.core.depot.leader.host;

import dev.hopmail.api.Limits;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.KeptReplies;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.TurnBytes;
import dev.hopmail.core.uplink.TurnLimits;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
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

    /** A turn that adds no more than this part of the message that it consumes adds little. */
    private static final int LITTLE = 64;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final MemoryGuard memory;
    private final EarlyDelivery earlyDelivery;
    private final ArrayDeque<Hold> holds = new ArrayDeque<>();
    /** Rises with each shortage, so that an agent's growth is counted from the start of this one. */
    private int shortages = 1;

    private boolean wasShort;
    private long uncommittedGrowth;
    /** What the turns that add little have taken in this shortage. */
    private long littleGrowth;

    public HeldTurns(
            GroupContext<DepotRecord> context, DepotState state, MemoryGuard memory, EarlyDelivery earlyDelivery) {
        this.earlyDelivery = earlyDelivery;
        this.context = context;
        this.state = state;
        this.memory = memory;
    }

    /** Says whether the turn may be proposed, and otherwise holds it. */
    public boolean admit(Resident agent, TurnBytes turn) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.holds != null && stay.holds.heldAttachment == turn.attachment()) {
            return false;
        }
        if (agent.ring != null) {
            Stall.of(agent)
                    .noteRingTurn(
                            consumed(agent, turn), sent(turn.decode().actions().list()));
        }
        if (turn.actions() <= FEW_ACTIONS
                && turn.weight() <= context.headroom().spare()
                && !crowded(agent)
                && !outgrows(agent, 2 * turn.weight() + UNCOMMITTED_BYTES)) {
            return true;
        }
        Input input = turn.decode().input();
        List<Action> actions = turn.decode().actions().list();
        long stateGrowth = stateGrowth(agent, actions, input);
        long sent = sent(actions);
        long consumed = consumed(agent, turn);
        long mailGrowth = sent + kept(actions) - consumed;
        long growth = stateGrowth + mailGrowth;
        if (growth <= 0) {
            return true;
        }
        long passedOn = input.kind() == Input.Kind.ENTRY ? Math.min(sent, growth) : 0;
        Hold.Cause cause = causeOf(input);
        boolean yields = sent > 0 && cause != Hold.Cause.OTHER && crowded(agent);
        // The mail behind it may be all that could free the memory.
        boolean passable = cause == Hold.Cause.MESSAGE && !yields && Deliveries.mayReorder(agent);
        boolean awaitsQuota = passable && mayBeCascade(input.key(), actions, growth) && !hasQuota(agent);
        boolean passesOver = passable && !awaitsQuota;
        String sender = passesOver ? input.key() : null;
        boolean forwards = mailGrowth <= 0;
        boolean addsLittle = growth <= consumed / LITTLE;
        boolean relays = growth <= consumed / 8 && sent > consumed / 2 && writesToAnother(agent, actions);
        // Mail that only changes its place takes no more memory in a neighbour's mailbox than it did here.
        Resident receiver = forwards || addsLittle ? null : fullNeighbour(actions);
        Hold hold = new Hold(
                agent,
                turn.attachment(),
                growth,
                consumed,
                passedOn,
                forwards,
                addsLittle,
                relays,
                receiver,
                cause,
                sender,
                awaitsQuota,
                bundle());
        if (!yields && ((receiver == null && fits(hold, 0)) || mayRelay(hold, 0) || addLittle(hold) || lend(hold))) {
            if (turn.actions() > FEW_ACTIONS || outgrows(agent, growth + UNCOMMITTED_BYTES)) {
                uncommittedGrowth += growth;
                context.afterCommit(() -> uncommittedGrowth -= growth);
            }
            return true;
        }
        keep(hold);
        stay.holds().heldAttachment = turn.attachment();
        context.propose(
                hold.timer() || passesOver
                        ? new DepotRecord.Attach(agent.name, agent.incarnation, turn.attachment(), false)
                        : new DepotRecord.Detach(turn.attachment()));
        // It was measured against the committed state, but ran on that which the turns ahead of it leave.
        context.afterCommit(() -> {
            if (current(hold)) {
                keep(hold.grownBy(stateGrowth(agent, actions, input) - stateGrowth));
            }
        });
        return false;
    }

    private static boolean writesToAnother(Resident agent, List<Action> actions) {
        return actions.stream()
                .anyMatch(action ->
                        action instanceof Action.Send send && !send.receiver().equals(agent.name));
    }

    private boolean mayBeCascade(String sender, List<Action> actions, long growth) {
        return memory.isShort()
                && !sender.startsWith("@")
                && growth <= memory.allowance()
                && actions.stream().filter(Action.Send.class::isInstance).count() > 1;
    }

    private boolean hasQuota(Resident agent) {
        return AgentSession.of(agent).holds().mayPassOverAnother(context.env().nanos());
    }

    private void keep(Hold hold) {
        Holds own = AgentSession.of(hold.agent()).holds();
        if (hold.sender() == null) {
            own.hold = hold;
        } else {
            own.passedOver = own.passedOver.isEmpty() ? new LinkedHashMap<>() : own.passedOver;
            own.passedOver.put(hold.sender(), hold);
        }
        holds.add(hold);
        memory.countHeldMail(hold.consumed());
    }

    private static Hold.Cause causeOf(Input input) {
        return switch (input.kind()) {
            case ENTRY -> input.key().isEmpty() ? Hold.Cause.OTHER : Hold.Cause.MESSAGE;
            case TIMER -> Hold.Cause.TIMER;
            case ARRIVAL -> Hold.Cause.OTHER;
        };
    }

    /** Whether it must handle returned mail before it sends more. That has left its outbox, so no cap there counts it. */
    public static boolean crowded(Resident agent) {
        return agent.mailbox().returnedFootprint() >= Limits.QUEUE_BYTES && Deliveries.mayReorder(agent);
    }

    /** Whether one agent would be too large to move and to copy, however much memory there is. */
    public static boolean outgrows(Resident agent, long growth) {
        return agent.footprint() - agent.memory().footprint() - KeptReplies.surplus(agent) + growth
                > Limits.AGENT_BYTES;
    }

    private static long stateGrowth(Resident agent, List<Action> actions, Input input) {
        TurnLimits.Change change = TurnLimits.Change.of(actions, input, agent.memory());
        return change.bytes() + (long) Footprint.ITEM * change.items();
    }

    private static long sent(List<Action> actions) {
        long sent = 0;
        Set<String> receivers = new HashSet<>();
        for (Action action : actions) {
            if (action instanceof Action.Send send) {
                // Passing one message on is no growth, so the first receiver's queue is free.
                boolean another = receivers.add(send.receiver()) && receivers.size() > 1;
                sent += Footprint.ENTRY + Footprint.of(send.payload()) + (another ? Footprint.QUEUE : 0);
            }
        }
        return sent;
    }

    private static long kept(List<Action> actions) {
        return actions.stream()
                .mapToLong(action -> switch (action) {
                    case Action.Reply reply -> Footprint.of(reply.payload());
                    case Action.Act act -> Footprint.ENTRY + Footprint.of(act.command());
                    default -> 0;
                })
                .sum();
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
    private @Nullable Resident fullNeighbour(List<Action> actions) {
        for (Action action : actions) {
            Resident receiver = action instanceof Action.Send send ? state.agent(send.receiver()) : null;
            if (receiver != null && !memory.admits(receiver, 0)) {
                return receiver;
            }
        }
        return null;
    }

    private boolean fits(Hold hold, long margin) {
        Resident agent = hold.agent();
        long growth = hold.growth();
        if (outgrows(hold)) {
            return false;
        } else if (growth + uncommittedGrowth + margin <= context.headroom().spare()) {
            return true;
        }
        Holds past = AgentSession.of(agent).holds();
        long own = agent.memory().footprint() + agent.effects.footprint();
        if (past.shortage != shortages) {
            past.shortage = shortages;
            past.footprintBeforeShortage = own;
        }
        long grown = Math.max(0, own - past.footprintBeforeShortage) + growth;
        if (hold.forwards()) {
            // Its outbox may wait for agents whose outboxes wait for this one.
            return grown <= memory.allowance();
        }
        long used = grown + agent.outbox().footprint();
        // Its own mailbox may be what fills memory, and then nothing but its turns can end the shortage.
        boolean lent = agent.outbox().isEmpty() && memory.lends(growth + uncommittedGrowth + margin / 2);
        return used - (lent ? hold.passedOn() : 0) <= memory.allowance();
    }

    private boolean outgrows(Hold hold) {
        return outgrows(hold.agent(), hold.growth() + Math.min(uncommittedGrowth, UNCOMMITTED_BYTES));
    }

    /** The mail on its way may be what fills memory, and frees far more at its end than its turns note on the way. */
    private boolean mayRelay(Hold hold, long margin) {
        return hold.relays() && !outgrows(hold) && memory.lendsToRelay(hold.growth() + uncommittedGrowth + margin / 2);
    }

    /** Large mail must get to where it is used up, though each turn on its way notes something. All share one small pool. */
    private boolean mayAddLittle(Hold hold) {
        return hold.addsLittle() && !outgrows(hold) && memory.lendsToMoveMail(littleGrowth + hold.growth());
    }

    private boolean addLittle(Hold hold) {
        boolean may = mayAddLittle(hold);
        littleGrowth += may ? hold.growth() : 0;
        return may;
    }

    /** A turn must not wait for the room that the mail behind it takes. One loan at a time stops an agent that only grows. */
    private boolean mayBorrow(Hold hold, long margin) {
        Resident agent = hold.agent();
        Holds.Loan last = AgentSession.of(agent).holds().loan;
        return !hold.timer()
                && (hold.receiver() == null || hold.receiver() == agent)
                && (last == null || last.shortage() < shortages || agent.footprint() <= last.repaidAt())
                && !outgrows(hold)
                && memory.lendsAgainstMailbox(agent, hold.growth() + uncommittedGrowth + margin / 2);
    }

    private boolean lend(Hold hold) {
        if (!mayBorrow(hold, 0)) {
            return false;
        }
        Holds own = AgentSession.of(hold.agent()).holds();
        // If memory is not short yet, this turn will make it so.
        Holds.Loan loan = new Holds.Loan(
                wasShort ? shortages : shortages + 1, hold.agent().footprint());
        // Until it commits, the agent's footprint would make it seem repaid.
        own.loan = new Holds.Loan(loan.shortage(), 0);
        context.afterCommit(() -> own.loan = loan);
        return true;
    }

    private long bundle() {
        return context.topology().map().bundle();
    }

    public void tick() {
        if (memory.isShort() != wasShort) {
            wasShort = !wasShort;
            shortages += wasShort ? 1 : 0;
            littleGrowth = 0;
        }
        for (int left = Math.min(holds.size(), REVIEWS_PER_TICK); left > 0; left--) {
            Hold hold = holds.remove();
            if (current(hold) && !mayRun(hold)) {
                holds.add(hold);
                continue;
            }
            memory.countHeldMail(-hold.consumed());
            if (current(hold)) {
                release(hold);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // The very same hold, not an equal one.
    private static boolean current(Hold hold) {
        return hold.agent().session instanceof AgentSession stay
                && (hold.sender() == null ? stay.hold() : stay.passedOver().get(hold.sender())) == hold;
    }

    /** New code may do something smaller. Without the margin, each flicker of room would reload every held agent. */
    private boolean mayRun(Hold hold) {
        Resident receiver = hold.receiver();
        long margin = memory.margin();
        boolean receiverHasRoom = receiver == null
                || receiver.session == null
                || context.headroom().spare() > margin
                || receiver.mailbox().footprint() < memory.allowance() / 2;
        if (hold.agent().attachment == hold.attachment() || (hold.timer() && crowded(hold.agent()))) {
            return false;
        }
        return hold.bundle() != bundle()
                || hold.growth() <= 0
                || returnsMayPass(hold)
                || (hold.awaitsQuota() && hasQuota(hold.agent()))
                || (hold.sender() != null && !hold.agent().mailbox().hasAnyFrom(Name.of(hold.sender())))
                || (receiverHasRoom && fits(hold, margin))
                || mayRelay(hold, margin)
                || mayAddLittle(hold)
                || mayBorrow(hold, margin);
    }

    /** Returned mail may take the very memory that the message ahead of it waits for. */
    private static boolean returnsMayPass(Hold hold) {
        return hold.cause() == Hold.Cause.MESSAGE
                && hold.sender() == null
                && hold.agent().mailbox().returnedFootprint() > 0
                && Deliveries.mayReorder(hold.agent());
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
        if (hold.sender() != null) {
            stay.holds().passedOver.remove(hold.sender());
            if (stay.loaded && stay.host != null) {
                Deliveries.feed(stay.host, agent);
            }
            return;
        }
        stay.holds().hold = null;
        if (returnsMayPass(hold)) {
            stay.returnsAhead = agent.mailbox().returnedFootprint();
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
