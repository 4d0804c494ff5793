package dev.hopmail.core.depot.state.compat;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.Rules;

/** Settles what formats 1 and 2 left open, before such an agent next runs or moves. They bound effects to no host. */
public final class UnboundAgents {
    private UnboundAgents() {}

    public static void review(Rules rules, Resident agent) {
        if (rules.follows(OldRule.NO_GOAL)) {
            return;
        }
        // It has worked the devices of the host that a crash or a drain picked, so nobody knows which it means.
        if (agent.chosenHost.isEmpty()) {
            AgentInfo.Hop last = agent.trail().getLast();
            if (!Binding.isChoice(last) && !last.host().equals(Binding.chosenHost(agent))) {
                agent.chosenHost = Binding.FORGOTTEN;
            }
        }
        if (agent.effects.size() > 0) {
            agent.effects.dateUntried(rules.micros);
        }
    }
}
