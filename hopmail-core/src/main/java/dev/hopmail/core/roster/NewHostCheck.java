package dev.hopmail.core.roster;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.state.RosterState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Keeps back the answer to an order that has given a region one more depot. Until one of its earlier depots has committed that
 * there is such a map, they could call a hold on the region in force among themselves, and the new host would miss it.
 */
final class NewHostCheck {
    private static final Answer UNCONFIRMED = new ServerAnswer.Refused(
            Problem.TIMEOUT,
            "the hosts have been added, but a depot of their region does not answer, so a hold on it could miss them."
                    + " Do not start them until this command succeeds; see: hopmail status");

    private final RosterState state;
    private final HoldDesk holds;
    /** By region, the depots that have no host of it but these. */
    private final Map<String, Set<Integer>> newcomers = new TreeMap<>();

    final DepotPoll poll;

    /** Once those hosts are in the map, by this order or by an earlier try. */
    NewHostCheck(RosterState state, List<ClusterMap.Host> added, DepotPolls polls, HoldDesk holds) {
        this.state = state;
        this.holds = holds;
        Topology topology = state.topology();
        Map<String, Map<Integer, Long>> counts = added.stream()
                .map(host -> topology.host(host.name()))
                .filter(Objects::nonNull)
                .distinct()
                .collect(Collectors.groupingBy(
                        ClusterMap.Host::region,
                        TreeMap::new,
                        Collectors.groupingBy(ClusterMap.Host::depot, Collectors.counting())));
        List<Set<Integer>> wanted = new ArrayList<>();
        counts.forEach((region, byDepot) -> {
            Set<Integer> earlier = new TreeSet<>();
            Set<Integer> fresh = new TreeSet<>();
            topology.districtSizes(region)
                    .forEach((depot, size) -> (size > byDepot.getOrDefault(depot, 0L) ? earlier : fresh).add(depot));
            if (!fresh.isEmpty() && DepotPolls.mayHaveHolds(state, earlier)) {
                wanted.add(earlier);
                newcomers.put(region, fresh);
            }
        });
        poll = polls.announceMap(wanted, state.version());
    }

    /** Whether the earlier depots know, and what they had placed by then has reached the new ones. */
    boolean pursue() {
        return poll.pursue()
                && poll.holds().noneMatch(state.holds.book::lacks)
                && state.holds.book.active().all().stream()
                        .flatMap(hold -> newcomers.getOrDefault(hold.scope().region(), Set.of()).stream())
                        // Any other sends no command before it has its first book.
                        .filter(state.met::contains)
                        .allMatch(depot -> holds.hasBook(depot, state));
    }

    Answer answer(Answer done) {
        return pursue() ? done : UNCONFIRMED;
    }
}
