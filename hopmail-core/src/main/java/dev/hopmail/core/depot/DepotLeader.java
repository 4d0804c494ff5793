package dev.hopmail.core.depot;

import dev.hopmail.api.Arrival;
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
import dev.hopmail.core.group.Seat;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Strand;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.parcel.Shipper;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Desk;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.Place;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.route.Ticket;
import dev.hopmail.core.store.Slab;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One spell of leading a depot: hands each frame and each committed event to the part that deals with it. */
final class DepotLeader implements DepotEvents {
    private static final int POINTER_REVIEW_TICKS = 10;
    private static final int POINTERS_PER_REVIEW = 1_024;

    private final Seat<DepotRecord> seat;
    private final DepotState state;
    private final Uplinks uplinks;
    private final Tally tally;
    private final Desk desk;
    private final Router router;
    private final Courier courier;
    private final Express express;
    private final Mailroom mailroom;
    private final Seating seating;
    private final Shipper shipper;
    private final Reports reports;
    private final Departures departures;
    private final Rescue rescue;
    private final Releases releases;
    private final Inquiries inquiries;
    private final Sweeper sweeper;
    private final Slab slab = new Slab();
    private final Rounds rounds;
    private long ticks;

    DepotLeader(Seat<DepotRecord> seat, DepotState state, Uplinks uplinks, Tally tally) {
        this.seat = seat;
        this.state = state;
        this.uplinks = uplinks;
        this.tally = tally;
        desk = new Desk(seat);
        router = new Router(seat, state, this::deliver);
        courier = new Courier(seat, router);
        express = new Express(seat);
        mailroom = new Mailroom(seat, router, express);
        seating = new Seating(seat, state, express, courier::loaded);
        shipper = new Shipper(seat, state.outbound, id -> seat.proposeLazily(new DepotRecord.Landed(id)));
        reports = new Reports(seat, state);
        departures = new Departures(seat, seating, reports, shipper);
        rescue = new Rescue(seat, uplinks, seating, departures);
        releases = new Releases(seat);
        inquiries = new Inquiries(seat, router, desk, departures);
        sweeper = new Sweeper(seat, state, router, reports::retired);
        rounds = new Rounds(seat.env(), state);
    }

    void start() {
        state.agents().forEach(this::landed);
        for (Resident agent : state.agents()) {
            if (!agent.ended) {
                seating.seat(agent);
                reports.rest(agent);
            }
        }
        for (Resident agent : state.agents()) {
            courier.adopt(agent);
            departures.review(agent);
        }
        uplinks.all().stream().filter(uplink -> uplink.open).forEach(seating::welcome);
    }

    void stop() {
        rounds.stop();
        state.agents().forEach(agent -> agent.duty = null);
    }

    void call(Link link, long id, Identity caller, Request request) {
        switch (request) {
            case AgentRequest.ToAgent toAgent -> {
                Envelope envelope = desk.admit(link, id, caller, toAgent);
                if (envelope != null) {
                    router.route(envelope);
                }
            }
            case ServerRequest.ListAgents query -> {
                Census.Page page = new Census.Page(query);
                seat.confirm(() -> rounds.walk(
                        page::offer,
                        () -> link.send(
                                CallFrame.Return.of(id, new ServerAnswer.Agents(page.describeAll(seat.group()))))));
            }
            case ServerRequest.GetAudit _ ->
                seat.confirm(
                        () -> link.send(CallFrame.Return.of(id, new ServerAnswer.Audit(List.copyOf(state.audit)))));
            default ->
                link.send(CallFrame.Return.of(
                        id, new ServerAnswer.Refused(Problem.INVALID, "a depot takes no such request")));
        }
    }

    void route(Envelope envelope) {
        router.route(envelope);
    }

    void fromGroup(int group, Frame frame) {
        switch (frame) {
            case RouteFrame.Relay relay -> desk.relay(relay);
            case RouteFrame.Recorded recorded -> {
                Resident agent = reports.recorded(recorded);
                if (agent != null) {
                    departures.review(agent);
                }
            }
            case ParcelFrame.Piece piece -> takePiece(group, piece);
            case ParcelFrame.Have have -> shipper.acknowledged(group, have);
            default -> {}
        }
    }

