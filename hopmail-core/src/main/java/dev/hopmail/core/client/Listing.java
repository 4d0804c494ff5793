package dev.hopmail.core.client;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Merges the matching agents of all depots in name order, a batch at a time. Each depot is read at another moment, so an agent
 * that moves could be in none. Such an agent was in a parcel at the first round of calls, or left its depot between that round
 * and the reading of its name's range. Both are named in the answers, and are then asked for one by one. Every agent reached
 * its depot in a parcel, so the first round also shows whether the map lacks a depot that could have any.
 *
 * <p>On the client's thread only.
 */
final class Listing {
    private static final int ATTEMPTS = 5;
    /** About how many names one round of calls brings, from all depots together. */
    private static final int ROUND_NAMES = 65_536;

    private static final int LEAST_SHARE = 32;

    /** How far one depot has been read. */
    private static final class Cursor {
        final int depot;
        /** Those of its names that no batch has had yet. */
        final ArrayDeque<String> names = new ArrayDeque<>();

        String through;

        Cursor(int depot, String through) {
            this.depot = depot;
            this.through = through;
        }
    }

    private final ClientNode client;
    private final ServerRequest.ListAgents query;
    private final Map<String, AgentInfo> described = new HashMap<>();
    private final NavigableSet<String> moving = new TreeSet<>();
    private final Set<Integer> targets = new TreeSet<>();
    private final Map<Integer, Long> departures = new HashMap<>();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private List<Cursor> cursors = List.of();
    /** Batches have had every name up to this one, so no name is in two. */
    private String listedThrough;

    private int wanted;
    private int failures;

    Listing(ClientNode client, ServerRequest.ListAgents query) {
        this.client = client;
        this.query = query;
        this.listedThrough = query.after();
        this.wanted = Math.max(1, query.limit());
    }

    CompletableFuture<List<String>> names() {
        List<String> all = new ArrayList<>();
        return forEachBatch(batch -> {
                    all.addAll(batch);
                    return CompletableFuture.completedFuture(null);
                })
                .thenApply(_ -> Collections.unmodifiableList(all));
    }

    CompletableFuture<List<AgentInfo>> agents() {
        return names().thenApply(names -> names.stream()
                .map(name -> Objects.requireNonNull(described.get(name)))
                .toList());
    }

    /** Reads on only once the taker is done with a batch. */
    CompletableFuture<Void> forEachBatch(Function<List<String>, CompletableFuture<Void>> taker) {
        goOnAfter(begin(), taker);
        return finished;
    }

    private void goOnAfter(CompletableFuture<Void> step, Function<List<String>, CompletableFuture<Void>> taker) {
        var _ = step.whenComplete((_, thrown) -> {
            if (thrown == null && (wanted == 0 || listedThrough.equals(ServerAnswer.Agents.END))) {
                finished.complete(null);
            } else if (thrown == null) {
                goOnAfter(readDepots().thenCompose(_ -> nextBatch()).thenCompose(taker), taker);
            } else if (Calls.cause(thrown).problem() != Problem.TOO_OLD) {
                finished.completeExceptionally(thrown);
            } else if (++failures < ATTEMPTS) {
                // It took so long that a depot has forgotten who left it meanwhile.
                goOnAfter(begin(), taker);
            } else {
                finished.completeExceptionally(new HopmailException(
                        Problem.TIMEOUT, String.valueOf(Calls.cause(thrown).getMessage())));
            }
        });
    }

    private CompletableFuture<Void> begin() {
        return client.topology().thenCompose(this::begin);
    }

    private CompletableFuture<Void> begin(Topology topology) {
        moving.clear();
        cursors = topology.usedDepots().stream()
                .map(depot -> new Cursor(depot, listedThrough))
                .toList();
        List<Integer> groups = Stream.concat(topology.usedDepots().stream(), topology.homes().stream())
                .toList();
        return Futures.forEach(groups, this::readParcels)
                .thenCompose(
                        _ -> topology.usedDepots().containsAll(targets) && knowsRegion(topology) && knowsHost(topology)
                                ? CompletableFuture.completedFuture(null)
                                : client.confirmedTopology().thenCompose(current -> beginAgain(topology, current)));
    }

