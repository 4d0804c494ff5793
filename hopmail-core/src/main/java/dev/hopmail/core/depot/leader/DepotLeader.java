package dev.hopmail.core.depot.leader;

import dev.hopmail.api.Arrival;
import dev.hopmail.client.Hold;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.admission.Admission;
import dev.hopmail.core.depot.leader.admission.HeldTurns;
import dev.hopmail.core.depot.leader.admission.LargeRoom;
import dev.hopmail.core.depot.leader.admission.MemoryGuard;
import dev.hopmail.core.depot.leader.admission.WindDown;
import dev.hopmail.core.depot.leader.effect.ArrivingHosts;
import dev.hopmail.core.depot.leader.effect.BookCheck;
import dev.hopmail.core.depot.leader.effect.EffectDispatcher;
import dev.hopmail.core.depot.leader.effect.OffLimits;
import dev.hopmail.core.depot.leader.effect.OpenAttempts;
import dev.hopmail.core.depot.leader.hold.HoldKeeper;
import dev.hopmail.core.depot.leader.hold.PollAnswers;
import dev.hopmail.core.depot.leader.hold.UnknownOutcomeWatch;
import dev.hopmail.core.depot.leader.hop.Departures;
import dev.hopmail.core.depot.leader.hop.HopWaits;
import dev.hopmail.core.depot.leader.hop.JoiningHosts;
import dev.hopmail.core.depot.leader.hop.LeavingHosts;
import dev.hopmail.core.depot.leader.hop.Reports;
import dev.hopmail.core.depot.leader.hop.Rescue;
import dev.hopmail.core.depot.leader.hop.SegmentKeeper;
import dev.hopmail.core.depot.leader.hop.TailFetcher;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.CanaryWatch;
import dev.hopmail.core.depot.leader.host.Deploys;
import dev.hopmail.core.depot.leader.host.DeviceRights;
import dev.hopmail.core.depot.leader.host.EarlyDelivery;
import dev.hopmail.core.depot.leader.host.EarlyPosts;
import dev.hopmail.core.depot.leader.host.EnvelopePool;
import dev.hopmail.core.depot.leader.host.HostFrameGuard;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.PooledEnvelope;
import dev.hopmail.core.depot.leader.host.RemovedSpools;
import dev.hopmail.core.depot.leader.host.Rests;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.leader.host.WorkReports;
import dev.hopmail.core.depot.leader.mail.AddressBook;
import dev.hopmail.core.depot.leader.mail.Mailroom;
import dev.hopmail.core.depot.leader.mail.OutboxSender;
import dev.hopmail.core.depot.leader.mail.Recalls;
import dev.hopmail.core.depot.leader.mail.RoomRequests;
import dev.hopmail.core.depot.leader.mail.Router;
import dev.hopmail.core.depot.leader.mail.Sweeper;
import dev.hopmail.core.depot.leader.query.AgentScan;
import dev.hopmail.core.depot.leader.query.AlertEvents;
import dev.hopmail.core.depot.leader.query.ApprovalQueue;
import dev.hopmail.core.depot.leader.query.Census;
import dev.hopmail.core.depot.leader.query.ClientRequests;
import dev.hopmail.core.depot.leader.query.Distributions;
import dev.hopmail.core.depot.leader.query.HeldCommands;
import dev.hopmail.core.depot.leader.query.Notices;
import dev.hopmail.core.depot.leader.query.Page;
import dev.hopmail.core.depot.leader.query.ReachAlerts;
import dev.hopmail.core.depot.leader.query.Rejections;
import dev.hopmail.core.depot.leader.query.RevokedLanes;
import dev.hopmail.core.depot.leader.query.StateCopies;
import dev.hopmail.core.depot.leader.query.Survey;
import dev.hopmail.core.depot.state.DepotEvents;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Lookahead;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.hold.PollFrame;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.parcel.Position;
import dev.hopmail.core.parcel.SegmentFrame;
import dev.hopmail.core.parcel.Shipper;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.roster.protocol.MapCheck;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Desk;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.EnvelopeBytes;
import dev.hopmail.core.route.Hints;
import dev.hopmail.core.route.Place;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.route.Ticket;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Crash;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.TurnBytes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One spell of leading a depot: hands each frame and each committed event to the part that deals with it. */
public final class DepotLeader implements DepotEvents {
    private static final int POINTER_REVIEW_TICKS = 10;
    private static final int POINTERS_PER_REVIEW = 1_024;
    private static final int TRIM_TICKS = 500;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final Uplinks uplinks;
    private final Distributions distributions;
    private final Desk desk;
    private final DeviceRights deviceRights;
    private final RemovedSpools removedSpools;
    private final Router router;
    private final OutboxSender outboxes;
    private final EarlyDelivery earlyDelivery;
    private final Mailroom mailroom;
    private final EnvelopePool pool = new EnvelopePool();
    private final Intake intake;
    private final RoomRequests roomRequests;
    private final Admission admission;
    private final MemoryGuard memory;
    private final HeldTurns heldTurns;
    private final LargeRoom largeRoom;
    private final StateCopies copies;
    private final HostSessions hosts;
    private final WindDown windDown;
    private final Shipper shipper;
    private final SegmentKeeper segments;
    private final TailFetcher tails;
    private final Reports reports;
    private final Deploys deploys;
    private final CanaryWatch canaries;
    private final Departures departures;
    private final Rescue rescue;
    private final JoiningHosts joiningHosts;
    private final LeavingHosts leavingHosts;
    private final WorkReports workReports;
    private final OpenAttempts openAttempts;
    private final EffectDispatcher effects;
    private final HoldKeeper holds;
    private final BookCheck bookCheck;
    private final UnknownOutcomeWatch unknownOutcomes;
    private final ClientRequests clientRequests;
    private final Sweeper sweeper;
    private final Recalls recalls;
    private final Reviews reviews;
    private final Rush rush;

