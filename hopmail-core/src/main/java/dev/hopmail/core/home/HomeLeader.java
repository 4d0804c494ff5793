package dev.hopmail.core.home;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Access;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.feed.FeedRequest;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.Spawn;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.FeedAddress;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Right;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.parcel.Outbound;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.parcel.Shipper;
import dev.hopmail.core.roster.protocol.MapCheck;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Desk;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.Forwarding;
import dev.hopmail.core.route.Holding;
import dev.hopmail.core.route.Place;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.route.SourceChecks;
import dev.hopmail.core.route.Ticket;
import dev.hopmail.core.source.SourceMark;
import java.util.List;
import java.util.function.LongSupplier;

/** A home's leader: forwards envelopes without a log write, takes reports, and creates agents. */
final class HomeLeader {
    // A run of new leaders brings a few repeats, and not one each. Not in ticks, of which the repeats leave it few.
    private static final long ASK_AGAIN_GAP_NANOS = 100_000_000;
    // A new leader hears of every group's leader at about the same time, so at first it gathers that news for longer.
    private static final long NEW_NANOS = 2_000_000_000;

    private final GroupContext<HomeRecord> context;
    private final Names names;
    private final Outbound outbound;
    private final LongSupplier floor;
    private final Desk desk;
    private final Shipper shipper;
    private final Births births;
    private final FeedDesk feeds;
    private final Forwarding forwarding;
    private final Holding chasing = new Holding();
    /** Requests for room with agents that do not exist yet. */
    private final Holding unborn = new Holding();

    private boolean callsLost;
    private final long ledAt;
    private long askedAgainAt;

    HomeLeader(
            GroupContext<HomeRecord> context,
            Names names,
            Outbound outbound,
            LongSupplier floor,
            MapCheck mapCheck,
            FeedDesk feeds) {
        this.feeds = feeds;
        this.context = context;
        this.names = names;
        this.outbound = outbound;
        this.floor = floor;
        this.desk = new Desk(context);
        this.ledAt = context.env().nanos();
        this.askedAgainAt = ledAt;
        this.forwarding = new Forwarding(context, _ -> {});
        this.shipper = new Shipper(context, outbound, id -> context.proposeLazily(new HomeRecord.Landed(id)));
        this.births = new Births(context, names, shipper, mapCheck);
    }

    FeedDesk feeds() {
        return feeds;
    }

    void call(Link link, long id, Identity caller, Request request) {
        switch (request) {
            case AgentRequest.ToAgent toAgent -> {
                if (toAgent.op() instanceof AgentRequest.Ingest ingest
                        && SourceChecks.needsRegister(caller, ingest.source(), context.topology())) {
                    link.send(CallFrame.Return.of(
                            id, new ServerAnswer.Refused(Problem.DENIED, "a host sends its events through its depot")));
                    return;
                }
                Envelope envelope = desk.admit(link, id, caller, toAgent);
                if (envelope != null) {
                    route(envelope);
                }
            }
            case AgentRequest.Create create -> {
                Ticket ticket = desk.ticket(link, id, caller);
                Newborn wish = new Newborn(
                        create.agent(), create.type(), create.host(), "@" + caller.name(), create.first(), List.of());
                boolean sendsByGrant = create.first() != null
                        && !caller.has(Right.SEND)
                        && context.env().levels().has(Feature.ONE_VERDICT);
                births.create(
                        wish.sentBy(
                                sendsByGrant ? context.topology().map().rules().essence(caller) : null),
                        create.token(),
                        () -> context.topology().revokes(caller)
                                ? ServerAnswer.Refused.revoked(caller)
                                : Access.refusal(caller, create, context.topology()),
                        name -> desk.answer(ticket, new ServerAnswer.Done(), name.place()),
                        refusal -> desk.answer(ticket, refusal, Place.UNKNOWN));
            }
            case FeedRequest ofFeeds -> feeds.call(link, id, caller, ofFeeds);
            case ServerRequest.ListParcels _ ->
                context.confirm(() -> link.send(CallFrame.Return.of(
                        id,
                        new ServerAnswer.Parcels(
                                outbound.agents(),
                                outbound.departures(),
                                List.copyOf(outbound.issued().keySet())))));
            default ->
                link.send(CallFrame.Return.of(
                        id, new ServerAnswer.Refused(Problem.INVALID, "a home takes no such request")));
        }
    }

