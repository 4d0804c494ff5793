package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.Access;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Need;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import dev.hopmail.core.route.Body;
import org.jspecify.annotations.Nullable;

/** An agent may have a command for another region's host. So an order about a command needs a grant for that host too. */
final class CommandRights {
    private CommandRights() {}

    /** Null unless the query names a command that its caller's grants do not cover. */
    static @Nullable Answer denial(Resident agent, Body.Query query, Topology topology) {
        Identity caller = query.ticket().granted();
        if (caller == null || !(query.op() instanceof AgentRequest.Command order)) {
            return null;
        }
        Effects.Pending effect = agent.effects.withId(agent.name, order.argument());
        return effect == null ? null : Access.refusal(caller, need(order.right(), agent, effect), topology);
    }

    /** A shared connector's command has no host, and could reach any region. */
    static Need need(Right right, Resident agent, Effects.Pending effect) {
        return Need.at(right, agent.name, Binding.hostOf(agent, effect));
    }
}