    private final AgentScan rounds;
    private final Survey survey;
    private final HeldCommands heldCommands;
    private final RevokedLanes revokedLanes;
    private final AlertEvents alertEvents;
    private final Notices notices;
    private final Rejections rejections;
    private long ticks;
    // The clocks as the present entry began to be applied. Reading them for each message took a twentieth of its time.
    private long entryNanos;
    private long entryMicros;

    public DepotLeader(
            GroupContext<DepotRecord> context,
            DepotState state,
            Lookahead lookahead,
            Uplinks uplinks,
            Hints hints,
            Distributions distributions,
            MapCheck mapCheck) {
        this.context = context;
        this.state = state;
        this.uplinks = uplinks;
        this.distributions = distributions;
        desk = new Desk(context);
        deviceRights = new DeviceRights(context, mapCheck);
        removedSpools = new RemovedSpools(context, state, mapCheck);
        router = new Router(context, state, hints, this::deliver, this::fromGroup);
        memory = new MemoryGuard(context);
        copies = new StateCopies(context);
        largeRoom = new LargeRoom(context);
        roomRequests = new RoomRequests(context, router, memory);
        admission = new Admission(context, state, uplinks);
        alertEvents = new AlertEvents(context);
        outboxes = new OutboxSender(context, state, router, memory, alertEvents::seeQueue);
        earlyDelivery = new EarlyDelivery(context, state, pool);
        heldTurns = new HeldTurns(context, state, memory, earlyDelivery);
        intake = new Intake(state, lookahead, pool, this::takeTurn, this::takeEnvelope);
        mailroom = new Mailroom(context, router, earlyDelivery, memory);
        hosts = new HostSessions(context, state, earlyDelivery, this::loaded);
        windDown = new WindDown(context, hosts, admission);
        shipper = new Shipper(context, state.outbound, id -> context.proposeLazily(new DepotRecord.Landed(id)));
        segments = new SegmentKeeper(context, state.segments);
        tails = new TailFetcher(context, segments, memory);
        reports = new Reports(context, state);
        deploys = new Deploys(context, uplinks);
        canaries = new CanaryWatch(context, state, uplinks);
        departures = new Departures(context, hosts, deploys, reports, shipper, mapCheck, this::wake);
        workReports = new WorkReports(context, hosts);
        ArrivingHosts arriving = new ArrivingHosts(context, state);
        joiningHosts = new JoiningHosts(context, uplinks, hosts, arriving);
        leavingHosts = new LeavingHosts(context, state, uplinks, hosts, departures, shipper);
        rescue = new Rescue(context, state, uplinks, hosts, departures, shipper, joiningHosts);
        openAttempts = new OpenAttempts(context, state, hosts);
        unknownOutcomes = new UnknownOutcomeWatch(context, state, router);
        bookCheck = new BookCheck(context, state.holds, this::wake);
        OffLimits offLimits = new OffLimits(context, state, unknownOutcomes::mayHaveMoved);
        effects = new EffectDispatcher(
                context, state, departures::goBack, openAttempts, offLimits, bookCheck, arriving, uplinks, this::wake);
        recalls = new Recalls(context, router, this::wake);
        clientRequests = new ClientRequests(context, router, desk, departures, memory, copies, mapCheck, recalls);
        heldCommands = new HeldCommands(context.env(), state.outbound);
        survey = new Survey(context, state);
        rush = new Rush(state.agents().size());
        sweeper = new Sweeper(context, state, mailroom, reports::retired, survey::see);
        notices = new Notices(context);
        rejections = new Rejections(context);
        // The hop comes first, or the next effect of an agent that always has one would hold it again.
        reviews = new Reviews(
                context.env(),
                List.of(departures, effects, unknownOutcomes, alertEvents),
                List.of(new HopWaits(context.env()), new Rests(context), recalls, roomRequests, clientRequests, tails));
        holds = new HoldKeeper(context, state, hosts);
        rounds = new AgentScan(context.env(), state, survey, this::heldUp);
        revokedLanes = new RevokedLanes(context, state.totals.directory);
    }

    private void wake(Resident agent) {
        reviews.wake(agent);
    }

