package dev.hopmail.core.depot.leader.host;

import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Limits;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.roster.protocol.MapCheck;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.source.Feeder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Has an agent told of a gap once the host whose spool has fed it is removed. Nobody can know what that spool took last. It
 * goes round the agents for ever, and so finds those that arrive later too.
 */
public final class RemovedSpools {
    private static final int AGENTS_A_TICK = 16;
    private static final int MOST_KNOWN = 65_536;

    private record Spooled(String agent, String source) {}

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final MapCheck roster;
    /** Those whose marks name no host, as from before level 9. The roster is asked whether their devices have lost theirs. */
    private final Queue<Spooled> unnamed = new ArrayDeque<>();
    /** Those whose devices have. A tick proposes for them, since the answer may come after its leadership has ended. */
    private final List<Spooled> orphans = new ArrayList<>();
    /** Such devices as had not, when the map had that many {@link #revocations}. */
    private final Set<String> withTheirHosts = new HashSet<>();

    private int revocations;
    private int slot;
    private int underWay;

    public RemovedSpools(GroupContext<DepotRecord> context, DepotState state, MapCheck roster) {
        this.context = context;
        this.state = state;
        this.roster = roster;
    }

    public void tick() {
        int revoked = context.topology().map().revoked().size();
        if (underWay > 0 || revoked == 0) {
            return;
        } else if (revoked != revocations || withTheirHosts.size() > MOST_KNOWN) {
            revocations = revoked;
            withTheirHosts.clear();
        }
        if (!orphans.isEmpty()) {
            orphans.forEach(each -> end(each.agent(), each.source(), ""));
            orphans.clear();
        } else if (unnamed.isEmpty()) {
            slot = state.page(slot, AGENTS_A_TICK, this::visit);
        } else {
            askRoster();
        }
    }

    private void visit(Resident agent) {
        agent.sources.forEach((source, mark) -> {
            Feeder feeder = mark.feeder();
            if (feeder != null) {
                feeder.hosts().stream()
                        .filter(context.topology()::removedHost)
                        .forEach(host -> end(agent.name, source, host));
            } else if (DeviceNames.isOfSpool(source)
                    && !mark.current().epochs().isEmpty()
                    && !withTheirHosts.contains(DeviceNames.deviceOf(source))
                    && context.env().levels().has(Feature.KNOWN_SPOOLS)) {
                unnamed.add(new Spooled(agent.name, source));
            }
        });
    }

    /** Those that get no answer are found again in the next round. */
    private void askRoster() {
        List<Spooled> asked = new ArrayList<>();
        while (asked.size() < Limits.HOST_FILTERS && !unnamed.isEmpty()) {
            asked.add(unnamed.remove());
        }
        List<HostFilter> filters = asked.stream()
                .map(each -> HostFilter.all().withDevice(DeviceNames.deviceOf(each.source())))
                .toList();
        underWay++;
        var _ = roster.askRoster(new SupervisorRequest.FindHosts(filters)).whenComplete((answer, _) -> {
            underWay--;
            List<RosterAnswer.Found> lists = answer instanceof RosterAnswer.Hosts hosts ? hosts.lists() : List.of();
            for (int i = 0; i < lists.size(); i++) {
                if (lists.get(i).moves() > 0 || lists.get(i).assigned().isEmpty()) {
                    orphans.add(asked.get(i));
                } else {
                    withTheirHosts.add(filters.get(i).device());
                }
            }
        });
    }

    private void end(String agent, String source, String host) {
        underWay++;
        context.propose(new DepotRecord.EndSpool(agent, source, host));
        context.afterCommit(() -> underWay--);
    }
}
