package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameDraft;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.ActiveSet;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The leader's sessions with hosts: which copies they keep, loading agents, and feeding them their mail. */
public final class HostSessions {

    private static final int RELOADS_PER_TICK = 256;
    private static final int RELOAD_BACKLOG_BYTES = 2 << 20;
    private static final long RETRY_NANOS = 200_000_000;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final EarlyDelivery earlyDelivery;
    private final Consumer<Resident> onLoaded;
    private final Parking parking;
    private final Map<String, HostSession> sessions = new LinkedHashMap<>();
    private final ActiveSet<HostSession> numbered = new ActiveSet<>();
    private final Name sender = new Name();
    private final FrameDraft delivery = new FrameDraft(Frame.Priority.ORDINARY, false);
    private final Loads loads;

    public HostSessions(
            GroupContext<DepotRecord> context,
            DepotState state,
            EarlyDelivery earlyDelivery,
            Consumer<Resident> onLoaded) {
        this.earlyDelivery = earlyDelivery;
        this.context = context;
        this.state = state;
        this.onLoaded = onLoaded;
        this.parking = new Parking(context);
        this.loads = new Loads(context, this::loaded);
    }

    public Parking parking() {
        return parking;
    }

    public HostSession session(String host) {
        return sessions.computeIfAbsent(host, _ -> {
            HostSession session = new HostSession(host, numbered, delivery, context, state.totals.traits);
            numbered.add(session);
            return session;
        });
    }

    public @Nullable HostSession find(String host) {
        return sessions.get(host);
    }

    public Collection<HostSession> sessions() {
        return sessions.values();
    }

    public void seat(Resident agent) {
        Invariant.check(AgentSession.of(agent).host == null, "an agent is seated on one host at a time");
        HostSession session = session(agent.host);
        AgentSession.of(agent).seat = session.agents.size();
        session.agents.add(agent);
        AgentSession.of(agent).host = session;
        parking.seated(agent, session);
    }

    public void unseat(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        Invariant.check(!stay.loaded && stay.handed == 0, "an agent leaves its host only once its copy is fenced");
        if (stay.host != null) {
            Resident last = stay.host.agents.getLast();
            Invariant.check(stay.host.agents.set(stay.seat, last).equals(agent), "an agent knows its seat");
            AgentSession.of(last).seat = stay.seat;
            stay.host.agents.removeLast();
            stay.host = null;
            stay.parked = false;
            stay.withheld = false;
        }
    }

    /** The host's session. A link that this leader has not met before starts a new one. */
    public HostSession welcome(Uplinks.Uplink uplink) {
        HostSession session = sessions.get(uplink.host);
        if (session == null || session.uplink != uplink) {
            session = session(uplink.host);
            session.uplink = uplink;
            session.ready = false;
            session.reloads.clear();
            session.turnsReceived = 0;
            session.turnsPulsed = 0;
            session.turnsApplied = 0;
            session.leastGapNanos = Long.MAX_VALUE;
            session.welcomed = false;
            session.wake();
            greet(session);
        }
        return session;
    }

    /** Sends a welcome if one is due. A host that moves here gets none before its old depot has let it go. */
    public void greet(HostSession session) {
        Uplinks.Uplink uplink = session.uplink;
        if (session.welcomed || uplink == null || !uplink.open || cededByNewerMap(session)) {
            return;
        }
        ClusterMap.Host host = context.topology().host(session.host);
        boolean leaving = host != null && isYetToLeave(session, host);
        if (host == null || leaving || (host.depot() == context.group() && host.moveVersion() <= session.cededAt)) {
            session.welcomed = true;
            uplink.link.sendNow(new DepotFrame.Welcome(context.term(), leaving));
        }
    }

    /** Whether the host is to move to another district, and no leader has sent it there. */
    public boolean isYetToLeave(HostSession session, ClusterMap.Host host) {
        return host.movingFrom() == context.group()
                && Math.max(session.dismissedAt, state.cededHosts.getOrDefault(session.host, 0L)) < host.moveVersion();
    }

