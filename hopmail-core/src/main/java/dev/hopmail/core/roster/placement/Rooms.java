package dev.hopmail.core.roster.placement;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.roster.protocol.RosterFrame.Memory;
import dev.hopmail.core.roster.state.RosterState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Whether a server has the memory and the disk for another group. A group counts in full on each server from the start of its move. */
public final class Rooms {
    /** The best first. */
    public enum Fit {
        /** Within the three quarters of its budget that anyone may use, or no worse than on a server that has the group now. */
        AMPLE,
        TIGHT,
        NONE
    }

    /** {@code refusal} takes the server, the group, and the MiB that are needed and allowed. */
    private record Resource(ToLongFunction<Memory> budget, Function<Memory, Map<Integer, Long>> held, String refusal) {}

    private static final List<Resource> RESOURCES = List.of(
            new Resource(
                    Memory::budget,
                    Memory::held,
                    "%s has no memory for %s: it would hold %d MiB, and its budget is %d MiB. Add a server, or give it a larger heap"),
            new Resource(
                    report -> report.backlog().quota(),
                    report -> report.backlog().spilled(),
                    "%s has no disk for the backlog of %s: it would keep %d MiB, and its quota is %d MiB. Add a server, or give it more disk"));

    private final RosterState state;
    private final Function<String, Optional<Memory>> reports;

    /** {@code reports} gives what each running server has last said. */
    public Rooms(RosterState state, Function<String, Optional<Memory>> reports) {
        this.state = state;
        this.reports = reports;
    }

    /** How that group would fit that server, if those others moved too. */
    public Fit fit(String server, Group group, List<Group> moves) {
        return RESOURCES.stream()
                .map(resource -> fit(resource, server, group, moves))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private Fit fit(Resource resource, String server, Group group, List<Group> moves) {
        Group now = state.topology().group(group.id());
        Optional<Long> reported = budget(resource, server);
        if (now == null || now.runsOn(server) || reported.isEmpty() || size(resource, now) == 0) {
            return Fit.AMPLE;
        }
        long budget = reported.get();
        long need = need(resource, server, now, moves);
        boolean borne = now.members().stream()
                .filter(member -> !now.joining().contains(member))
                .anyMatch(member -> budget(resource, member)
                        .filter(other -> other <= budget && need(resource, member, now, List.of()) >= need)
                        .isPresent());
        return borne || need <= budget / 4 * 3 ? Fit.AMPLE : need <= budget ? Fit.TIGHT : Fit.NONE;
    }

    /** Refuses those moves, unless each newcomer has at least that much room. */
    public void require(List<Group> moves, Fit least) {
        RESOURCES.forEach(resource -> require(resource, moves, least));
    }

    private void require(Resource resource, List<Group> moves, Fit least) {
        // The refusal names the largest.
        for (Group next : moves.stream()
                .sorted(Comparator.<Group>comparingLong(group -> size(resource, group))
                        .reversed())
                .toList()) {
            for (String server : next.joining()) {
                if (fit(resource, server, next, moves).compareTo(least) > 0) {
                    throw new HopmailException(
                            Problem.CONFLICT,
                            resource.refusal()
                                    .formatted(
                                            server,
                                            next.label(),
                                            need(resource, server, next, moves) >> 20,
                                            budget(resource, server).orElseThrow() >> 20));
                }
            }
        }
    }

    private Optional<Long> budget(Resource resource, String server) {
        return reports.apply(server).map(resource.budget()::applyAsLong);
    }

    private long need(Resource resource, String server, Group added, List<Group> moves) {
        return Stream.concat(
                        Stream.of(added),
                        Stream.concat(state.map().groups().stream(), moves.stream())
                                .filter(group -> group.runsOn(server)))
                .map(Group::id)
                .distinct()
                .map(state.topology()::group)
                .filter(Objects::nonNull)
                .mapToLong(group -> size(resource, group))
                .sum();
    }

    private long size(Resource resource, Group group) {
        return Stream.concat(group.members().stream(), group.leaving().stream())
                .flatMap(member -> reports.apply(member).stream())
                .mapToLong(report -> resource.held().apply(report).getOrDefault(group.id(), 0L))
                .max()
                .orElse(0);
    }
}
