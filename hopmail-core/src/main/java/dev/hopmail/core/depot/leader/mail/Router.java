package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.client.Location;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.state.DepotItem;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.Hints;
import dev.hopmail.core.route.Holding;
import dev.hopmail.core.route.Place;
import java.util.function.BiConsumer;

/** Finds agents: by hint, then by at most two pointers, then by way of the home. */
public final class Router {
    private static final int MAX_FORWARDS = 2;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final BiConsumer<Resident, Envelope> deliver;
    private final Hints hints;
    private final Holding awaitingParcels = new Holding();

    public Router(GroupContext<DepotRecord> context, DepotState state, BiConsumer<Resident, Envelope> deliver) {
        this.context = context;
        this.state = state;
        this.deliver = deliver;
        // Hints last a quarter as long as pointers, at most. One that is several hops old is slower than the home.
        this.hints = new Hints(
                context.tuning().pointerTtlMillis() * 125_000L, context.env().nanos());
    }

    public Place placeOf(Resident agent) {
        return new Place(context.group(), agent.incarnation);
    }

    public void learn(String agent, Place place) {
        hints.learn(agent, place.depot(), place.incarnation());
    }

    /**
     * Starts an envelope from this depot.
     *
     * @param distrustHint for mail whose hint has brought no answer
     * @return false if it went toward a group that is out of reach
     */
    boolean send(String agent, Body body, boolean distrustHint) {
        Place hint = hints.get(agent);
        if (hint == null || hint.depot() == context.group()) {
            route(Envelope.of(agent, 0, body));
            return hint != null || homeReachable(agent);
        }
        if (distrustHint && homeReachable(agent)) {
            sendHome(Envelope.of(agent, 0, body));
        } else {
            context.send(hint.depot(), Envelope.hinted(agent, hint, body));
        }
        return context.reachable(hint.depot());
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
        } else if (envelope.legs() < Envelope.MAX_LEGS) {
            if (envelope.body() instanceof Body.Mail) {
                context.count(Counter.POINTERS_FOLLOWED);
            }
            context.send(next.depot(), envelope.byPointer(next.incarnation()));
        }
    }

    void sendHome(Envelope envelope) {
        if (envelope.legs() < Envelope.MAX_LEGS) {
            context.send(context.topology().homeOf(envelope.to()), envelope.toHome());
        }
    }

    boolean homeReachable(String agent) {
        return context.reachable(context.topology().homeOf(agent));
    }

    public void landed(Resident agent) {
        learn(agent.name, placeOf(agent));
        awaitingParcels.release(agent.name).forEach(this::route);
    }

    public void tick() {
        long now = context.env().nanos();
        hints.tick(now);
        for (Envelope envelope : awaitingParcels.expire(now)) {
            // The agent may have retired here. What the home itself sent is left to its sender's retry.
            if (envelope.via() != Envelope.Via.HOME) {
                sendHome(envelope);
            }
        }
    }
}