    void receive(int from, Frame frame) {
        if (frame instanceof Envelope envelope && envelope.body() instanceof Body.Awaited awaited) {
            context.took(
                    from,
                    Credits.cost(
                            awaited instanceof Body.Mail mail ? mail.letter().bytes() : 0));
        }
        switch (frame) {
            case Envelope envelope when FeedAddress.is(envelope.to()) -> feeds.receive(envelope);
            case Envelope envelope -> route(envelope);
            case RouteFrame.Relay relay -> desk.relay(relay);
            case RouteFrame.Report report -> {
                HomeItem.Name name = names.get(report.agent());
                if (name != null
                        && (name.retired()
                                || name.location().incarnation()
                                        >= report.location().incarnation())) {
                    acknowledge(from, name);
                } else {
                    context.proposeLazily(new HomeRecord.Moved(from, report));
                }
            }
            case RouteFrame.Finished(String agent) -> feeds.finished(agent);
            case RouteFrame.Retired retired -> context.propose(new HomeRecord.Ended(from, retired));
            case ParcelFrame.Missing missing -> shipper.missing(from, missing);
            case ParcelFrame.Have have -> shipper.acknowledged(from, have);
            default -> {}
        }
    }

    private void route(Envelope envelope) {
        context.count(Counter.HOME_LOOKUPS);
        context.count(kindOfLookup(envelope.body()));
        if (envelope.body() instanceof Body.Mail mail && mail.spawn() != null) {
            spawn(envelope, mail, mail.spawn());
            return;
        }
        HomeItem.Name name = names.get(envelope.to());
        if (name != null) {
            forward(envelope, name);
        } else if (envelope.body() instanceof Body.RoomRequest) {
            unborn.hold(envelope, context.env().nanos());
        } else if (envelope.body() instanceof Body.Awaited mail) {
            // Only advice: the sender keeps the mail and tries again, so a deposed leader may say it too.
            respond(envelope, mail, Body.Verdict.NO_SUCH_AGENT);
        } else if (envelope.body() instanceof Body.Bar bar) {
            barUnborn(envelope, bar);
        } else if (envelope.body() instanceof Body.Query(Ticket ticket, AgentRequest.Ingest ingest)
                && !ingest.createAs().isEmpty()) {
            createFor(envelope, ticket, ingest);
        } else if (envelope.body() instanceof Body.Query query) {
            ifStillUnborn(
                    envelope,
                    () -> desk.refuse(query.ticket(), Problem.UNKNOWN_AGENT, "no agent is named " + envelope.to()));
        }
    }

    private static Counter kindOfLookup(Body body) {
        return switch (body) {
            case Body.Mail _ -> Counter.MAIL_LOOKUPS;
            case Body.AskMark _, Body.Mark _ -> Counter.SWEEP_LOOKUPS;
            case Body.Probe _, Body.RoomRequest _ -> Counter.PROBE_LOOKUPS;
            case Body.Query _ -> Counter.CALL_LOOKUPS;
            default -> Counter.OTHER_LOOKUPS;
        };
    }

    private void createFor(Envelope envelope, Ticket ticket, AgentRequest.Ingest ingest) {
        // The new agent could be placed in any region.
        Answer denial = ticket.denial(ingest, envelope.to(), "", context.topology());
        if (denial != null) {
            ifStillUnborn(envelope, () -> desk.answer(ticket, denial, Place.UNKNOWN));
        } else if (ingest.after() > SourceMark.NONE) {
            // A new agent would not save these, and so would begin with other mail.
            ifStillUnborn(
                    envelope,
                    () -> desk.refuse(
                            ticket, Problem.OUT_OF_ORDER, "position " + ingest.after() + " must be saved first"));
        } else {
            births.createFor(
                    ingest,
                    ticket,
                    envelope.to(),
                    () -> route(envelope),
                    refusal -> desk.answer(ticket, refusal, Place.UNKNOWN));
        }
    }

    private void ifStillUnborn(Envelope envelope, Runnable answer) {
        context.confirm(() -> {
            if (names.isTaken(envelope.to())) {
                route(envelope);
            } else {
                answer.run();
            }
        });
    }

    /** Whoever takes the name later gets this floor. A deposed leader may not know that it is taken, and the mail saved. */
    private void barUnborn(Envelope envelope, Body.Bar bar) {
        List<HomeItem.Denied> creations = bar.creations().stream()
                .map(seq -> new HomeItem.Denied(envelope.to(), bar.sender(), seq))
                .filter(creation -> !names.isDenied(creation))
                .toList();
        if (creations.isEmpty() && floor.getAsLong() >= bar.through()) {
            ifStillUnborn(envelope, () -> barredWhole(envelope, bar));
        } else {
            creations.forEach(creation -> context.propose(new HomeRecord.Deny(creation)));
            context.propose(new HomeRecord.RaiseFloor(bar.through()));
            context.afterCommit(() -> route(envelope));
        }
    }

    private void barredWhole(Envelope envelope, Body.Bar bar) {
        reply(bar.sender(), bar.origin(), new Body.Barred(envelope.to(), bar.through(), Lanes.NONE));
    }

