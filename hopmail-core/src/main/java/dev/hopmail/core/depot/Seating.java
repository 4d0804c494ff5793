package dev.hopmail.core.depot;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.group.Seat;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.parcel.Pieces;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.WorkingCopy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The leader's sessions with hosts: which copies they keep, loading agents, and feeding them their mail. */
final class Seating {
    private static final int DELIVERY_WINDOW = 256;
    private static final int PULSE_TURNS = 128;
    private static final int RELOADS_PER_TICK = 256;
    private static final int RELOAD_BACKLOG_BYTES = 2 << 20;
    // About 350 Mbit/s. Faster, the pieces queue below the socket, where every other link of the server waits too.
    private static final long PIECE_NANOS = 3_000_000;
    private static final int PIECES_AT_ONCE = 4;
    private static final long RETRY_NANOS = 200_000_000;

    private final Seat<DepotRecord> seat;
    private final DepotState state;
    private final Express express;
    private final Consumer<Resident> onLoaded;
    private final Map<String, Berth> berths = new LinkedHashMap<>();
    private boolean hold;

    Seating(Seat<DepotRecord> seat, DepotState state, Express express, Consumer<Resident> onLoaded) {
        this.express = express;
        this.seat = seat;
        this.state = state;
        this.onLoaded = onLoaded;
    }

    Berth berth(String host) {
        return berths.computeIfAbsent(host, Berth::new);
    }

    Collection<Berth> berths() {
        return berths.values();
    }

    void seat(Resident agent) {
        Berth berth = berth(agent.host);
        berth.agents.add(agent);
        agent.duty().berth = berth;
    }

    void unseat(Resident agent) {
        Duty duty = agent.duty();
        if (duty.berth != null) {
            duty.berth.agents.remove(agent);
            duty.berth = null;
        }
    }

    /** The host's berth. A link that this leader has not met before starts a new session. */
    Berth welcome(Uplinks.Uplink uplink) {
        Berth berth = berth(uplink.host);
        if (berth.uplink != uplink) {
            berth.uplink = uplink;
            berth.ready = false;
            berth.reloads.clear();
            berth.turnsReceived = 0;
            berth.turnsPulsed = 0;
            uplink.link.send(new DepotFrame.Welcome(seat.term()));
        }
        return berth;
    }

    /** Answers an offer, once every turn of the host's earlier sessions has been applied or lost. */
    void reconcile(Berth berth, Uplinks.Uplink uplink, HostFrame.Offer offer, Consumer<Resident> each) {
        if (berth.uplink != uplink || !uplink.open || berth.ready) {
            return;
        }
        boolean lost = berth.down;
        berth.ready = true;
        berth.down = false;
        berth.missing = false;
        List<Resident> kept = new ArrayList<>();
        for (Resident agent : berth.agents) {
            agent.duty().loaded = false;
            express.recall(agent);
            Long turns = offer.turns().get(agent.attachment);
            if (agent.attachment != 0 && turns != null && turns == agent.turns) {
                kept.add(agent);
            } else if (!agent.health.isPaused()) {
                berth.reloads.add(new DepotRecord.Attach(agent.name, agent.incarnation, agent.attachment, lost));
            }
        }
        berth.send(
                new DepotFrame.Keep(kept.stream().map(agent -> agent.attachment).toList()));
        kept.forEach(this::loaded);
        berth.agents.forEach(each);
        reload(berth);
    }

    /** A few at a time. All at once could keep the link busy until the host gave it up, and so on for ever. */
    private void reload(Berth berth) {
        if (berth.uplink != null
                && berth.inSession()
                && berth.uplink.link.backlogBytes() < RELOAD_BACKLOG_BYTES
                && !seat.overloaded()) {
            for (int i = 0; i < RELOADS_PER_TICK && !berth.reloads.isEmpty(); i++) {
                seat.propose(berth.reloads.remove());
            }
        }
    }

    void tick() {
        for (Berth berth : berths.values()) {
            if (!berth.reloads.isEmpty()) {
                reload(berth);
            }
        }
    }

    /** Sends a new attachment to its host. Nothing else ever does, so no attachment is loaded twice. */
    void load(Resident agent) {
        Berth berth = agent.duty().berth;
        if (berth != null && berth.uplink != null && berth.inSession()) {
            seat.count(Counter.AGENTS_LOADED);
            Pieces pieces = new Pieces(
                    WorkingCopy.class,
                    agent.workingCopy(),
                    agent.memory.bytes(),
                    seat.tuning().pieceBytes());
            new Loading(agent, berth, berth.uplink, pieces).proceed();
        }
    }