    private void loaded(Resident agent) {
        departures.loaded(agent);
        outboxes.loaded(agent);
    }

    private void sessionBegan(Resident agent) {
        EffectDispatcher.restart(agent);
        if (!agent.atRest()) {
            wake(agent);
        }
    }

    public void start() {
        effects.start();
        // First, so that hosts list their copies meanwhile.
        uplinks.all().stream().filter(uplink -> uplink.open).forEach(hosts::welcome);
        // The one pass over all agents, since each needs a session. Few have work under way.
        Set<Resident> busy = new LinkedHashSet<>();
        state.totals.directory.unusual().forEach(busy::add);
        long now = context.env().nanos();
        state.forEach(state.totals.directory, agent -> {
            context.progressed();
            agent.session = new AgentSession(agent.incarnation, now, pool);
            if (!agent.outbox().isEmpty()) {
                busy.add(agent);
            }
            if (!agent.ended) {
                hosts.seat(agent);
            }
        });
        rescue.inherit(state.totals.directory.iterator());
        for (Resident agent : busy) {
            context.progressed();
            outboxes.adopt(agent);
            canaries.see(agent);
            wake(agent);
        }
    }

    public void stop() {
        rounds.stop();
        router.stop();
        rescue.stop();
        deviceRights.stop();
        leavingHosts.stop();
        state.forEach(state.totals.directory, agent -> agent.session = null);
    }

    public void call(Link link, long id, Identity caller, Request request) {
        switch (request) {
            case AgentRequest.ToAgent toAgent -> {
                Envelope envelope = desk.admit(link, id, caller, toAgent);
                if (envelope != null) {
                    deviceRights.admit(caller, envelope, desk, router::route);
                }
            }
            case ServerRequest.ListResidents list ->
                context.confirm(() -> link.send(CallFrame.Return.of(
                        id,
                        reports.remembersSince(list.departures())
                                ? new Page(state, hosts, list.query())
                                        .answer(context.group(), context.topology(), list.departures())
                                : Page.TOO_LATE)));
            case ServerRequest.ListParcels _ ->
                context.confirm(() -> link.send(CallFrame.Return.of(
                        id,
                        new ServerAnswer.Parcels(
                                state.outbound.agents(),
                                state.outbound.departures(),
                                List.copyOf(state.outbound.issued().keySet())))));
            case HoldRequest ofHolds ->
                holds.call(
                        caller,
                        ofHolds,
                        context.env().levels().has(Feature.BOUNDED_LISTS)
                                && Feature.BOUNDED_LISTS.existsAt(
                                        link.peerRelease().newest()),
                        answer -> link.send(CallFrame.Return.of(id, answer)));
            case ServerRequest.ReadPage page -> link.send(CallFrame.Return.of(id, copies.page(page)));
            case ServerRequest.GetAudit _ ->
                context.confirm(() -> link.send(
                        CallFrame.Return.of(id, new ServerAnswer.Audit(List.copyOf(state.audit), state.auditDropped))));
            case ServerRequest.ListApprovals _ ->
                context.confirm(() ->
                        link.send(CallFrame.Return.of(id, ApprovalQueue.list(state, context.topology(), caller))));
            case ServerRequest.ReadAudit read ->
                context.confirm(() -> link.send(
                        CallFrame.Return.of(id, ServerAnswer.AuditRun.of(read, state.auditDropped, state.audit))));
            default ->
                link.send(CallFrame.Return.of(
                        id, new ServerAnswer.Refused(Problem.INVALID, "a depot takes no such request")));
        }
    }

    public Intake intake() {
        return intake;
    }

    public AddressBook addresses() {
        return router.addresses();
    }

