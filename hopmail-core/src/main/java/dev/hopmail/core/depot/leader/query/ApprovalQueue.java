package dev.hopmail.core.depot.leader.query;

import dev.hopmail.client.ApprovalRequest;
import dev.hopmail.client.ApprovalRequests;
import dev.hopmail.core.call.Access;
import dev.hopmail.core.call.Need;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Lists a depot's commands that wait for approval. */
public final class ApprovalQueue {
    private static final int MOST_BYTES = 1 << 20;

    private ApprovalQueue() {}

    /** Those that the caller may approve. The most urgent come first, and one always fits. */
    public static ServerAnswer.Approvals list(DepotState state, Topology topology, Identity caller) {
        List<ApprovalRequest> all = new ArrayList<>();
        for (Resident agent : state.totals.directory.unusual()) {
            if (agent.effects.size() > 0
                    && Access.refusal(caller, Need.at(Right.APPROVE, agent.name, agent.host), topology) == null) {
                agent.effects
                        .all()
                        .filter(effect -> effect.awaitsApproval(topology.map().rules())
                                && effect.act().deadlineMicros() != 0)
                        .filter(effect ->
                                Access.refusal(caller, CommandRights.need(Right.APPROVE, agent, effect), topology)
                                        == null)
                        .forEach(effect -> all.add(describe(agent, effect)));
            }
        }
        all.sort(Comparator.comparing(ApprovalRequest::deadline));
        int shown = 0;
        for (long bytes = 0; shown < all.size() && bytes < MOST_BYTES; shown++) {
            bytes += Footprint.AGENT + all.get(shown).command().bytes().length;
        }
        return new ServerAnswer.Approvals(
                new ApprovalRequests(List.copyOf(all.subList(0, shown)), shown == all.size()));
    }

    private static ApprovalRequest describe(Resident agent, Effects.Pending effect) {
        return new ApprovalRequest(
                agent.name,
                effect.act().id(agent.name, effect.number()),
                Binding.hostOf(agent, effect),
                effect.act().connector(),
                effect.act().device(),
                effect.act().command(),
                Objects.requireNonNull(effect.act().deadline()),
                effect.backing().requester(),
                effect.act().input(),
                effect.backing().approvers(),
                effect.backing().missing());
    }
}