    /** The roster's map has every depot, host and region that exists, so one that is no newer lacks none. */
    private CompletableFuture<Void> beginAgain(Topology old, Topology current) {
        if (current.map().version() > old.map().version()) {
            return begin(current);
        } else if (!knowsHost(current)) {
            throw new HopmailException(
                    Problem.UNKNOWN_HOST, "no host is named " + query.filter().host());
        } else if (!knowsRegion(current)) {
            throw new HopmailException(
                    Problem.INVALID,
                    "no host is in the region " + query.filter().region() + "; the regions are "
                            + Names.summary(regions(current).distinct().sorted().toList()));
        }
        return CompletableFuture.completedFuture(null);
    }

    private boolean knowsHost(Topology topology) {
        String host = query.filter().host();
        return host.isEmpty() || topology.host(host) != null || topology.removedHost(host);
    }

    private boolean knowsRegion(Topology topology) {
        String region = query.filter().region();
        return region.isEmpty() || regions(topology).anyMatch(region::equals);
    }

    private static Stream<String> regions(Topology topology) {
        return topology.map().hosts().stream().map(ClusterMap.Host::region);
    }

    private CompletableFuture<Void> readParcels(int group) {
        return client.call(group, new ServerRequest.ListParcels()).thenAccept(answer -> {
            ServerAnswer.Parcels parcels = (ServerAnswer.Parcels) answer;
            departures.put(group, parcels.departures());
            targets.addAll(parcels.targets());
            parcels.agents().stream()
                    .filter(query.from(listedThrough, wanted)::covers)
                    .forEach(moving::add);
        });
    }

    /** Asks those that are running out of names. The one that has been read least far has none, so it is among them. */
    private CompletableFuture<Void> readDepots() {
        int round = (int) Math.min(ROUND_NAMES, 4L * wanted);
        List<Cursor> low = cursors.stream()
                .filter(cursor -> !cursor.through.equals(ServerAnswer.Agents.END))
                .filter(cursor -> cursor.names.size() < share(round, cursors.size()))
                .toList();
        return Futures.forEach(low, cursor -> read(cursor, share(round, low.size())));
    }

    private int share(int round, int depots) {
        return Math.min(wanted, Math.max(LEAST_SHARE, round / depots));
    }

    private CompletableFuture<Void> read(Cursor cursor, int limit) {
        long since = departures.getOrDefault(cursor.depot, 0L);
        return client.call(cursor.depot, new ServerRequest.ListResidents(query.from(cursor.through, limit), since))
                .thenAccept(answer -> {
                    ServerAnswer.Agents page = (ServerAnswer.Agents) answer;
                    cursor.names.addAll(page.names());
                    cursor.through = page.through();
                    page.agents().forEach(this::keep);
                    moving.addAll(page.departed());
                });
    }

    private void keep(AgentInfo info) {
        described.merge(
                info.name(),
                info,
                (a, b) -> a.location().incarnation() >= b.location().incarnation() ? a : b);
    }

    /** The names as far as every depot has been read. */
    private CompletableFuture<List<String>> nextBatch() {
        String horizon = cursors.stream()
                .map(cursor -> cursor.through)
                .min(Comparator.naturalOrder())
                .orElse(ServerAnswer.Agents.END);
        List<String> found = takeThrough(horizon);
        String last = found.size() >= wanted ? found.get(wanted - 1) : horizon;
        Set<String> movers = moving.headSet(last, true);
        List<String> missed = movers.stream()
                .filter(name -> Collections.binarySearch(found, name) < 0)
                .toList();
        movers.clear();
        return Futures.forEach(missed, agent -> look(agent, found)).thenApply(_ -> {
            Collections.sort(found);
            List<String> batch = found.subList(0, Math.min(wanted, found.size()));
            wanted -= batch.size();
            listedThrough = last;
            failures = 0;
            return batch;
        });
    }

    /** In order, and once each, though an agent that has hopped may have been read in two depots. */
    private List<String> takeThrough(String horizon) {
        List<String> all = new ArrayList<>();
        for (Cursor cursor : cursors) {
            while (!cursor.names.isEmpty() && cursor.names.getFirst().compareTo(horizon) <= 0) {
                all.add(cursor.names.removeFirst());
            }
        }
        return new ArrayList<>(all.stream().sorted().distinct().toList());
    }

    private CompletableFuture<Void> look(String agent, List<String> found) {
        CompletableFuture<Void> asked = client.ask(agent, new AgentRequest.Match(query), Answer.class)
                .thenAccept(answer -> {
                    if (answer instanceof AgentAnswer.Info(AgentInfo info)) {
                        found.add(agent);
                        if (!query.namesOnly()) {
                            keep(info);
                        }
                    }
                });
        return Futures.failsWith(asked, Problem.RETIRED).thenAccept(_ -> {});
    }
}
