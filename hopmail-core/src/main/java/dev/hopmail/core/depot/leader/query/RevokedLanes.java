package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Directory;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.Ticket;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** Closes the lanes of revoked senders, which would otherwise keep their replies and their share of an agent's lanes. */
public final class RevokedLanes {
    private static final int AGENTS_PER_TICK = 1_000;

    private final GroupContext<DepotRecord> context;
    private final Directory agents;
    private Iterator<Resident> left = Collections.emptyIterator();
    private List<String> reviewed = List.of();

    public RevokedLanes(GroupContext<DepotRecord> context, Directory agents) {
        this.context = context;
        this.agents = agents;
    }

    /** Looks at every agent once after each revocation, and once under each leader. */
    public void tick() {
        List<String> revoked = context.topology().map().revoked();
        if (revoked.size() != reviewed.size()) {
            reviewed = revoked;
            left = agents.iterator();
        }
        for (int i = 0; i < AGENTS_PER_TICK && left.hasNext(); i++) {
            review(left.next());
        }
    }

    public void review(Resident agent) {
        if (reviewed.isEmpty()) {
            return;
        }
        agent.outside.forEach((sender, lane) -> {
            if (context.topology().revokes(new Identity(Identity.Role.SEND, sender.split("/", 2)[0]))) {
                Ticket nobody = new Ticket(context.group(), 0, 0, sender);
                Body close = new Body.Query(nobody, new AgentRequest.Close(sender, lane.epoch(), false));
                context.propose(new DepotRecord.Accept(Envelope.of(agent.name, agent.incarnation, close)));
            }
        });
    }
}
