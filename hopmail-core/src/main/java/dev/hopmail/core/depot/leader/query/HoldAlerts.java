package dev.hopmail.core.depot.leader.query;

import static dev.hopmail.core.depot.leader.query.MemoryAlerts.size;

import dev.hopmail.api.Limits;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.leader.admission.HeldTurns;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.Hold;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.DiskRoom;
import dev.hopmail.core.group.GroupContext;
import java.util.List;
import java.util.stream.Collectors;

/** Says that the disk's quota nears, and whose turns wait for room. */
final class HoldAlerts {

    private HoldAlerts() {}

    static void addForDisk(GroupContext<?> context, List<Resident> largest, List<DepotStatus.Alert> alerts) {
        DiskRoom disk = context.headroom().disk();
        if (disk.isShort()) {
            String holders = largest.stream()
                    .filter(agent -> mailOf(agent) > 0)
                    .map(agent -> "; " + agent.name + " has " + size(mailOf(agent)))
                    .collect(Collectors.joining());
            alerts.add(new DepotStatus.Alert(
                    "disk-quota",
                    "group-" + context.group(),
                    disk.shortage() + ", so its largest producers wait" + holders));
        }
    }

    private static long mailOf(Resident agent) {
        return agent.mailbox().footprint() + agent.outbox().footprint();
    }

    /** What its held turn would add to its state, if more memory would let that run. */
    static long heapAwaited(Resident agent) {
        Hold hold = AgentSession.of(agent).hold();
        return hold == null || HeldTurns.outgrows(agent, hold.state()) ? 0 : hold.state();
    }

    static void addForAgent(Resident agent, List<DepotStatus.Alert> alerts) {
        Hold hold = agent.session == null ? null : AgentSession.of(agent).hold();
        if (hold != null) {
            alerts.add(new DepotStatus.Alert(
                    "memory-held", agent.name, (hold.timer() ? "its timers wait" : "its turns wait") + cause(hold)));
        }
    }

    private static String cause(Hold hold) {
        String growth = ": the next would add " + size(Math.max(0, hold.state()) + Math.max(0, hold.mail()));
        if (HeldTurns.outgrows(hold.agent(), hold.state())) {
            return " because one agent may hold " + size(Limits.AGENT_BYTES) + " of unfinished effects" + growth;
        } else if (!hold.idleReceivers().isEmpty()) {
            return " for servers' memory: it writes to many agents that take no mail, such as "
                    + hold.idleReceivers().getFirst();
        } else if (hold.mail() <= 0 && hold.state() <= 0) {
            return " for servers' memory: it has mail waiting for "
                    + hold.agent().outbox().existingQueues().size() + " receivers";
        } else if (hold.mail() <= 0) {
            return " for servers' memory" + growth;
        }
        Resident neighbour = hold.neighbour();
        return " for servers' memory or disk" + growth
                + (neighbour == null ? "" : ", and mail is piling up for " + neighbour.name);
    }
}
