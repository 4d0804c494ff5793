package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.core.call.Access;
import dev.hopmail.core.call.Need;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.depot.state.Backers;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.GrantedSender;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A name stands behind a command only for as long as it could do so afresh. */
final class Backing {
    private Backing() {}

    /** Why one of the command's backers no longer counts, or null. */
    static @Nullable String lapse(Resident agent, Effects.Pending effect, Topology topology) {
        Backers backers = effect.backing();
        String barred = Stream.concat(Stream.of(backers.requester()), backers.approvers().stream())
                .filter(name -> !name.isEmpty() && topology.bars(new Identity(Identity.Role.GRANTED, name)))
                .findFirst()
                .orElse(null);
        if (barred != null) {
            return barred + " stood behind it, and has been revoked";
        }
        GrantedSender sender = backers.sender();
        ServerAnswer.Refused lost = sender == null
                ? null
                : Access.refusal(
                        sender.client(), Need.at(Right.SEND, agent.name, judgedAt(sender, agent, topology)), topology);
        if (lost != null) {
            return "the request by " + backers.requester() + " no longer counts: " + lost.detail();
        }
        Need need = Need.at(Right.APPROVE, agent.name, Binding.hostOf(agent, effect));
        for (Identity approver : backers.granted()) {
            ServerAnswer.Refused denial = Access.refusal(approver, need, topology);
            if (denial != null) {
                return "the approval by " + approver.name() + " no longer counts: " + denial.detail();
            }
        }
        return null;
    }

    /** The host that it sent to, since its agent's hops take no right from it. A removed host is in no region, so the agent's stands in. */
    private static String judgedAt(GrantedSender sender, Resident agent, Topology topology) {
        return topology.host(sender.host()) == null ? agent.host : sender.host();
    }
}
