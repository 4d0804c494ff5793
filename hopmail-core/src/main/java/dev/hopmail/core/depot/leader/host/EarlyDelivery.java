package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.state.CompactRecords;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.EnvelopeBytes;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.TurnBytes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The two-commit path: hands mail to a seated agent's host before it is saved, so that the commit of the turn both
 * saves and applies it. Nothing is acknowledged before that commit, which runs the lane check again. If no turn comes
 * back soon, or the agent leaves its host, the mail is saved by itself after all.
 *
 * <p>Handed mail stays in the envelopes that it came in, on a list from its agent's session, oldest first.
 */
public final class EarlyDelivery {
    private static final int WINDOW = 64;
    private static final int WINDOW_BYTES = 64 << 10;
    // Most late turns wait in a queue, and saving their mail first would double the work just when there is too much.
    private static final int PATIENCE_TICKS = 25;
    private static final long NEVER = 0;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final EnvelopePool pool;

    /** By slot, the tick at which mail is saved if its turn has not come. Apart from it, so that a tick reads no mail. */
    private long[] dueAt = {};

    /** For each of the next ticks, in a ring, the slots that may be due then. */
    private final IntArrayList[] byTick = new IntArrayList[PATIENCE_TICKS + 1];

    private long ticks;

    public EarlyDelivery(GroupContext<DepotRecord> context, DepotState state, EnvelopePool pool) {
        this.context = context;
        this.state = state;
        this.pool = pool;
        Arrays.setAll(byTick, _ -> new IntArrayList());
    }

    /** Hands over mail that its lane has not saved, or says that it must be logged. {@code byLane} is that lane's verdict. */
    public boolean hand(Resident agent, PooledEnvelope mail, Lanes.Verdict byLane) {
        AgentSession stay = AgentSession.of(agent);
        if (!mail.missed() && receptive(agent, mail.payloadBytes())) {
            PooledEnvelope ahead = null;
            for (PooledEnvelope other = first(stay); other != null; other = after(other)) {
                if (other.peer().is(mail.peer())) {
                    ahead = other;
                }
            }
            // A repeat is logged, and so gets an answer of its own. The first copy's may go where nobody waits any
            // more.
            if (ahead == null ? byLane == Lanes.Verdict.NEXT : mail.seq() > ahead.seq() && mail.prev() <= ahead.seq()) {
                append(agent, mail);
                Deliveries.sendEarly(Objects.requireNonNull(stay.host), agent, mail);
                return true;
            }
        }
        // In their order, or this one would be judged early.
        if (stay.handed > 0 && !pool.get(stay.lastHanded).proposed) {
            saveThrough(stay, stay.lastHanded);
        }
        return false;
    }

    /** Whether its host may be sent a message of that size ahead of its saving. */
    static boolean receptive(Resident agent, int bytes) {
        AgentSession stay = AgentSession.of(agent);
        return bytes <= WINDOW_BYTES
                && stay.loaded
                && !stay.leaving
                && stay.host != null
                && stay.host.inSession()
                && !agent.mailbox().hasUnsent()
                && !agent.mailbox().hasTail()
                && (stay.delivered + stay.handed == 0 || Deliveries.hasRoom(stay.host))
                && stay.delivered + stay.handed + stay.previews.size() < WINDOW
                && agent.wantedHost.isEmpty()
                && !agent.mailbox().closed()
                && !agent.health.careful();
    }

    private void append(Resident agent, PooledEnvelope mail) {
        AgentSession stay = AgentSession.of(agent);
        mail.attachment = agent.attachment;
        mail.next = EnvelopePool.NONE;
        mail.proposed = false;
        if (stay.handed++ == 0) {
            stay.firstHanded = mail.slot;
        } else {
            pool.get(stay.lastHanded).next = mail.slot;
        }
        stay.lastHanded = mail.slot;
        if (mail.slot >= dueAt.length) {
            dueAt = Arrays.copyOf(dueAt, 2 * mail.slot);
        }
        dueAt[mail.slot] = ticks + PATIENCE_TICKS;
        slotsDueAt(ticks + PATIENCE_TICKS).addInt(mail.slot);
    }

    private @Nullable PooledEnvelope first(AgentSession stay) {
        return pool.find(stay.firstHanded);
    }

    private @Nullable PooledEnvelope after(PooledEnvelope mail) {
        return pool.find(mail.next);
    }

    public boolean hasMailFrom(Resident agent, Name sender) {
        PooledEnvelope mail = first(AgentSession.of(agent));
        while (mail != null && !mail.peer().is(sender)) {
            mail = after(mail);
        }
        return mail != null;
    }

