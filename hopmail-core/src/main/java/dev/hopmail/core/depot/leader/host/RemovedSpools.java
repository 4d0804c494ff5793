package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.source.Feeder;
import java.util.List;

/**
 * Has an agent told of a gap once the host whose spool has fed it is removed. Nobody can know what that spool took last. It
 * goes round the agents for ever, and so finds those that arrive later too.
 */
public final class RemovedSpools {
    private static final int AGENTS_A_TICK = 16;

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private int slot;
    private int proposed;

    public RemovedSpools(GroupContext<DepotRecord> context, DepotState state) {
        this.context = context;
        this.state = state;
    }

    public void tick() {
        if (proposed == 0 && !context.topology().map().revoked().isEmpty()) {
            slot = state.page(slot, AGENTS_A_TICK, this::visit);
        }
    }

    private void visit(Resident agent) {
        agent.sources.forEach((source, mark) -> {
            Feeder feeder = mark.feeder();
            for (String host : feeder == null ? List.<String>of() : feeder.hosts()) {
                if (context.topology().removedHost(host)) {
                    proposed++;
                    context.propose(new DepotRecord.EndSpool(agent.name, source, host));
                    context.afterCommit(() -> proposed--);
                }
            }
        });
    }
}
