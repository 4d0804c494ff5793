package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import java.util.HashMap;
import java.util.Map;

/** Ends the rest of each agent that has lost several hosts in a row. */
public final class Rests implements Reviewer {
    private final GroupContext<DepotRecord> context;
    /** When the rest ends that is being timed. */
    private final Map<Resident, Long> timed = new HashMap<>();

    public Rests(GroupContext<DepotRecord> context) {
        this.context = context;
    }

    @Override
    public boolean review(Resident agent) {
        if (!agent.health.isResting() || polls(agent)) {
            return false;
        }
        long end = agent.health.restEndMicros();
        timed.put(agent, end);
        AgentSession stay = AgentSession.of(agent);
        // A clock that was set back must not prolong it.
        long micros = Math.clamp(end - context.env().micros(), 0, agent.health.restMicros());
        context.env().schedule(micros * 1_000, () -> {
            if (agent.session == stay && agent.health.restEndMicros() == end) {
                context.propose(new DepotRecord.EndRest(agent.name));
                context.afterCommit(() -> timed.remove(agent, end));
            } else {
                timed.remove(agent, end);
            }
        });
        return true;
    }

    @Override
    public boolean polls(Resident agent) {
        Long end = timed.get(agent);
        return end != null && end == agent.health.restEndMicros();
    }
}
