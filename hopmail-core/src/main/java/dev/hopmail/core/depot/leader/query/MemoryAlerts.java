package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.leader.admission.HeldTurns;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.KeptReplies;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import java.util.List;
import java.util.stream.Collectors;

/** Says that memory is short, and who holds it. */
final class MemoryAlerts {
    private MemoryAlerts() {}

    private static String mostly(Resident agent) {
        long half = agent.footprint() / 2;
        if (agent.mailbox().footprint() > half) {
            return ", mostly its mailbox";
        } else if (agent.outbox().footprint() > half) {
            return ", mostly its outbox";
        } else if (KeptReplies.footprint(agent) > half) {
            return ", mostly the replies that its lanes remember, which go when the lanes are closed";
        }
        return agent.memory().footprint() > half ? ", mostly its state" : "";
    }

    static void addForDepot(
            GroupContext<?> context,
            DepotState state,
            List<Resident> largest,
            boolean anyHeld,
            long largestHold,
            List<DepotStatus.Alert> alerts) {
        // Large turns are held before the last of the room is used.
        if (context.headroom().spare() < (anyHeld ? largestHold + HeldTurns.heapMargin(context.headroom()) : 0)) {
            String holders = largest.stream()
                    .map(agent -> "; " + agent.name + " has " + size(agent.footprint()) + mostly(agent))
                    .collect(Collectors.joining());
            // First, since it is the cause of the others.
            alerts.addFirst(new DepotStatus.Alert(
                    "memory",
                    "group-" + context.group(),
                    context.headroom().shortage() + ", so growth waits. This depot's "
                            + state.agents().size() + " agents have " + size(state.footprint()) + holders));
        }
    }

    static String size(long bytes) {
        return bytes >= 10 << 20 ? (bytes >> 20) + " MiB" : Math.ceilDiv(bytes, 1024) + " KiB";
    }
}