    public void fromGroup(int group, Frame frame) {
        switch (frame) {
            case RouteFrame.Relay relay -> desk.relay(relay);
            case RosterFrame.Fetch(long version) -> deploys.fetch(version);
            case RosterFrame.AskHealth question -> canaries.asked(question);
            case RosterFrame.Lacking lacking -> deploys.heard(group, lacking);
            case RouteFrame.Recorded recorded -> {
                Resident agent = reports.recorded(recorded);
                if (agent != null) {
                    wake(agent);
                }
            }
            case ParcelFrame.Piece piece -> takePiece(group, piece);
            case RouteFrame.Saved saved -> outboxes.lone().saved(saved);
            case RouteFrame.Forwarded forwarded -> forwarded.legs().forEach(outboxes::forwarded);
            case RouteFrame.AskAddresses ask -> addresses().answer(group, ask);
            case RouteFrame.Addresses page -> addresses().read(group, page);
            case RouteFrame.Room room -> outboxes.room(room);
            case RouteFrame.AskHost ask -> openAttempts.passOn(ask);
            case RouteFrame.HostAnswer(String host, HostFrame.AttemptsEnded answer) ->
                openAttempts.answered(host, answer);
            case DistrictFrame.Claim claim -> leavingHosts.claimed(group, claim);
            case DistrictFrame.NotYet answer -> joiningHosts.notYet(answer);
            case DistrictFrame.Ceded answer -> {
                // First, since the host's session begins only once they have committed.
                holds.adopt(answer.holds());
                unknownOutcomes.adopt(answer.unknown());
                joiningHosts.ceded(answer);
            }
            case PollFrame.Question question ->
                new PollAnswers(context, state, uplinks, unknownOutcomes).asked(question);
            case HoldFrame.Changed _ -> holds.ask();
            case HoldFrame.Book book -> holds.learn(book);
            case HoldFrame.Current word -> bookCheck.heard(word);
            case HoldFrame.Locks answer -> effects.heard(answer);
            case HoldFrame.Rewired answer -> unknownOutcomes.rewired(answer);
            case HoldFrame.Spread spread -> holds.adopt(spread.holds());
            case HoldFrame.Unknown word -> unknownOutcomes.adopt(word.outcomes());
            case HoldFrame.Resolved(String id) -> unknownOutcomes.forget(id);
            case ParcelFrame.Probe probe -> context.afterCommit(() -> answerProbe(group, probe));
            case ParcelFrame.Missing missing -> shipper.missing(group, missing);
            case ParcelFrame.Have have -> shipper.acknowledged(group, have);
            case SegmentFrame.Ask ask -> segments.asked(group, ask);
            case SegmentFrame.Piece piece -> tails.take(group, piece);
            case SegmentFrame.Spent spent -> segments.spent(group, spent);
            case SegmentFrame.Freed freed -> segments.freed(freed);
            default -> {}
        }
    }

    private void takePiece(int source, ParcelFrame.Piece piece) {
        context.took(source, piece.cost());
        Parcel.Id id = new Parcel.Id(source, piece.number());
        Position have = state.inbound.have(id);
        if (piece.from().before(have)) {
            context.send(source, new ParcelFrame.Have(piece.number(), have));
            return;
        }
        if (lacksHeapFor(id, context.headroom().budget() / 8)) {
            return;
        }
        if (piece.hop() != null) {
            context.observer().hopReached(Observer.HopStep.PARCEL_PARTLY_SENT, piece.hop());
        }
        context.propose(new DepotRecord.Receive(source, piece));
    }

    /** Whether a long backlog has left less than that of the budget, as it does if a member cannot spill it. */
    private boolean lacksHeapFor(Parcel.Id id, long reserveBytes) {
        // Another member's growth is heard of late, so one that is seen to grow is left more.
        long left = context.headroom().left() - context.headroom().excess() / 3;
        return left < reserveBytes && state.inbound.backlogOf(id) > Parcel.BACKLOG_IN_HEAP_BYTES;
    }

    private void answerProbe(int source, ParcelFrame.Probe probe) {
        Parcel.Id id = new Parcel.Id(source, probe.number());
        Position have = state.inbound.have(id);
        // Pieces are asked for again only once more than a few would be taken.
        boolean lost = have.before(probe.sent())
                && !lacksHeapFor(id, context.headroom().budget() / 6);
        context.send(
                source,
                lost ? new ParcelFrame.Missing(probe.number(), have) : new ParcelFrame.Have(probe.number(), have));
    }

    private void takeEnvelope(PooledEnvelope envelope) {
        Resident agent = switch (envelope.kind()) {
            case MAIL, ASK_MARK, MARK -> state.agent(envelope.to());
            case SAVED, OTHER -> null;
        };
        if (agent != null) {
            ensureReport(agent, envelope.missed());
            deliverInPlace(agent, envelope);
        } else if (envelope.kind() != EnvelopeBytes.Kind.SAVED
                || !outboxes.lone().saved(envelope)) {
            router.route(envelope.decode());
        }
    }

    private void ensureReport(Resident agent, boolean missed) {
        if (missed && !agent.ended) {
            reports.ensure(agent);
        }
    }

    private void deliverInPlace(Resident agent, PooledEnvelope envelope) {
        switch (envelope.kind()) {
            case MAIL -> mailroom.mail(agent, envelope);
            case ASK_MARK -> mailroom.askMark(agent, envelope);
            case MARK -> mailroom.mark(agent, envelope.peer(), envelope.seq());
            case SAVED, OTHER -> throw new IllegalStateException(envelope.kind() + " is delivered decoded");
        }
    }

    private void deliver(Resident agent, Envelope envelope) {
        ensureReport(agent, envelope.missed());
        switch (envelope.body()) {
            case Body.Mail _, Body.AskMark _, Body.Mark _ -> {
                pool.spare().copy(envelope);
                PooledEnvelope encoded = pool.take();
                deliverInPlace(agent, encoded);
                pool.giveBackUnlessHanded(encoded);
            }
            case Body.Response response -> outboxes.respond(agent, envelope, response);
            case Body.Probe probe -> mailroom.probe(agent, envelope, probe);
            case Body.RoomRequest request -> roomRequests.take(agent, envelope, request);
            case Body.SlowDown word -> outboxes.backpressure().take(agent, word);
            case Body.Crashed(String host, Crash crash) -> {
                // A host has no word on an agent that it has not had.
                if (!agent.health.deaths().knows(crash)
                        && agent.trail().stream().anyMatch(hop -> hop.host().equals(host))) {
                    context.propose(new DepotRecord.Accept(envelope));
                }
            }
            case Body.AskResolved question -> {
                unknownOutcomes.asked(agent, question);
                if (question.attempt() != 0) {
                    effects.awaitedElsewhere(agent, question.number());
                }
            }
            case Body.Bar _, Body.Barred _ -> context.propose(new DepotRecord.Accept(envelope));
            case Body.Query query -> takeQuery(agent, envelope, query);
        }
    }