    /** Proposes a turn. Only what this leader handed over may be consumed unsaved, whatever a host claims. */
    public void propose(Resident agent, TurnBytes turn) {
        PooledEnvelope mail = inputOf(agent, turn);
        DepotRecord previewed = mail == null ? EarlyPosts.recordFor(agent, turn) : null;
        if (mail != null) {
            markProposed(mail);
            CompactRecords.writeSaveAndCommit(context.proposeInPlace(true), turn, mail.prev(), mail.vouched());
        } else if (previewed != null) {
            context.propose(previewed);
        } else {
            CompactRecords.writeCommit(context.proposeInPlace(true), turn);
        }
    }

    private @Nullable PooledEnvelope inputOf(Resident agent, TurnBytes turn) {
        PooledEnvelope mail = turn.kind() == Input.Kind.ENTRY ? first(AgentSession.of(agent)) : null;
        while (mail != null && !is(mail, turn.key(), turn.seq())) {
            mail = after(mail);
        }
        return mail;
    }

    /** The message that a turn ran on, if its host was sent that before it was saved. */
    public Entry.@Nullable Letter unsavedInput(Resident agent, TurnBytes turn) {
        PooledEnvelope handed = inputOf(agent, turn);
        return handed != null && handed.decode().body() instanceof Body.Mail mail
                ? mail.letter()
                : EarlyPosts.inputOf(agent, turn);
    }

    private static boolean is(PooledEnvelope mail, Name sender, long seq) {
        return mail.seq() == seq && mail.peer().is(sender);
    }

    /**
     * Stops tracking mail that has been saved, one way or the other. Null if it was not handed over. What it gives is back
     * in the pool, and so good only until another envelope arrives.
     */
    public @Nullable EnvelopeBytes settle(Resident agent, Name sender, long seq) {
        AgentSession stay = AgentSession.of(agent);
        PooledEnvelope before = null;
        for (PooledEnvelope mail = first(stay); mail != null; before = mail, mail = after(mail)) {
            if (is(mail, sender, seq)) {
                remove(stay, before, mail);
                return mail;
            }
        }
        return null;
    }

    private void remove(AgentSession stay, @Nullable PooledEnvelope before, PooledEnvelope mail) {
        if (before == null) {
            stay.firstHanded = mail.next;
        } else {
            before.next = mail.next;
        }
        if (stay.lastHanded == mail.slot) {
            stay.lastHanded = before == null ? EnvelopePool.NONE : before.slot;
        }
        stay.handed--;
        markProposed(mail);
        pool.giveBack(mail);
    }

    /** The host has lost what it was handed, and any turn on its way will be fenced. */
    public void recall(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        for (PooledEnvelope mail = first(stay); mail != null; mail = first(stay)) {
            save(mail);
            remove(stay, null, mail);
        }
        stay.previews = List.of();
    }

    private void saveThrough(AgentSession stay, int slot) {
        for (PooledEnvelope mail = first(stay); mail != null; mail = mail.slot == slot ? null : after(mail)) {
            if (!mail.proposed) {
                save(mail);
            }
        }
    }

    private void save(PooledEnvelope mail) {
        markProposed(mail);
        context.count(Counter.MESSAGES_EXPRESS_LOGGED);
        CompactRecords.writeAccept(context.proposeInPlace(true), mail);
    }

    private void markProposed(PooledEnvelope mail) {
        mail.proposed = true;
        dueAt[mail.slot] = NEVER;
    }

    void audit(Resident agent) {
        int listed = 0;
        for (PooledEnvelope mail = first(AgentSession.of(agent)); mail != null; mail = after(mail)) {
            Invariant.check(mail.attachment == agent.attachment, "handed mail is for the current attachment");
            Invariant.check(mail.proposed || dueAt[mail.slot] > ticks, "handed mail is saved if no turn comes");
            listed++;
        }
        Invariant.check(listed == AgentSession.of(agent).handed, "a session counts its handed mail");
    }

    public void tick() {
        ticks++;
        IntArrayList due = slotsDueAt(ticks);
        for (int i = 0; i < due.size(); i++) {
            int slot = due.getInt(i);
            if (dueAt[slot] == ticks) {
                Resident agent = Objects.requireNonNull(state.attached(pool.get(slot).attachment));
                saveThrough(AgentSession.of(agent), slot);
            }
        }
        due.clear();
    }

    private IntArrayList slotsDueAt(long tick) {
        return byTick[(int) (tick % byTick.length)];
    }
}
