package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Holders;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;

/**
 * Asks the hosts that were given a command, and never answered, whether they can still send it. A question goes by the
 * host's present uplink, so every order for that command is ahead of it or on a link that the host no longer obeys.
 */
public final class OpenAttempts {
    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final HostSessions hosts;

    public OpenAttempts(GroupContext<DepotRecord> context, DepotState state, HostSessions hosts) {
        this.context = context;
        this.state = state;
        this.hosts = hosts;
    }

    /** Only for an unknown outcome, after which no attempt follows. So an answer stays true, however late it comes. */
    void ask(Resident agent, Effects.Pending effect) {
        for (Holders.Holder holder : effect.attempts().holders().open()) {
            DepotFrame.AskAttempts question = new DepotFrame.AskAttempts(
                    context.group(),
                    agent.name,
                    effect.number(),
                    effect.act().id(agent.name, effect.number()),
                    effect.attempts().made(),
                    holder.boot());
            String name = holder.host();
            ClusterMap.Host host = context.topology().host(name);
            if (host != null && host.depot() == context.group()) {
                hosts.session(name).send(question);
            } else if (host != null && !context.reportedDown(host.depot(), name)) {
                context.send(host.depot(), new RouteFrame.AskHost(name, question));
            }
        }
    }

    /** At the depot of the host that another asks about. */
    public void passOn(RouteFrame.AskHost ask) {
        ClusterMap.Host host = context.topology().host(ask.host());
        if (host != null && host.depot() == context.group()) {
            hosts.session(ask.host()).send(ask.question());
        }
    }

    /** A host speaks only for itself, so its name is its link's. */
    public void answered(String host, HostFrame.AttemptsEnded answer) {
        DepotFrame.AskAttempts question = answer.question();
        if (question.depot() != context.group()) {
            if (context.topology().depots().contains(question.depot())) {
                context.send(question.depot(), new RouteFrame.HostAnswer(host, answer));
            }
            return;
        }
        Resident agent = state.agent(question.agent());
        Effects.Pending effect = agent == null ? null : agent.effects.get(question.number());
        Holders.Holder holder = new Holders.Holder(host, question.boot());
        if (effect != null
                && effect.unknown()
                && effect.act().id(question.agent(), effect.number()).equals(question.id())
                && effect.attempts().holders().open().contains(holder)) {
            context.propose(new DepotRecord.CloseAttempts(
                    question.agent(), effect.number(), holder, answer.acted(), answer.settled()));
        }
    }
}