    private void takeQuery(Resident agent, Envelope envelope, Body.Query query) {
        if (context.mapLacksRevocation()) {
            return;
        }
        Answer denial = clientRequests.denial(agent, query);
        if (denial != null) {
            clientRequests.answer(agent, envelope, denial);
        } else {
            if (query.op() instanceof AgentRequest.Post post && clientRequests.obstacle(agent, post) == null) {
                EarlyPosts.offer(context, agent, post);
            }
            clientRequests.take(agent, envelope, query);
        }
    }

    /** A host speaks only for the agents that are seated on it. */
    public void fromHost(Uplinks.Uplink uplink, HostFrame frame) {
        if (turnsAway(uplink, frame instanceof HostFrame.Beat)) {
            return;
        }
        obey(uplink, HostFrameGuard.screen(frame, state.totals));
        if (frame.isLarge()) {
            largeRoom.arrived(uplink);
        }
    }

    private void obey(Uplinks.Uplink uplink, @Nullable HostFrame screened) {
        HostSession session = hosts.welcome(uplink);
        switch (screened) {
            case null -> {}
            case HostFrame.Beat beat -> admission.answer(session, uplink, beat);
            case HostFrame.Ping(long nanos) -> admission.pinged(session, uplink, nanos);
            case HostFrame.Prefetched(long bundle) -> deploys.prefetched(session.host, bundle);
            case HostFrame.Trying trying -> canaries.trying(uplink, trying.canary());
            case HostFrame.Offer offer -> {
                if (offer.term() == context.term()) {
                    // The commit confirms this leader, as a lease needs.
                    session.leases.asked(session.boot());
                    holds.offered(session.host, offer);
                    context.afterCommit(() -> hosts.offered(session, uplink, offer, this::sessionBegan));
                }
            }
            case HostFrame.LeastGap(long nanos) -> session.leastGapNanos = nanos;
            case HostFrame.HoldsSynced(long digest) -> session.holds.synced(digest);
            case HostFrame.Turned _ -> throw new IllegalStateException("a turn is read in place");
            case HostFrame.Failed failure -> {
                if (hosts.seatedAt(session, failure.attachment()) != null) {
                    context.propose(new DepotRecord.Fail(failure));
                }
            }
            case HostFrame.AskRoom(long bytes) -> {
                // One from before its offer has been forgotten by its host.
                if (session.ready) {
                    largeRoom.ask(uplink, bytes);
                }
            }
            case HostFrame.Reload(long attachment) -> {
                Resident agent = hosts.seatedAt(session, attachment);
                if (agent != null) {
                    context.propose(new DepotRecord.Attach(agent.name, agent.incarnation, attachment, false));
                }
            }
            case HostFrame.Abandoned(long attachment) -> {
                Resident agent = hosts.seatedAt(session, attachment);
                if (agent != null) {
                    departures.abandoned(agent);
                    stopAnnounced(agent);
                }
            }
            case HostFrame.NoRoom(long attachment) -> {
                Resident agent = hosts.seatedAt(session, attachment);
                if (agent != null) {
                    rescue.refused(agent);
                }
            }
            case HostFrame.Loaded(long attachment) -> {
                Resident agent = hosts.seatedAt(session, attachment);
                if (agent != null) {
                    rescue.loaded(agent);
                }
            }
            case HostFrame.TookPiece(long attachment) -> hosts.tookPiece(session, attachment);
            case HostFrame.Starting starting -> {
                if (hosts.seatedAt(session, starting.attachment()) != null) {
                    context.propose(new DepotRecord.Start(starting));
                }
            }
            case HostFrame.Crashed(String agent, Crash crash) ->
                router.send(agent, new Body.Crashed(session.host, crash));
            case HostFrame.AttemptsEnded answer -> openAttempts.answered(session.host, answer);
            case HostFrame.Performed attempt -> {
                Resident agent = state.agent(attempt.agent());
                if (agent != null && AgentSession.of(agent).host == session) {
                    effects.performed(agent, memory.screen(agent, attempt));
                }
            }
        }
    }

    /** Any host may be the revoked one. It repeats a frame other than a beat only on a new link. */
    private boolean turnsAway(Uplinks.Uplink uplink, boolean beat) {
        boolean lacking = context.mapLacksRevocation();
        if (lacking && !beat) {
            uplinks.close(uplink);
        }
        return lacking;
    }