    /** Whether an earlier leader has let the host go, and this member's map is too old to say where it belongs. */
    public boolean cededByNewerMap(HostSession session) {
        return context.topology().map().version() < state.cededHosts.getOrDefault(session.host, 0L);
    }

    /** Ends the session of a host that has changed district. */
    public void dismiss(HostSession session) {
        if (session.uplink != null && session.uplink.open) {
            session.uplink.link.send(new DepotFrame.Farewell());
        }
        session.dismissedAt = context.topology().map().version();
        session.welcomed = false;
        session.wake();
        session.ready = false;
        session.reloads.clear();
    }

    /** Answers an offer, once every turn of the host's earlier sessions has been applied or lost. */
    public void offered(HostSession session, Uplinks.Uplink uplink, HostFrame.Offer offer, Consumer<Resident> each) {
        if (session.uplink != uplink || !uplink.open || session.ready || !session.welcomed) {
            return;
        }
        // A process that comes back was only frozen or cut off, so no agent has ended it.
        boolean lost = session.everReady ? session.readyBoot != uplink.boot : session.down;
        session.readyBoot = uplink.boot;
        if (session.down) {
            context.event("host-up", session.host, "it has returned");
        }
        session.ready = true;
        session.down = false;
        session.missing = false;
        boolean first = !session.everReady;
        session.everReady = true;
        if (!first) {
            state.forEach(session.agents, agent -> {
                context.progressed();
                unload(agent);
            });
        }
        KeptCopies kept = new KeptCopies(state, session, offer, first, context::progressed);
        // At once, since other hosts' offers may be judged in this same step.
        session.holds.begin(
                uplink.link,
                kept.bits(),
                context.appliedCut(),
                state.holds,
                offer.holds(),
                context.env().levels().has(Feature.BOUNDED_LISTS));
        for (Resident agent : kept.toResume()) {
            context.progressed();
            loaded(agent);
        }
        for (Resident agent : kept.toResume()) {
            context.progressed();
            each.accept(agent);
        }
        for (Resident agent : kept.withoutCopy()) {
            context.progressed();
            AgentSession stay = AgentSession.of(agent);
            if (!agent.health.isPaused()) {
                boolean ranThere = lost && !stay.parked && !stay.withheld;
                session.reload(new DepotRecord.Attach(
                        agent.name, agent.incarnation, agent.attachment, ranThere, session.clockAheadMicros()));
            }
            each.accept(agent);
        }
        reload(session);
    }

    /** A few at a time. All at once could keep the link busy until the host gave it up, and so on for ever. */
    private void reload(HostSession session) {
        if (session.uplink != null
                && session.inSession()
                && session.uplink.link.backlogBytes() < RELOAD_BACKLOG_BYTES
                && !context.overloaded()) {
            for (int i = 0; i < RELOADS_PER_TICK && !session.reloads.isEmpty(); i++) {
                context.propose(session.reloads.remove());
            }
        }
    }

    public void tick() {
        parking.tick();
        loads.admit();
        numbered.visit(session -> {
            context.count(Counter.TICK_VISITS);
            greet(session);
            Deliveries.tick(session);
            if (!session.reloads.isEmpty()) {
                reload(session);
            }
            return session.needsTicks();
        });
    }

    /** Sends a new attachment to its host. Nothing else ever does, so no attachment is loaded twice. */
    public void load(Resident agent) {
        HostSession session = AgentSession.of(agent).host;
        if (session != null && session.uplink != null && session.inSession() && !parking.holds(agent, session)) {
            loads.add(agent, session, session.uplink);
        }
    }

    public void tookPiece(HostSession session, long attachment) {
        loads.tookPiece(session, attachment);
    }