    private void takePiece(int source, ParcelFrame.Piece piece) {
        int have = state.inbound.have(new Parcel.Id(source, piece.number()));
        if (have == ParcelFrame.Have.ALL || piece.index() < have) {
            seat.send(source, new ParcelFrame.Have(piece.number(), have));
            return;
        }
        if (piece.hop() != null) {
            seat.observer().hopReached(Observer.HopStep.PARCEL_PARTLY_SENT, piece.hop());
        }
        seat.propose(new DepotRecord.Receive(source, piece));
    }

    private void deliver(Resident agent, Envelope envelope) {
        if (envelope.missed() && !agent.ended) {
            reports.ensure(agent);
        }
        switch (envelope.body()) {
            case Body.Mail mail -> mailroom.mail(agent, envelope, mail);
            case Body.Response response -> courier.respond(agent, envelope, response);
            case Body.AskMark ask -> mailroom.askMark(agent, ask);
            case Body.Mark mark -> mailroom.mark(agent, envelope, mark);
            case Body.Query query -> {
                if (query.op() instanceof AgentRequest.Post post) {
                    Previews.offer(seat, agent, post);
                }
                inquiries.take(agent, envelope, query);
            }
        }
    }

    /** A host speaks only for the agents that are seated on it. */
    void fromHost(Uplinks.Uplink uplink, HostFrame frame) {
        Berth berth = seating.welcome(uplink);
        switch (frame) {
            case HostFrame.Beat _ -> uplink.link.send(seating.pulse());
            case HostFrame.Offer offer -> {
                if (offer.term() == seat.term()) {
                    seat.afterCommit(() -> seating.reconcile(berth, uplink, offer, releases::restart));
                }
            }
            case HostFrame.Turned turn -> takeTurn(berth, turn);
            case HostFrame.Failed failure -> {
                if (seating.seatedAt(berth, failure.attachment()) != null) {
                    seat.propose(new DepotRecord.Fail(failure));
                }
            }
            case HostFrame.Starting starting -> {
                if (seating.seatedAt(berth, starting.attachment()) != null) {
                    seat.propose(new DepotRecord.Start(starting));
                }
            }
            case HostFrame.Performed attempt -> {
                Resident agent = state.agent(attempt.agent());
                if (agent != null && agent.duty().berth == berth) {
                    releases.performed(agent, attempt);
                }
            }
        }
    }

    private void takeTurn(Berth berth, HostFrame.Turned turn) {
        Resident agent = seating.seatedAt(berth, turn.attachment());
        if (agent == null) {
            turnFenced();
        } else {
            seat.propose(express.recordFor(agent, turn));
            departures.turnProposed(agent, turn);
        }
        if (berth.ready) {
            seating.turnReceived(berth, turn.weight());
        }
    }

    void closed(Link link) {
        desk.closed(link);
    }

    /** Holds the district's timers back while it is overloaded. */
    void reviewLoad() {
        seating.hold(seat.overloaded() || courier.overloaded(seating.holding()));
    }

    void leaderChanged(int group) {
        shipper.leaderChanged(group);
        courier.leaderChanged();
    }

    void tick() {
        router.tick();
        express.tick();
        seating.tick();
        courier.tick();

        shipper.tick();
        reports.tick();
        departures.tick();
        rescue.tick();
        if (!seating.holding()) {
            sweeper.tick();
        }
        if (++ticks % POINTER_REVIEW_TICKS == 0) {
            reports.reviewPointers(POINTERS_PER_REVIEW);
        }
    }

    List<String> hostsDown() {
        return rescue.hostsDown();
    }

    DepotStatus statusAtOnce() {
        Census.Totals totals = new Census.Totals();
        state.agents().forEach(totals::add);
        return Census.status(seat, state, seating, tally, totals);
    }

    void status(Consumer<@Nullable DepotStatus> answer) {
        Census.Totals totals = new Census.Totals();
        rounds.walk(totals::add, () -> answer.accept(Census.status(seat, state, seating, tally, totals)));
    }

    @Override
    public void landed(Resident agent) {
        agent.duty = new Duty(agent.incarnation, seat.env().nanos(), slab);
    }

    @Override
    public void seated(Resident agent) {
        if (agent.incarnation == agent.duty().firstIncarnation) {
            Departures.observe(seat, Observer.HopStep.PARCEL_COMMITTED, agent);
        }
        agent.duty().leaving = false;
        seating.seat(agent);
        Departures.observe(seat, Observer.HopStep.BEFORE_LOAD, agent);
        reports.seated(agent);
        releases.restart(agent);
        departures.review(agent);
        inquiries.review(agent);
    }