    private void takeTurn(Uplinks.Uplink uplink, TurnBytes turn) {
        if (turnsAway(uplink, false)) {
            return;
        }
        judgeTurn(uplink, turn);
        if (turn.weight() > HostFrame.LARGE_BYTES) {
            largeRoom.arrived(uplink);
        }
    }

    private void judgeTurn(Uplinks.Uplink uplink, TurnBytes turn) {
        if (!turn.plainAndSmall()) {
            HostFrame screened = HostFrameGuard.screen(turn.decode(), state.totals);
            if (!(screened instanceof HostFrame.Turned)) {
                obey(uplink, screened);
                return;
            }
        }
        HostSession session = hosts.welcome(uplink);
        Resident agent = hosts.seatedAt(session, turn.attachment());
        if (agent == null) {
            turnFenced();
        } else if (heldTurns.admit(agent, turn)) {
            earlyDelivery.propose(agent, turn);
            departures.turnProposed(agent, turn);
            outboxes.backpressure().turnProposed(agent, turn);
        } else {
            stopAnnounced(agent);
        }
        if (session.ready) {
            admission.turnReceived(session, turn);
        }
    }

    /** Or the host's next death would count against a turn that is not running. */
    private void stopAnnounced(Resident agent) {
        if (agent.health.starting() != null) {
            context.propose(new DepotRecord.Stop(agent.attachment));
        }
    }

    public void closed(Link link) {
        desk.closed(link);
    }

    public Grant grant(Grant usual) {
        return admission.grant(usual).withLargestParcel(memory.largestParcel(), Shipper.largestBacklog(context));
    }

    public Admission admission() {
        return admission;
    }

    public WindDown windDown() {
        return windDown;
    }

    public void leaderChanged(int group) {
        shipper.leaderChanged(group);
        tails.leaderChanged(group);
        outboxes.channelEnded(group);
        reports.leaderChanged(group);
        joiningHosts.leaderChanged(group);
    }

    public void leaderLost(int group) {
        outboxes.leaderLost(group);
    }

    public void tick() {
        deviceRights.tick();
        removedSpools.tick();
        router.tick();
        earlyDelivery.tick();
        hosts.tick();
        outboxes.tick();
        recalls.tick();

        shipper.tick();
        segments.tick();
        tails.tick();
        boolean rushed = rush.tick();
        if (!rushed || ticks % 8 == 0) {
            reports.tick();
        }
        deploys.tick();
        canaries.tick();
        holds.tick();
        unknownOutcomes.tick();
        effects.tick();
        departures.tick();
        joiningHosts.tick();
        leavingHosts.tick();
        rescue.tick();
        admission.tick();
        workReports.tick(admission.behind());
        heldTurns.tick();
        largeRoom.review();
        copies.tick();
        // Sweeping frees room, so it goes on under overload, but slowly.
        if (!(rushed || admission.behind()) || ticks % 8 == 0) {
            sweeper.tick();
        }
        sweeper.tickEndings();
        if (++ticks % POINTER_REVIEW_TICKS == 0) {
            reports.reviewPointers(POINTERS_PER_REVIEW);
        }
        revokedLanes.tick();
        survey.tick();
        if (ticks % TRIM_TICKS == 0) {
            pool.trim();
        }
        if (ticks % AlertEvents.INTERVAL_TICKS == 0) {
            status(_ -> {});
        }
        long hostTroubles = rescue.declaredDown() + uplinks.complaints();
        if (alertEvents.needsGlance(hostTroubles, admission.behind(), outboxes.holdsSenders())
                || (ticks % AlertEvents.GLANCE_TICKS == 0 && ticks % AlertEvents.INTERVAL_TICKS != 0)) {
            alertEvents.raise(status(new Census.Alerts(survey)).alerts());
        }
    }

    public boolean districtSilent() {
        return rescue.districtSilent();
    }

    public List<String> hostsDown() {
        return rescue.hostsDown();
    }

    /** Walks every agent, and so checks what {@link #status(Consumer)} relies on. */
    public DepotStatus statusAtOnce() {
        state.checkTotals();
        Set<Resident> watched = heldUp();
        state.totals.directory.unusual().forEach(watched::add);
        // Its own survey, so that checking changes nothing.
        Census.Alerts alerts = new Census.Alerts(survey.blank());
        for (Resident agent : state.agents()) {
            Invariant.check(watched.contains(agent) || !Census.hasAlerts(agent), "an agent with an alert is watched");
            alerts.add(agent);
        }
        return status(alerts);
    }

    /** Walks every agent, and checks the leader's invariants. */
    public void audit() {
        hosts.audit();
        rescue.audit();
        outboxes.auditChannels();
        for (Resident agent : state.agents()) {
            outboxes.audit(agent);
            reviews.audit(agent);
        }
    }

    /** The agents that may have an alert without being unusual. */
    private Set<Resident> heldUp() {
        Set<Resident> watched = new LinkedHashSet<>();
        heldTurns.forEachHeld(watched::add);
        outboxes.forEachAwaitingName(watched::add);
        return watched;
    }

