package dev.hopmail.core.depot.leader.query;

import dev.hopmail.api.Tags;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Problem;
import dev.hopmail.core.broadcast.SystemAgents;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.depot.leader.host.Parking;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.store.Name;
import java.util.List;

/** Judges residents by all of a listing's conditions but those on names, for one call. */
final class Criteria {
    private record Tag(Name key, byte[] value) {
        static Tag of(String name, String value) {
            return new Tag(Name.of(Tags.key(name).name()), Tags.key(name).encode(value));
        }
    }

    private final ServerRequest.ListAgents query;
    private final AgentFilter filter;
    private final Topology topology;
    private final List<Tag> tags;
    private boolean metUnknownHost;

    Criteria(ServerRequest.ListAgents query, Topology topology) {
        this.query = query;
        this.filter = query.filter();
        this.topology = topology;
        this.tags = filter.tags().entrySet().stream()
                .map(tag -> Tag.of(tag.getKey(), tag.getValue()))
                .toList();
    }

    boolean matches(Resident agent) {
        return !agent.ended
                && hasTags(agent)
                && (filter.type().isEmpty() || filter.type().equals(agent.type))
                && (filter.host().isEmpty() || filter.host().equals(agent.host))
                && (query.phase() == null || query.phase() == listedAs(agent))
                && !(query.namesOnly() && SystemAgents.has(agent.type))
                && (filter.region().isEmpty() || isInRegion(agent.host));
    }

    private boolean hasTags(Resident agent) {
        for (Tag tag : tags) {
            if (!agent.memory().holds(tag.key(), tag.value())) {
                return false;
            }
        }
        return true;
    }

    /** One that is paused or retiring too shows that, but holds up its host's removal like any that is parked. */
    private AgentInfo.Phase listedAs(Resident agent) {
        return query.phase() == AgentInfo.Phase.PARKED && Parking.parked(agent)
                ? AgentInfo.Phase.PARKED
                : Census.phase(agent);
    }

    private boolean isInRegion(String name) {
        ClusterMap.Host host = topology.host(name);
        metUnknownHost |= host == null && !name.isEmpty() && !topology.removedHost(name);
        return host != null && host.region().equals(filter.region());
    }

    /** That answer, unless the map was too old to judge some agent by. */
    Answer ifSure(Answer answer) {
        return metUnknownHost
                ? new ServerAnswer.Refused(Problem.TOO_OLD, "a depot has yet to learn a new host's region; list again")
                : answer;
    }

    Answer answerFor(Resident agent, int depot) {
        return ifSure(
                matches(agent) ? new AgentAnswer.Info(Census.describe(agent, depot, false)) : new ServerAnswer.Done());
    }
}