    @Override
    public void pieceTaken(int source, long number, @Nullable Resident landed) {
        seat.send(source, new ParcelFrame.Have(number, state.inbound.have(new Parcel.Id(source, number))));
        if (landed != null) {
            courier.adopt(landed);
            router.landed(landed);
            sweeper.landed(landed);
        }
    }

    @Override
    public void unseating(Resident agent) {
        seating.unseat(agent);
    }

    @Override
    public void attached(Resident agent) {
        seating.load(agent);
    }

    @Override
    public void detaching(Resident agent) {
        seating.evict(agent);
    }

    @Override
    public void departed(Resident agent, String fromHost, DepotRecord.Depart depart, @Nullable Parcel parcel) {
        Observer.Hop hop = null;
        if (depart.cause() == Arrival.Cause.HOPPED) {
            hop = new Observer.Hop(agent.name, agent.incarnation, fromHost, seat.group(), agent.host, depart.depot());
            seat.observer().hopReached(Observer.HopStep.COMMITTED, hop);
        } else if (depart.cause() == Arrival.Cause.RECOVERED) {
            seat.count(Counter.AGENTS_RECOVERED);
        }
        seat.count(Counter.HOPS);
        ClusterMap.Host host = seat.topology().host(agent.host);
        tally.hopped(host == null ? "" : host.region());
        if (parcel != null) {
            seat.count(Counter.HOPS_BETWEEN_DEPOTS);
            shipper.ship(parcel, hop);
            router.learn(agent.name, new Place(depart.depot(), agent.incarnation));
            buried(agent);
        }
    }

    @Override
    public void buried(Resident agent) {
        List<Inquiries.Waiter> waiters = agent.duty().waiters;
        agent.duty = null;
        inquiries.follow(waiters);
    }

    @Override
    public void stayed(Resident agent) {
        agent.duty().leaving = false;
        departures.review(agent);
        inquiries.review(agent);
    }

    @Override
    public void turned(Resident agent, Input input, @Nullable Entry consumed) {
        seat.count(Counter.TURNS);
        Express.Handed handed = express.settle(agent, input);
        if (consumed != null) {
            seating.consumed(agent);
        } else if (handed != null) {
            seat.count(Counter.MESSAGES_EXPRESS);
            judged(agent, handed.envelope, handed.mail, Body.Verdict.SAVED);
        }
        if ((handed != null ? handed.mail.letter() : consumed) instanceof Entry.Letter letter) {
            seat.count(Counter.MESSAGES_APPLIED);
            tally.applied(seat.env().micros() - letter.sentMicros());
        }
        releases.turned(agent);
        departures.review(agent);
        inquiries.review(agent);
    }

    @Override
    public void turnFenced() {
        seat.count(Counter.TURNS_FENCED);
    }

    @Override
    public void failed(Resident agent) {
        seat.count(Counter.TURNS_FAILED);
        seating.retry(agent);
        inquiries.review(agent);
    }

    @Override
    public void started(Resident agent) {
        Seating.tell(agent, new DepotFrame.Go(agent.attachment, agent.health.careful()));
    }

    @Override
    public void saved(Resident agent, Entry entry) {
        seating.saved(agent, entry);
    }

    @Override
    public void outboxChanged(Resident agent, Strand strand) {
        courier.changed(agent, strand);
    }

    @Override
    public void vouched(Resident agent, Strand strand, long seq, long sweeps) {
        courier.vouched(strand, seq, sweeps);
    }

    @Override
    public void judged(Resident agent, Envelope envelope, Body.Mail mail, Body.Verdict verdict) {
        if (verdict == Body.Verdict.SAVED) {
            tally.landed(envelope.legs());
        }
        mailroom.respond(agent, mail, verdict);
    }

    @Override
    public void laneForgotten() {
        seat.count(Counter.LANES_FORGOTTEN);
    }

    @Override
    public void answered(Resident agent, Envelope envelope, Ticket ticket, @Nullable Answer answer) {
        if (answer == null) {
            inquiries.await(agent, envelope);
        } else {
            inquiries.answer(agent, ticket, answer);
        }
        if (answer instanceof AgentAnswer.Posted) {
            tally.landed(envelope.legs());
        } else {
            departures.review(agent);
            inquiries.review(agent);
        }
    }

    @Override
    public void missed(Envelope envelope) {
        router.route(envelope);
    }

    @Override
    public void released(Resident agent, Effects.Pending effect) {
        releases.perform(agent, effect, false);
    }

    @Override
    public void effectEnded(Resident agent, long number) {
        releases.ended(agent, number);
    }
}