    private void loaded(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        Invariant.check(agent.attachment != 0, "only an attachment is loaded");
        stay.loaded = true;
        stay.everLoaded = true;

        // Word of held timers goes first, or the host would fire them with the mail.
        onLoaded.accept(agent);
        Deliveries.begin(Objects.requireNonNull(stay.host), agent);
    }

    private void unload(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        stay.loaded = false;
        if (stay.host != null) {
            Deliveries.end(stay.host, agent);
        }
        earlyDelivery.recall(agent);
    }

    public void evict(Resident agent) {
        unload(agent);
        tell(agent, new DepotFrame.Evict(agent.attachment));
    }

    public void saved(Resident agent, StoredEntry entry) {
        AgentSession stay = AgentSession.of(agent);
        MailboxRoom.saved(agent, stay, entry);
        if (!stay.loaded || stay.host == null) {
            return;
        }
        if ((stay.handed > 0 && earlyDelivery.settle(agent, entry.peer(sender), entry.seq()) != null)
                || (!stay.previews.isEmpty() && entry.fromOutside() && EarlyPosts.shown(agent, entry.toEntry()))) {
            Deliveries.sent(stay.host, agent, entry);
        } else {
            Deliveries.feed(stay.host, agent);
        }
    }

    /** Letters of its tail have joined its mailbox. */
    public void fetched(Resident agent) {
        Passes.fetched(agent);
        AgentSession stay = AgentSession.of(agent);
        if (stay.loaded && stay.host != null) {
            Deliveries.feed(stay.host, agent);
        }
    }

    public void consumed(Resident agent, StoredEntry entry) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.loaded && stay.host != null) {
            Deliveries.consumed(stay.host, agent, entry);
        }
    }

    public static void tell(Resident agent, DepotFrame frame) {
        HostSession session = AgentSession.of(agent).host;
        if (session != null) {
            session.send(frame);
        }
    }

    /** Gives a failed handler another attempt, after a wait that grows. */
    public void retry(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        if (!agent.health.isPaused()) {
            context.env().schedule(RETRY_NANOS * agent.health.attempts(), () -> {
                if (agent.session == stay && agent.attachment == 0) {
                    context.propose(new DepotRecord.Attach(agent.name, agent.incarnation, 0, false));
                }
            });
        }
    }

    /** Checks the sessions' bookkeeping, by a pass over every agent. */
    public void audit() {
        int seated = 0;
        for (HostSession session : sessions.values()) {
            Invariant.check(!session.needsTicks() || numbered.isActive(session.number), "a host that waits is visited");
            long deliveredBytes = 0;
            for (Resident agent : session.agents) {
                AgentSession stay = AgentSession.of(agent);
                Invariant.check(
                        stay.host == session && agent.host.equals(session.host), "an agent is seated on its own host");
                Invariant.check(
                        !stay.loaded || (agent.attachment != 0 && !agent.health.isPaused()), "a loaded agent may run");
                Invariant.check(
                        stay.loaded || (stay.delivered == 0 && stay.handed == 0 && stay.previews.isEmpty()),
                        "only a loaded agent has mail at its host");
                Invariant.atMost(
                        "entries at a host", stay.delivered, agent.mailbox().size());
                earlyDelivery.audit(agent);
                deliveredBytes += stay.deliveredBytes;
                seated++;
            }
            Invariant.check(deliveredBytes == session.window.bytes, "a host's window counts its agents' mail");
            Invariant.check(
                    session.releases > 0
                            || Parking.countAt(session)
                                    == session.agents.stream()
                                            .filter(Parking::parked)
                                            .count(),
                    "parked agents are counted as they change");
        }
        Invariant.check(
                seated == state.agents().stream().filter(agent -> !agent.ended).count(),
                "every living agent is seated");
    }

    /** The agent that a host may speak for under that attachment. */
    public @Nullable Resident seatedAt(HostSession session, long attachment) {
        Resident agent = state.attached(attachment);
        return agent != null && AgentSession.of(agent).host == session ? agent : null;
    }
}
