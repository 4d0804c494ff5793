package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.client.Location;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.state.DepotItem;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.FrameDraft;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Bulletins;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.EnvelopeBytes;
import dev.hopmail.core.route.EnvelopeWriter;
import dev.hopmail.core.route.Forwarding;
import dev.hopmail.core.route.Hints;
import dev.hopmail.core.route.Holding;
import dev.hopmail.core.route.Place;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.store.Name;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds agents: by hint, then by at most two pointers, then by way of the home. */
public final class Router {
    private static final int MAX_FORWARDS = 2;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final BiConsumer<Resident, Envelope> deliver;
    private final Hints hints;
    private final Bulletins bulletins;
    private final AddressBook addresses;
    private final Holding awaitingParcels = new Holding();
    private final Forwarding forwarding;
    private final EnvelopeWriter writer;
    private final Name ownName = new Name();
    private final BiConsumer<Integer, RouteFrame> own;
    private boolean stopped;

    /** {@code own} takes the frames that this group sends to itself. */
    public Router(
            GroupContext<DepotRecord> context,
            DepotState state,
            Hints hints,
            BiConsumer<Resident, Envelope> deliver,
            BiConsumer<Integer, RouteFrame> own) {
        this.context = context;
        this.state = state;
        this.deliver = deliver;
        this.own = own;
        this.forwarding = new Forwarding(context, this::forOwnSender);
        this.hints = hints;
        this.bulletins = new Bulletins(context);
        this.addresses = new AddressBook(context, state);
        this.writer = new EnvelopeWriter(context.group());
    }

    private void forOwnSender(RouteFrame frame) {
        if (frame instanceof Envelope answer) {
            route(answer);
        } else {
            own.accept(context.group(), frame);
        }
    }

    public Place placeOf(Resident agent) {
        return new Place(context.group(), agent.incarnation);
    }

    public void learn(String agent, Place place) {
        long key = Hints.key(Name.of(agent));
        hints.learn(key, place.depot(), place.incarnation());
        addresses.correct(key, place.depot());
    }

    /** Notes where mail or an answer came from. */
    void learn(EnvelopeBytes envelope) {
        hints.learn(Hints.key(envelope.peer()), envelope.depot(), envelope.incarnation());
    }

    public AddressBook addresses() {
        return addresses;
    }

    Hints hints() {
        return hints;
    }

    /** As {@link Hints#peek}. */
    public long peekHint(int nameHash) {
        return hints.peek(nameHash);
    }

    public void stop() {
        stopped = true;
    }

    /** The newest place known of an agent, or {@link Place#UNKNOWN} if its home must be asked. */
    Place bestPlace(Name agent, Place known) {
        return bestPlace(agent, Hints.key(agent), known);
    }

    Place bestPlace(Name agent, long hintKey, Place known) {
        Place hint = hints.get(hintKey);
        Place best = hint != null && hint.incarnation() > known.incarnation() ? hint : known;
        if (best.incarnation() != 0 && best.depot() != context.group()) {
            return best;
        }
        Resident resident = state.agent(agent);
        if (resident != null) {
            return placeOf(resident);
        }
        DepotItem.Pointer pointer = state.pointers.get(agent.toString());
        if (pointer == null) {
            return Place.UNKNOWN;
        }
        Location next = pointer.next();
        return next.incarnation() > best.incarnation() ? new Place(next.depot(), next.incarnation()) : best;
    }

    /** Starts an envelope from this depot, toward that group: the place's depot, or else the agent's home. */
    void send(int group, String agent, Place place, Body body) {
        if (group == context.group()) {
            routeLater(Envelope.of(agent, place.incarnation(), body));
        } else if (group == place.depot() && place.incarnation() != 0) {
            context.send(group, Envelope.hinted(agent, place, body));
        } else {
            context.send(group, Envelope.of(agent, 0, body).toHome());
        }
    }

    /** Later, since the answer could come at once and find its sender in the middle of sending. */
    private void routeLater(Envelope envelope) {
        context.env().execute(() -> {
            if (!stopped) {
                route(envelope);
            }
        });
    }

    /** The same for a letter that creates no agent, straight from its sender's outbox. */
    void sendMail(
            int group,
            Name receiver,
            Place place,
            Resident sender,
            StoredEntry letter,
            long prev,
            long vouched,
            long round) {
        start(
                group,
                writer.mail(
                        receiver,
                        place.incarnation(),
                        sender.name(ownName),
                        sender.incarnation,
                        letter,
                        prev,
                        vouched,
                        round));
    }

    private void start(int group, FrameDraft envelope) {
        if (group != context.group()) {
            context.send(group, envelope);
        } else if (envelope.decode() instanceof Envelope own) {
            routeLater(Envelope.of(own.to(), own.seek(), own.body()));
        }
    }

    /** Starts an envelope that needs no credit. */
    public void send(String agent, Body body) {
        send(agent, body, _ -> true);
    }

    /** Starts an envelope that will be repeated anyway, unless its first group has no credit for it. */
    boolean offer(String agent, Body body) {
        return send(agent, body, this::spendCredit);
    }

    /** For an envelope with no payload. */
    boolean spendCredit(int group) {
        return context.spendCredit(group, Credits.OVERHEAD_BYTES);
    }

