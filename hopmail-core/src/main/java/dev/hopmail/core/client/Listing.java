package dev.hopmail.core.client;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One page of agents from all depots. Each depot is read at another moment, so an agent that moves could be in none.
 * Such an agent was in a parcel at the first round of calls, or left its depot between the first and the second. Both
 * are named in the answers, and are then asked for one by one. Every agent reached its depot in a parcel, so the first round
 * also shows whether the map lacks a depot that could have any.
 */
final class Listing {
    private static final int ATTEMPTS = 5;

    private final ClientNode client;
    private final ServerRequest.ListAgents query;
    private final TreeMap<String, AgentInfo> found = new TreeMap<>();
    private final Set<String> moving = new TreeSet<>();
    private final Set<Integer> targets = new TreeSet<>();
    private final Map<Integer, Long> departures = new HashMap<>();

    private Listing(ClientNode client, ServerRequest.ListAgents query) {
        this.client = client;
        this.query = query;
    }

    static CompletableFuture<List<AgentInfo>> take(ClientNode client, ServerRequest.ListAgents query) {
        return take(client, query, 1);
    }

    /** Starts again if it took so long that a depot has forgotten who left it meanwhile. */
    private static CompletableFuture<List<AgentInfo>> take(
            ClientNode client, ServerRequest.ListAgents query, int attempt) {
        return client.topology().thenCompose(new Listing(client, query)::read).exceptionallyCompose(thrown -> {
            if (Calls.cause(thrown).problem() != Problem.TOO_OLD) {
                return CompletableFuture.failedFuture(thrown);
            }
            return attempt < ATTEMPTS
                    ? take(client, query, attempt + 1)
                    : CompletableFuture.failedFuture(new HopmailException(
                            Problem.TIMEOUT, String.valueOf(Calls.cause(thrown).getMessage())));
        });
    }

    private CompletableFuture<List<AgentInfo>> read(Topology topology) {
        return all(Stream.concat(topology.depots().stream(), topology.homes().stream()), this::readParcels)
                .thenCompose(_ -> topology.depots().containsAll(targets)
                        ? readPages(topology)
                        : client.confirmedTopology().thenCompose(current -> readAgain(topology, current)));
    }

    /** The roster's map has every depot that exists, so one that is no newer lacks none. */
    private CompletableFuture<List<AgentInfo>> readAgain(Topology old, Topology current) {
        return current.map().version() > old.map().version()
                ? new Listing(client, query).read(current)
                : readPages(old);
    }

    private CompletableFuture<List<AgentInfo>> readPages(Topology topology) {
        return all(topology.depots().stream(), this::readPage)
                .thenCompose(_ -> all(missed().stream(), this::look))
                .thenApply(_ -> page());
    }

    private static <T> CompletableFuture<Void> all(Stream<T> each, Function<T, CompletableFuture<Void>> call) {
        return CompletableFuture.allOf(each.map(call).toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> readParcels(int group) {
        return client.call(group, new ServerRequest.ListParcels()).thenAccept(answer -> takeParcels(group, answer));
    }

    // A call that is answered before it is waited for ends on the caller's thread, and the rest on the client's.
    private synchronized void takeParcels(int group, Answer answer) {
        ServerAnswer.Parcels parcels = (ServerAnswer.Parcels) answer;
        departures.put(group, parcels.departures());
        targets.addAll(parcels.targets());
        parcels.agents().stream().filter(query::covers).forEach(moving::add);
    }

    private CompletableFuture<Void> readPage(int depot) {
        return client.call(depot, new ServerRequest.ListResidents(query, departures.getOrDefault(depot, 0L)))
                .thenAccept(answer -> takePage((ServerAnswer.Agents) answer));
    }

    private synchronized void takePage(ServerAnswer.Agents page) {
        page.agents().forEach(this::keep);
        moving.addAll(page.departed());
    }

    private synchronized void keep(AgentInfo info) {
        found.merge(
                info.name(),
                info,
                (a, b) -> a.location().incarnation() >= b.location().incarnation() ? a : b);
    }

    private List<AgentInfo> page() {
        return found.values().stream().limit(Math.max(1, query.limit())).toList();
    }

    private List<String> missed() {
        List<AgentInfo> page = page();
        boolean full = page.size() == Math.max(1, query.limit());
        return moving.stream()
                .filter(name -> !found.containsKey(name))
                .filter(name -> !full || name.compareTo(page.getLast().name()) < 0)
                .toList();
    }

    private CompletableFuture<Void> look(String agent) {
        return client.inspect(agent)
                .thenAccept(info -> {
                    if (query.matches(info.type(), info.location().host(), info.phase())) {
                        keep(brief(info));
                    }
                })
                .exceptionally(thrown -> {
                    if (Calls.cause(thrown).problem() != Problem.RETIRED) {
                        throw new CompletionException(Calls.cause(thrown));
                    }
                    return null;
                });
    }

    private static AgentInfo brief(AgentInfo info) {
        return new AgentInfo(
                info.name(),
                info.type(),
                info.location(),
                info.phase(),
                info.problem(),
                info.turns(),
                info.mailbox(),
                info.outbox(),
                info.lanes(),
                info.timers(),
                info.unfinishedEffects(),
                info.stateBytes(),
                List.of(),
                List.of(),
                List.of(),
                info.orders());
    }
}