    private DepotStatus status(Census.Alerts ofAgents) {
        List<DepotStatus.Alert> heldBack = new ArrayList<>();
        admission.addAlerts(heldBack);
        rescue.addAlerts(heldBack);
        joiningHosts.addAlerts(heldBack);
        uplinks.addAlerts(heldBack);
        outboxes.addAlerts(heldBack);
        tails.addAlerts(heldBack);
        rejections.addAlerts(heldBack);
        ReachAlerts.add(context, heldBack);
        return Census.status(
                context, state, hosts, distributions, rescue.returnsDue(), heldCommands, ofAgents, heldBack);
    }

    public void status(Consumer<@Nullable DepotStatus> answer) {
        rounds.gather(alerts -> answer.accept(alertEvents.review(status(alerts))));
    }

    public void beforeEntry() {
        entryNanos = context.env().nanos();
        entryMicros = context.env().micros();
    }

    public void afterEntry() {
        mailroom.afterEntry();
    }

    @Override
    public void applied() {
        reviews.run();
    }

    @Override
    public long peekHint(int nameHash) {
        return router.peekHint(nameHash);
    }

    @Override
    public void landed(Resident agent) {
        agent.session = new AgentSession(agent.incarnation, context.env().nanos(), pool);
    }

    @Override
    public void seated(Resident agent) {
        if (agent.incarnation == AgentSession.of(agent).firstIncarnation) {
            Departures.observe(context, Observer.HopStep.PARCEL_COMMITTED, agent);
        }
        AgentSession.of(agent).leaving = false;
        hosts.seat(agent);
        Departures.observe(context, Observer.HopStep.BEFORE_LOAD, agent);
        reports.seated(agent);
        rescue.seated(agent);
        effects.seated(agent);
        reviews.mark(agent);
    }

    @Override
    public void pieceTaken(int source, long number, @Nullable Resident landed) {
        context.send(source, new ParcelFrame.Have(number, state.inbound.have(new Parcel.Id(source, number))));
        if (landed != null) {

            outboxes.adopt(landed);
            router.landed(landed);
            sweeper.landed(landed);
            canaries.see(landed);
            revokedLanes.review(landed);
            admission.landed(landed);
            rush.moved(landed);
        }
    }

    @Override
    public void unseating(Resident agent) {
        hosts.unseat(agent);
        rescue.unseating(agent);
        sweeper.unseating(agent);
        reviews.mark(agent);
    }

    @Override
    public void attached(Resident agent) {
        heldTurns.attached(agent);
        hosts.load(agent);
    }

    @Override
    public void detaching(Resident agent) {
        hosts.evict(agent);
        outboxes.detaching(agent);
        reviews.mark(agent);
    }

    @Override
    public void freezing(Resident agent) {
        outboxes.abandon(agent);
        var _ = tails.forget(agent);
    }

    @Override
    public void fetched(Resident agent) {
        context.count(Counter.TAIL_PIECES);
        tails.fetched(agent);
        hosts.fetched(agent);
        reviews.mark(agent);
    }

    @Override
    public void departed(Resident agent, String fromHost, DepotRecord.Depart depart, @Nullable Parcel parcel) {
        Observer.Hop hop = null;
        if (depart.cause() == Arrival.Cause.HOPPED) {
            hop = new Observer.Hop(
                    agent.name, agent.incarnation, fromHost, context.group(), agent.host, depart.depot());
            context.observer().hopReached(Observer.HopStep.COMMITTED, hop);
        } else if (depart.cause() == Arrival.Cause.RECOVERED) {
            context.count(Counter.AGENTS_RECOVERED);
        }
        context.count(Counter.HOPS);
        rush.moved(agent);
        ClusterMap.Host host = context.topology().host(agent.host);
        distributions.hopped(host == null ? "" : host.region());
        if (parcel != null) {
            context.count(Counter.HOPS_BETWEEN_DEPOTS);
            ship(agent, parcel, hop);
        }
    }

    @Override
    public void followedHost(Resident agent, Parcel parcel) {
        ship(agent, parcel, null);
    }

    private void ship(Resident agent, Parcel parcel, Observer.@Nullable Hop hop) {
        shipper.ship(parcel, hop);
        heldCommands.shipped(parcel);
        holds.shipped(parcel);
        router.learn(agent.name, new Place(parcel.id().group(), agent.incarnation));
        buried(agent);
    }

    @Override
    public void buried(Resident agent) {
        AgentSession ended = AgentSession.of(agent);
        agent.session = null;
        clientRequests.follow(ended);
        roomRequests.follow(ended);
    }

    @Override
    public void stayed(Resident agent) {
        AgentSession.of(agent).leaving = false;
        HopWaits.owe(agent);
        reviews.mark(agent);
    }

