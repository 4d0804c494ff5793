package dev.hopmail.core.depot.state;

import dev.hopmail.core.depot.state.compat.Format3HopRules;
import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.uplink.Input;
import org.jspecify.annotations.Nullable;

/** Keeps the hop or move that an agent waits for, and with it the agent's {@link Binding#goal}. */
final class HopRequestRules {
    private HopRequestRules() {}

    /** Makes that the host that it waits to go to. */
    static void want(Rules rules, Resident agent, String host) {
        OrderEnd.settle(agent, rules.depot());
        if (!rules.follows(OldRule.NO_GOAL) && agent.wantedHost.isEmpty()) {
            agent.effectsBeforeHop = agent.effects.recorded();
        }
        agent.wantedHost = host;
    }

    /** It was a turn of its own that asked. */
    static void asked(Rules rules, Resident agent, Input.Kind by) {
        if (!rules.follows(OldRule.NO_GOAL)) {
            agent.hopRequest = new HopRequest(agent.wantedHost, by, rules.micros, false, false);
        } else {
            Format3HopRules.asked(rules, agent, by);
        }
    }

    /** Obeys an operator's move, or says why it cannot. */
    static @Nullable String move(Rules rules, Resident agent, String host) {
        if (!rules.follows(OldRule.NO_GOAL) && Binding.ownHopWaits(agent)) {
            return host.equals(agent.wantedHost)
                    ? null
                    : agent.name + " has asked to hop to " + agent.wantedHost
                            + ", and its next commands are for that host; move it when that hop has ended,"
                            + " and pause it first if it never rests";
        }
        Stranded.refuse(rules, agent, agent.effects.recorded());
        if (!host.equals(agent.host)) {
            want(rules, agent, host);
            return null;
        }
        agent.wantedHost = "";
        boolean adopts = !host.equals(Binding.chosenHost(agent));
        if (!rules.follows(OldRule.EFFECTS_UNBOUND)
                && (adopts || (!rules.follows(OldRule.NO_GOAL) && agent.hopRequest != null))) {
            // Its copy binds effects to another host, and must bind them to this one from now on.
            agent.chosenHost = host;
            agent.hopRequest = rules.follows(OldRule.NO_GOAL) ? agent.hopRequest : null;
            rules.reattach(agent);
        }
        ended(rules, agent, false);
        rules.placed(agent);
        return null;
    }

    /** It has begun an incarnation on the host that it waited to go to. */
    static void reached(Rules rules, Resident agent) {
        if (!Binding.ownHopWaits(agent)) {
            rules.placed(agent);
        }
        agent.wantedHost = "";
        agent.hopRequest = null;
        HopCauses.reached(agent);
        var _ = PutOffRules.hopEnded(agent);
    }

    /** The hop will not happen: it has failed, or an operator has chosen the present host. */
    static void ended(Rules rules, Resident agent, boolean failed) {
        HopCauses.asked(agent, null);
        HopRequest request = agent.hopRequest;
        // If it only failed to get back to its chosen host, it needs no request to remember that by.
        agent.hopRequest = request != null && failed && !request.host().equals(Binding.chosenHost(agent))
                ? new HopRequest(request.host(), request.askedBy(), request.micros(), true, false)
                : null;
        boolean fenced = PutOffRules.hopEnded(agent) || (request != null && request.deferred());
        if (fenced && agent.attachment == 0) {
            rules.reattach(agent);
        }
    }
}