    private boolean send(String agent, Body body, IntPredicate mayGoTo) {
        Name name = Name.of(agent);
        Place place = bestPlace(name, Place.UNKNOWN);
        int group = byHome(name, place, false) ? context.topology().homeOf(agent) : place.depot();
        boolean goes = mayGoTo.test(group);
        if (goes) {
            send(group, agent, place, body);
        }
        return goes;
    }

    /**
     * Gives the sender instead, if it lives here. A sweep is in no hurry, so it uses a hint that has just lapsed,
     * or else the address book, sooner than cost a home a lookup.
     */
    @Nullable
    Resident askMark(Resident receiver, Name sender) {
        Place place = bestPlace(sender, Objects.requireNonNullElse(hints.getEvenIfLapsed(sender), Place.UNKNOWN));
        if (place.incarnation() == 0) {
            place = addresses.placeOf(Hints.key(sender));
        }
        if (place.incarnation() != 0 && place.depot() == context.group()) {
            return state.agent(sender);
        }
        if (place.incarnation() != 0 && !receiver.ended && !context.reachable(place.depot())) {
            // Its home would mostly name the same depot. It is asked once the hint has gone.
            return null;
        }
        boolean byHome = byHome(sender, place, receiver.ended);
        int group = byHome ? context.topology().homeOf(sender.toString()) : place.depot();
        context.send(
                group,
                writer.askMark(sender, byHome ? 0 : place.incarnation(), receiver.name(ownName), receiver.incarnation));
        return null;
    }

    /** {@code distrustHint} prefers the home, if that is in reach. */
    private boolean byHome(Name agent, Place place, boolean distrustHint) {
        return place.incarnation() == 0
                || (place.depot() != context.group()
                        && (distrustHint || !context.reachable(place.depot()))
                        && homeReachable(agent.toString()));
    }

    void answerSaved(Resident receiver, EnvelopeBytes mail) {
        reply(mail.depot(), writer.saved(mail, receiver.incarnation));
    }

    void answerMark(EnvelopeBytes ask, long mark) {
        reply(ask.depot(), writer.mark(ask, mark));
    }

    private void reply(int depot, FrameDraft answer) {
        if (depot == context.group()) {
            route((Envelope) answer.decode());
        } else {
            context.send(depot, answer);
        }
    }

    void tell(int group, RouteFrame frame) {
        if (group == context.group()) {
            own.accept(group, frame);
        } else {
            context.send(group, frame);
        }
    }

    void answer(Resident agent, Body.Awaited awaited, Body.Verdict verdict) {
        forwarding.answer(awaited, awaited.answer(agent.name, placeOf(agent), verdict));
    }

    /** Sends an answer to where its question came from. */
    void reply(String agent, Place place, Body body) {
        if (place.depot() == context.group()) {
            route(Envelope.of(agent, place.incarnation(), body));
        } else {
            context.send(place.depot(), Envelope.hinted(agent, place, body));
        }
    }

    /** Delivers an envelope here, or sends it on. */
    public void route(Envelope envelope) {
        Resident agent = state.agent(envelope.to());
        if (agent != null) {
            deliver.accept(agent, envelope);
            return;
        }
        DepotItem.Pointer pointer = state.pointers.get(envelope.to());
        if (pointer != null && pointer.next().incarnation() > envelope.seek()) {
            follow(pointer, envelope);
        } else if (envelope.via() == Envelope.Via.HINT && pointer == null) {
            sendHome(envelope);
        } else {
            // Whoever sent it here knows of an incarnation that has yet to land.
            awaitingParcels.hold(envelope, context.env().nanos());
        }
    }

    private void follow(DepotItem.Pointer pointer, Envelope envelope) {
        Location next = pointer.next();
        // A home that has just sent it here would only do so again, for as long as the next depot is out of reach.
        boolean homeKnowsNoBetter = envelope.via() == Envelope.Via.HOME;
        boolean pointerFails =
                envelope.forwards() >= MAX_FORWARDS || (!context.reachable(next.depot()) && !homeKnowsNoBetter);
        if (pointerFails && homeReachable(envelope.to())) {
            sendHome(envelope);
        } else if (forwarding.forward(
                        next.depot(),
                        envelope.byPointer(next.incarnation()),
                        new Place(next.depot(), next.incarnation()))
                && envelope.body() instanceof Body.Mail) {
            context.count(Counter.POINTERS_FOLLOWED);
        }
    }

    void sendHome(Envelope envelope) {
        forwarding.forward(context.topology().homeOf(envelope.to()), envelope.toHome(), Place.UNKNOWN);
    }

    boolean homeReachable(String agent) {
        return context.reachable(context.topology().homeOf(agent));
    }

    public void landed(Resident agent) {
        learn(agent.name, placeOf(agent));
        if (agent.lanes().everUsed()) {
            bulletins.landed(Hints.key(agent.name(ownName)), agent.incarnation);
        }
        awaitingParcels.release(agent.name).forEach(this::route);
    }

    public void tick() {
        bulletins.tick();
        forwarding.tick();
        long now = context.env().nanos();
        addresses.tick(now);
        for (Envelope envelope : awaitingParcels.expire(now)) {
            // The agent may have retired here. If the home itself sent it, the parcel is slow, and the sender must
            // wait.
            if (envelope.via() != Envelope.Via.HOME) {
                sendHome(envelope);
            } else {
                forwarding.turnBack(envelope, Place.UNKNOWN);
            }
        }
    }
}
