package dev.hopmail.core.route;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.group.GroupContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Passes on other groups' envelopes. Mail goes on only with the next group's credit, and its sender is told where it went. Mail that
 * cannot go on is not kept: its sender is told that too, and waits where it is.
 */
public final class Forwarding {
    /** With the longest names, that still fits one fragment. */
    private static final int LEGS_A_FRAME = 32;

    private final GroupContext<?> context;
    private final Consumer<RouteFrame> own;
    /** By the senders' depot, what it has yet to be told. */
    private final SequencedMap<Integer, List<RouteFrame.Forwarded.Leg>> untold = new LinkedHashMap<>();

    /** {@code own} takes what is for a sender in this very group. */
    public Forwarding(GroupContext<?> context, Consumer<RouteFrame> own) {
        this.context = context;
        this.own = own;
    }

    /** Sends an envelope on its next leg, and says whether it did. {@code place} is the best that is known. */
    public boolean forward(int group, Envelope next, Place place) {
        if (next.legs() > Envelope.MAX_LEGS || !mayGo(group, next.body())) {
            turnBack(next, place);
            return false;
        }
        context.send(group, next);
        if (next.body() instanceof Body.Mail mail) {
            note(
                    mail.origin().depot(),
                    new RouteFrame.Forwarded.Leg(
                            mail.sender(), next.to(), mail.round(), next.legs(), group, context.termOf(group), place));
        }
        return true;
    }

    private boolean mayGo(int group, Body body) {
        return switch (body) {
            // Its newborn's parcel has had to find credit, and only the home can send it on.
            case Body.Mail mail when mail.spawn() != null -> context.reachable(group) && context.hasRoom(group);
            case Body.Mail mail -> spend(group, mail.letter().bytes());
            case Body.Probe _ -> spend(group, 0);
            default -> true;
        };
    }

    private boolean spend(int group, int payloadBytes) {
        return context.reachable(group) && context.spendCredit(group, Credits.cost(payloadBytes));
    }

    private void note(int origin, RouteFrame.Forwarded.Leg leg) {
        List<RouteFrame.Forwarded.Leg> legs = untold.computeIfAbsent(origin, _ -> new ArrayList<>());
        // A run of letters to one receiver shares its round.
        if (legs.isEmpty() || !legs.getLast().equals(leg)) {
            legs.add(leg);
        }
    }

    public void tick() {
        while (!untold.isEmpty()) {
            Map.Entry<Integer, List<RouteFrame.Forwarded.Leg>> next = untold.pollFirstEntry();
            List<RouteFrame.Forwarded.Leg> legs = next.getValue();
            for (int from = 0; from < legs.size(); from += LEGS_A_FRAME) {
                tell(
                        next.getKey(),
                        new RouteFrame.Forwarded(legs.subList(from, Math.min(legs.size(), from + LEGS_A_FRAME))));
            }
        }
    }

    public void turnBack(Envelope envelope, Place place) {
        if (envelope.body() instanceof Body.Awaited awaited) {
            context.count(Counter.MAIL_TURNED_BACK);
            answer(awaited, awaited.answer(envelope.to(), place, Body.Verdict.MOVED));
        }
    }

    public void answer(Body.Awaited awaited, Envelope answer) {
        tell(awaited.origin().depot(), answer);
    }

    private void tell(int depot, RouteFrame frame) {
        if (depot == context.group()) {
            own.accept(frame);
        } else {
            context.send(depot, frame);
        }
    }
}
