package dev.hopmail.core.route;

import dev.hopmail.core.group.GroupContext;
import java.util.function.Consumer;

/** Passes on other groups' envelopes. Mail that cannot go on is not kept: its sender is told, and waits where it is. */
public final class Forwarding {
    private final GroupContext<?> context;
    private final Consumer<Envelope> answers;

    /** {@code answers} takes what is for a sender in this very group. */
    public Forwarding(GroupContext<?> context, Consumer<Envelope> answers) {
        this.context = context;
        this.answers = answers;
    }

    /** Sends an envelope on its next leg, and says whether it did. {@code place} is the best that is known. */
    public boolean forward(int group, Envelope next, Place place) {
        if (next.legs() > Envelope.MAX_LEGS
                || (next.body() instanceof Body.Awaited && !(context.reachable(group) && context.hasRoom(group)))) {
            turnBack(next, place);
            return false;
        }
        context.send(group, next);
        return true;
    }

    public void turnBack(Envelope envelope, Place place) {
        if (envelope.body() instanceof Body.Awaited awaited) {
            answer(awaited, awaited.answer(envelope.to(), place, Body.Verdict.MOVED));
        }
    }

    public void answer(Body.Awaited awaited, Envelope answer) {
        if (awaited.origin().depot() == context.group()) {
            answers.accept(answer);
        } else {
            context.send(awaited.origin().depot(), answer);
        }
    }
}