    private void spawn(Envelope envelope, Body.Mail mail, Spawn spawn) {
        // In the parcel, its message is ahead of anyone else's. But it must not pass its creator's earlier mail.
        List<Entry.Letter> first = mail.prev() == Lanes.NONE ? List.of(mail.letter()) : List.of();
        Newborn wish = new Newborn(envelope.to(), spawn.type(), spawn.host(), mail.sender(), null, first);

        births.create(
                wish.awaiting(mail.seq()),
                mail.letter().seq(),
                Births.Permit.OF_AN_AGENT,
                name -> forward(envelope, name),
                refusal -> respond(envelope, mail, verdict(refusal)));
    }

    private static Body.Verdict verdict(Answer refusal) {
        return switch (refusal instanceof ServerAnswer.Refused refused ? refused.problem() : Problem.OVERLOADED) {
            case OVERLOADED -> Body.Verdict.FULL;
            case NAME_TAKEN -> Body.Verdict.NAME_TAKEN;
            default -> Body.Verdict.BAD_SPAWN;
        };
    }

    private void forward(Envelope envelope, HomeItem.Name name) {
        if (name.retired()) {
            answerForRetired(envelope, name);
        } else if (forwarding.forward(
                        name.location().depot(), envelope.byHome(name.location().incarnation()), name.place())
                && envelope.missed()) {
            chasing.hold(envelope, context.env().nanos());
        }
    }

    private void answerForRetired(Envelope envelope, HomeItem.Name name) {
        String agent = envelope.to();
        switch (envelope.body()) {
            case Body.Mail mail -> respond(envelope, mail, Body.Verdict.RETIRED);
            // Mail that is sent again gets its answer.
            case Body.Probe probe -> respond(envelope, probe, Body.Verdict.GAP);
            case Body.RoomRequest request ->
                context.send(
                        request.group(),
                        new RouteFrame.Room(
                                agent, request.sender(), Place.UNKNOWN, Limits.MAILBOX_MESSAGES, Limits.QUEUE_BYTES));
            case Body.AskMark ask -> reply(ask.receiver(), ask.place(), new Body.Mark(agent, Long.MAX_VALUE));
            case Body.Query query ->
                desk.answer(
                        query.ticket(),
                        RetiredAnswers.to(query.op(), agent, sender -> names.lastLanes(name, sender)),
                        Place.UNKNOWN);
            case Body.Bar bar -> barredWhole(envelope, bar);
            case Body.AskResolved ask -> context.send(ask.depot(), new HoldFrame.Resolved(ask.id()));
            case Body.Response _, Body.Mark _, Body.Barred _, Body.SlowDown _, Body.Crashed _ -> {}
        }
    }

    private void respond(Envelope envelope, Body.Awaited mail, Body.Verdict verdict) {
        forwarding.answer(mail, mail.answer(envelope.to(), Place.UNKNOWN, verdict));
    }

    private void reply(String agent, Place place, Body body) {
        context.send(place.depot(), Envelope.hinted(agent, place, body));
    }

    void created(Parcel parcel) {
        shipper.ship(parcel, null);
        unborn.release(((Newborn) parcel.cargo()).name()).forEach(this::route);
    }

    /** A report has committed. */
    void recorded(int reporter, HomeItem.Name name) {
        context.count(Counter.HOME_WRITES);
        // An agent at its chain's limit stays until the acknowledgment comes, so copies sent ahead of it catch the
        // agent.
        for (Envelope copy : chasing.release(name.agent())) {
            if (!name.retired()) {
                context.send(
                        name.location().depot(), copy.byHome(name.location().incarnation()));
            }
        }
        acknowledge(reporter, name);
    }

    private void acknowledge(int reporter, HomeItem.Name name) {
        long incarnation =
                name.retired() ? RouteFrame.Recorded.RETIRED : name.location().incarnation();
        context.send(reporter, new RouteFrame.Recorded(name.agent(), incarnation));
    }

    void leaderChanged(int group) {
        shipper.leaderChanged(group);
        callsLost = true;
    }

    void closed(Link link) {
        desk.closed(link);
    }

    void tick() {
        shipper.tick();
        forwarding.tick();
        long gap = context.env().nanos() - ledAt < NEW_NANOS ? 2 * ASK_AGAIN_GAP_NANOS : ASK_AGAIN_GAP_NANOS;
        if (callsLost && context.env().nanos() - askedAgainAt >= gap) {
            // A client's own questions are rationed, so after an outage thousands of its calls would take seconds.
            desk.askClientsAgain();
            callsLost = false;
            askedAgainAt = context.env().nanos();
        }
        chasing.expire(context.env().nanos());
        unborn.expire(context.env().nanos());
    }
}
