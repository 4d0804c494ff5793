package dev.hopmail.core.depot.leader.query;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Parking;
import dev.hopmail.core.depot.state.DepotItem;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Directory;
import dev.hopmail.core.depot.state.Traits;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** A depot's part of one page of a listing. Unless it seeks a tag or a region, it reads little more than the agents that it shows. */
public final class Page {
    public static final ServerAnswer TOO_LATE = new ServerAnswer.Refused(
            Problem.TOO_OLD, "a depot no longer knows who has left it since the listing began; list again");

    private final DepotState state;
    private final HostSessions hosts;
    private final ServerRequest.ListAgents query;

    public Page(DepotState state, HostSessions hosts, ServerRequest.ListAgents query) {
        this.state = state;
        this.hosts = hosts;
        this.query = query;
    }

    /** An agent that was here at that count of departures is either shown, past the page, or named as departed. */
    public Answer answer(int depot, Topology topology, long sinceDepartures) {
        Criteria criteria = new Criteria(query, topology);
        Directory.Found found = state.totals.directory.find(
                query.after(), query.filter().prefix(), fittingTraits(), criteria::matches, Math.max(1, query.limit()));
        String last = found.stoppedAt();
        List<String> departed = state.pointers.sequencedValues().reversed().stream()
                .takeWhile(pointer -> pointer.departure() > sinceDepartures)
                .map(DepotItem.Pointer::agent)
                .filter(name -> query.covers(name) && (last == null || name.compareTo(last) <= 0))
                .toList();
        List<AgentInfo> described = query.namesOnly()
                ? List.of()
                : found.agents().stream()
                        .map(agent -> Census.describe(agent, depot, false))
                        .toList();
        return criteria.ifSure(new ServerAnswer.Agents(
                found.agents().stream().map(agent -> agent.name).toList(), described, departed, last));
    }

    private LongPredicate fittingTraits() {
        boolean anyType = query.filter().type().isEmpty();
        boolean anyHost = query.filter().host().isEmpty();
        int type = state.totals.traits.numberOf(query.filter().type());
        int host = state.totals.traits.numberOf(query.filter().host());
        LongPredicate inPhase = mayBeInPhase();
        return traits -> (anyType || Traits.type(traits) == type)
                && (anyHost || Traits.host(traits) == host)
                && inPhase.test(traits);
    }

    private LongPredicate mayBeInPhase() {
        BitSet inSession = hostsThat(HostSession::inSession);
        BitSet awaited = hostsThat(Parking::parksAllWhoStay);
        LongPredicate waitsForHost = traits -> Traits.has(traits, Traits.STAYING) && awaited.get(Traits.host(traits));
        LongPredicate ordinary =
                traits -> !Traits.has(traits, Traits.PAUSED | Traits.RETIRING) && !waitsForHost.test(traits);
        return switch (query.phase()) {
            case null -> _ -> true;
            case PAUSED -> traits -> Traits.has(traits, Traits.PAUSED);
            case RETIRING -> traits -> Traits.has(traits, Traits.RETIRING);
            case HOPPING -> traits -> Traits.has(traits, Traits.HOPPING);
            case PARKED -> traits -> Traits.has(traits, Traits.PARKED) || waitsForHost.test(traits);
            case UNSEATED -> traits -> !inSession.get(Traits.host(traits)) && ordinary.test(traits);
            case RUNNING -> traits -> inSession.get(Traits.host(traits)) && ordinary.test(traits);
        };
    }

    private BitSet hostsThat(Predicate<HostSession> are) {
        BitSet numbers = new BitSet();
        hosts.sessions().stream()
                .filter(are)
                .mapToInt(session -> state.totals.traits.numberOf(session.host))
                .filter(number -> number >= 0)
                .forEach(numbers::set);
        return numbers;
    }
}