    @Override
    public void turned(Resident agent, Input.Kind kind, Name key, long seq, @Nullable StoredEntry consumed) {
        context.count(Counter.TURNS);
        canaries.turned(agent);
        EnvelopeBytes handed = kind == Input.Kind.ENTRY ? earlyDelivery.settle(agent, key, seq) : null;
        if (consumed != null) {
            if (consumed.isLetter()) {
                countApplied(consumed.sentMicros());
            }
            hosts.consumed(agent, consumed);
        } else if (handed != null) {
            countApplied(handed.sentMicros());
            distributions.landed(handed.legs());
            mailroom.savedByTurn(agent, handed);
        }
        if (!agent.wantedHost.isEmpty()) {
            HopWaits.owe(agent);
        }
        if (Departures.concerns(agent)
                || ClientRequests.concerns(agent)
                || (consumed != null
                        && (RoomRequests.concerns(agent) || agent.mailbox().hasTail()))) {
            reviews.mark(agent);
        }
    }

    private void countApplied(long sentMicros) {
        context.count(Counter.MESSAGES_APPLIED);
        distributions.applied(entryMicros - sentMicros);
    }

    @Override
    public void rejected(Resident agent, String sender, String reason) {
        rejections.add(agent.name, sender, reason);
    }

    @Override
    public void acted(Resident agent) {
        if (EffectDispatcher.hasNewEffects(agent)) {
            reviews.mark(agent);
        }
    }

    @Override
    public void turnFenced() {
        context.count(Counter.TURNS_FENCED);
    }

    @Override
    public void putOff(Resident agent) {
        reviews.mark(agent);
    }

    @Override
    public void failed(Resident agent) {
        context.count(Counter.TURNS_FAILED);
        canaries.see(agent);
        hosts.retry(agent);
        reviews.mark(agent);
    }

    @Override
    public void pardoned(Resident agent) {
        context.event("resumed", agent.name, "the canary under which it was paused has ended");
        reviews.mark(agent);
    }

    @Override
    public void started(Resident agent) {
        canaries.see(agent);
        HostSessions.tell(agent, new DepotFrame.Go(agent.attachment, agent.health.caution()));
    }

    @Override
    public void sentAlone(Resident sender, StoredEntry letter) {
        outboxes.lone().send(sender, letter, entryNanos);
    }

    @Override
    public void saved(Resident agent, StoredEntry entry) {
        if (!entry.isLetter()) {
            notices.saved(agent, (Entry.Notice) entry.toEntry());
        }
        hosts.saved(agent, entry);
        rescue.gotMail(agent);
        alertEvents.seeMailbox(agent);
    }

    @Override
    public void outboxChanged(Resident agent, ReceiverQueue queue) {
        outboxes.changed(agent, queue);
        alertEvents.seeQueue(agent, queue);
    }

    @Override
    public void vouched(Resident agent, ReceiverQueue queue, long seq, long sweeps) {
        outboxes.vouched(queue, seq, sweeps);
    }

    @Override
    public void judged(Resident agent, Envelope envelope, Body.Mail mail, Body.Verdict verdict) {
        if (verdict == Body.Verdict.SAVED) {
            distributions.landed(envelope.legs());
        }
        mailroom.respond(agent, mail, verdict);
    }

    @Override
    public void recalled(Resident agent, Body.Barred barred) {
        recalls.answered(agent, barred);
    }

    @Override
    public void barred(Resident agent, Body.Bar bar) {
        recalls.barred(agent, bar);
    }

    @Override
    public void laneForgotten() {
        context.count(Counter.LANES_FORGOTTEN);
    }

    @Override
    public void answered(Resident agent, Envelope envelope, Ticket ticket, @Nullable Answer answer) {
        if (answer == null) {
            clientRequests.await(agent, envelope);
        } else {
            clientRequests.answer(agent, envelope, answer);
        }
        if (answer instanceof AgentAnswer.Posted || answer instanceof AgentAnswer.Ingested) {
            distributions.landed(envelope.legs());
        } else {
            if (answer instanceof AgentAnswer.Opened) {
                revokedLanes.review(agent);
            }
            reviews.mark(agent);
        }
    }

    @Override
    public void missed(Envelope envelope) {
        router.route(envelope);
    }

    @Override
    public void pointerExpired() {
        context.count(Counter.POINTERS_EXPIRED);
    }

    @Override
    public void released(Resident agent, Effects.Pending effect) {
        effects.released(agent, effect);
    }

    @Override
    public void attemptEnded(Resident agent, long number) {
        effects.attemptEnded(agent, number);
        reviews.mark(agent);
    }

    @Override
    public void withdrawn(Resident agent) {
        reviews.mark(agent);
    }

    @Override
    public void effectEnded(Resident agent, long number) {
        effects.ended(agent, number);
        reviews.mark(agent);
    }

    @Override
    public void holdsChanged(List<Hold> placed, List<Hold> released) {
        holds.changed(placed, released);
    }

    @Override
    public void outcomeUnknown(UnknownOutcome outcome) {
        unknownOutcomes.noted(outcome);
    }

    @Override
    public void outcomeResolved(UnknownOutcome outcome) {
        unknownOutcomes.resolved(outcome);
    }
}