    /** A working copy on its way: at a steady rate and only onto an idle link, so that it delays nobody's mail. */
    private final class Loading {
        private final Resident agent;
        private final long attachment;
        private final Berth berth;
        private final Uplinks.Uplink uplink;
        private final Pieces pieces;
        private final long startNanos = seat.env().nanos();
        private int sent;

        Loading(Resident agent, Berth berth, Uplinks.Uplink uplink, Pieces pieces) {
            this.agent = agent;
            this.attachment = agent.attachment;
            this.berth = berth;
            this.uplink = uplink;
            this.pieces = pieces;
        }

        void proceed() {
            Duty duty = agent.duty;
            if (duty == null
                    || duty.berth != berth
                    || agent.attachment != attachment
                    || berth.uplink != uplink
                    || !uplink.open) {
                return;
            }
            if (sent == 0 || uplink.link.backlogBytes() < seat.tuning().pieceBytes()) {
                // A busy leader comes by late, and makes up for it.
                long due = 1 + (seat.env().nanos() - startNanos) / PIECE_NANOS;
                long upTo = Math.min(pieces.count(), Math.clamp(due, sent + 1L, (long) sent + PIECES_AT_ONCE));
                for (; sent < upTo; sent++) {
                    berth.send(new DepotFrame.Load(attachment, sent == pieces.count() - 1, pieces.get(sent)));
                }
            }
            if (sent == pieces.count()) {
                loaded(agent);
            } else {
                seat.env().schedule(PIECE_NANOS, this::proceed);
            }
        }
    }

    private void loaded(Resident agent) {
        Duty duty = agent.duty();
        duty.loaded = true;
        duty.arrears.count(agent, seat.env().nanos());
        duty.delivered = 0;
        duty.undelivered.clear();
        duty.undelivered.addAll(agent.mailbox.entries());
        // Word of any backlog goes first, or the host would run the mail without it.
        onLoaded.accept(agent);
        feed(agent, duty);
    }

    void evict(Resident agent) {
        Duty duty = agent.duty();
        duty.loaded = false;
        duty.undelivered.clear();
        express.recall(agent);
        tell(agent, new DepotFrame.Evict(agent.attachment));
    }

    void saved(Resident agent, Entry entry) {
        Duty duty = agent.duty();
        if ((!duty.handed.isEmpty() && express.settle(agent, Input.of(entry)) != null)
                || Previews.shown(agent, entry)) {
            duty.delivered++;
        } else if (duty.loaded) {
            duty.undelivered.add(entry);
            feed(agent, duty);
        }
    }

    void consumed(Resident agent) {
        Duty duty = agent.duty();
        duty.delivered--;
        feed(agent, duty);
    }

    private void feed(Resident agent, Duty duty) {
        while (duty.delivered < DELIVERY_WINDOW && !duty.undelivered.isEmpty()) {
            duty.delivered++;
            tell(agent, new DepotFrame.Deliver(agent.attachment, duty.undelivered.remove()));
        }
    }

    static void tell(Resident agent, DepotFrame frame) {
        Berth berth = agent.duty().berth;
        if (berth != null) {
            berth.send(frame);
        }
    }

    /** Gives a failed handler another attempt, after a wait that grows. */
    void retry(Resident agent) {
        Duty duty = agent.duty();
        if (!agent.health.isPaused()) {
            seat.env().schedule(RETRY_NANOS * agent.health.attempts(), () -> {
                if (agent.duty == duty && agent.attachment == 0) {
                    seat.propose(new DepotRecord.Attach(agent.name, agent.incarnation, 0, false));
                }
            });
        }
    }

    /** The agent that a host may speak for under that attachment. */
    @Nullable
    Resident seatedAt(Berth berth, long attachment) {
        Resident agent = state.attached(attachment);
        return agent != null && agent.duty().berth == berth ? agent : null;
    }

    /** Counts a turn, and opens the host's window once enough have been applied. */
    void turnReceived(Berth berth, int weight) {
        berth.turnsReceived += weight;
        if (berth.turnsReceived - berth.turnsPulsed >= PULSE_TURNS) {
            Uplinks.Uplink uplink = berth.uplink;
            long turns = berth.turnsReceived;
            berth.turnsPulsed = turns;
            seat.afterCommit(() -> {
                if (berth.uplink == uplink) {
                    berth.send(new DepotFrame.Pulse(turns, hold));
                }
            });
        }
    }

    /** Makes the district's timers wait, or lets them fire again. */
    void hold(boolean overloaded) {
        if (overloaded != hold) {
            hold = overloaded;
            berths.values().forEach(berth -> berth.send(pulse()));
        }
    }

    boolean holding() {
        return hold;
    }

    DepotFrame pulse() {
        return new DepotFrame.Pulse(0, hold);
    }
}
