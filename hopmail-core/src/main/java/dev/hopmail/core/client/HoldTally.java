package dev.hopmail.core.client;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.hold.HoldAnswer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Works out from the groups' answers where each hold is in force. Silence counts as lacking it. */
final class HoldTally {
    private final Topology topology;
    private final Set<Integer> depots;
    private final Set<Integer> outrun;
    private final Map<Integer, HoldAnswer.Standing> answers;

    /** By group and id. */
    private final Map<Integer, Map<String, HoldAnswer.Aged>> held = new HashMap<>();

    private final Map<String, Hold> holds = new LinkedHashMap<>();

    private final CoveredAttempts attempts;

    /** Most holds wait for the same hosts, which may be thousands. */
    private final Map<Wait, List<String>> pendingHosts = new HashMap<>();

    /** The hosts of that place which are in one of those depots, and those others. */
    private record Wait(String region, String host, List<Integer> depots, List<String> others) {}

    /** {@code outrun} has the depots whose lists of attempts are too old to rely on. */
    HoldTally(Topology topology, Set<Integer> groups, Map<Integer, HoldAnswer.Standing> answers, Set<Integer> outrun) {
        this.outrun = outrun;
        this.topology = topology;
        this.answers = answers;
        this.attempts = new CoveredAttempts(topology, answers);
        this.depots = new TreeSet<>(groups);
        depots.addAll(topology.usedDepots());
        depots.remove(ClusterMap.ROSTER);
        answers.forEach((group, standing) -> standing.holds().forEach(aged -> {
            held.computeIfAbsent(group, _ -> new HashMap<>()).put(aged.hold().id(), aged);
            holds.putIfAbsent(aged.hold().id(), aged.hold());
        }));
    }

    /** Whether that depot has every hold of its answer in force. */
    static boolean isSettled(HoldAnswer.Standing standing, Topology topology) {
        return !standing.holds().isEmpty()
                && standing.holds().stream()
                        .allMatch(aged ->
                                waitedFor(standing, aged, topology).findAny().isEmpty());
    }

    private static Stream<String> waitedFor(HoldAnswer.Standing standing, HoldAnswer.Aged aged, Topology topology) {
        return standing.waitMicros().entrySet().stream()
                .filter(wait -> aged.ageMicros() <= wait.getValue()
                        && topology.mayCover(aged.hold().scope(), wait.getKey()))
                .map(Map.Entry::getKey);
    }

    /** If not, a covered host may have moved to any depot. */
    boolean mapIsCurrent() {
        return answers.values().stream()
                .allMatch(standing -> standing.mapVersion() <= topology.map().version());
    }

    boolean heardAll() {
        return answers.containsKey(ClusterMap.ROSTER) && answers.keySet().containsAll(depots);
    }

    /** Whether a group lacks it that has a newer book than all that have it. Those will drop it as soon as they hear. */
    private boolean mayBeReleased(Hold hold) {
        long having = 0;
        long lacking = 0;
        for (Map.Entry<Integer, HoldAnswer.Standing> answer : answers.entrySet()) {
            if (held.getOrDefault(answer.getKey(), Map.of()).containsKey(hold.id())) {
                having = Math.max(having, answer.getValue().book());
            } else {
                lacking = Math.max(lacking, answer.getValue().book());
            }
        }
        return lacking > having;
    }

    List<HoldStatus> statuses() {
        return holds.values().stream().map(this::statusOf).toList();
    }

    private List<String> hostsOf(Wait wait) {
        HoldScope place = new HoldScope(wait.region(), wait.host(), "");
        Stream<String> silent = wait.depots().stream()
                .flatMap(depot -> topology.districtAndLeavers(depot).stream())
                .filter(host -> place.coversHost(host.region(), host.name()))
                .map(ClusterMap.Host::name);
        return List.copyOf(
                Stream.concat(silent, wait.others().stream()).collect(Collectors.toCollection(TreeSet::new)));
    }

    private HoldStatus statusOf(Hold hold) {
        HoldScope scope = hold.scope();
        List<Integer> without = new ArrayList<>();
        List<String> unsynced = new ArrayList<>();
        List<Integer> lacking = new ArrayList<>();
        List<Integer> having = new ArrayList<>();
        int omitted = 0;
        for (int depot : depots) {
            HoldAnswer.Aged aged = held.getOrDefault(depot, Map.of()).get(hold.id());
            if (aged == null) {
                lacking.add(depot);
                without.add(depot);
                continue;
            }
            if (outrun.contains(depot)) {
                lacking.add(depot);
            }
            HoldAnswer.Standing standing = Objects.requireNonNull(answers.get(depot));
            waitedFor(standing, aged, topology).forEach(unsynced::add);
            having.add(depot);
            omitted += standing.attemptsOmitted();
        }
        List<String> pending =
                pendingHosts.computeIfAbsent(new Wait(scope.region(), scope.host(), without, unsynced), this::hostsOf);
        return new HoldStatus(
                hold,
                pending.isEmpty() && (lacking.isEmpty() || mapIsCurrent()) && !mayBeReleased(hold),
                pending,
                lacking,
                held.getOrDefault(ClusterMap.ROSTER, Map.of()).containsKey(hold.id()),
                attempts.of(scope, having, lacking.isEmpty()),
                omitted);
    }
}
