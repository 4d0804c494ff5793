package dev.hopmail.core.depot.state.compat;

import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.HopRequest;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.Rules;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import java.util.Objects;

/** How log entries of format 3 treat a turn behind a request for a hop. They must replay as they ran, so this is frozen. */
public final class Format3HopRules {
    private Format3HopRules() {}

    /** A turn has asked for a hop. */
    public static void asked(Rules rules, Resident agent, Input.Kind by) {
        if (rules.follows(OldRule.HOP_REQUESTS_DEFER) && !Binding.isSettledAt(agent, agent.wantedHost)) {
            boolean failed = agent.hopRequest != null && agent.hopRequest.failed();
            agent.hopRequest = new HopRequest(agent.wantedHost, by, rules.micros, failed, false);
        }
    }

    /** Before a turn behind a request commits. Says whether it must run again after the hop, and if so fences its copy. */
    public static boolean defers(Rules rules, Resident agent, Input input, Actions actions) {
        HopRequest request = Objects.requireNonNull(agent.hopRequest);
        List<Action> list = actions.list();
        if (!list.isEmpty() && list.getLast() instanceof Action.Hop hop && Binding.isSettledAt(agent, hop.host())) {
            agent.hopRequest = null;
            return false;
        }
        if (agent.wantedHost.isEmpty()
                || belongsHere(agent, request, input)
                || list.stream().noneMatch(action -> action instanceof Action.Act act && act.hostImplied())) {
            return false;
        }
        agent.hopRequest = new HopRequest(request.host(), request.askedBy(), request.micros(), request.failed(), true);
        rules.events.turnFenced();
        rules.detach(agent);
        return true;
    }

    /** Outcomes, and the older work that a hop waits for so that an agent which never rests still does it. */
    private static boolean belongsHere(Resident agent, HopRequest request, Input input) {
        boolean otherKind = input.kind() != request.askedBy();
        return switch (input.kind()) {
            case ARRIVAL -> true;
            case TIMER ->
                otherKind
                        && Objects.requireNonNull(agent.memory().timer(input.key()))
                                        .dueMicros()
                                <= request.micros();
            case ENTRY -> {
                StoredEntry entry = agent.mailbox().oldestFrom(input.key());
                yield entry != null && (!entry.isLetter() || (otherKind && entry.sentMicros() <= request.micros()));
            }
        };
    }

    /** The effect as it is to be recorded. */
    public static Action.Act bind(Resident agent, Action.Act act) {
        return act.hostImplied() && agent.hopRequest != null && agent.hopRequest.failed()
                ? act.boundTo(Binding.UNDECIDED)
                : act;
    }
}
