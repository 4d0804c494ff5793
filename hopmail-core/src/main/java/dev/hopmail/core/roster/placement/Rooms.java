package dev.hopmail.core.roster.placement;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.roster.protocol.RosterFrame.Memory;
import dev.hopmail.core.roster.state.RosterState;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Whether a server has the memory for another group. A group counts in full on each server from the start of its move. */
public final class Rooms {
    /** The best first. */
    public enum Fit {
        /** Within the three quarters of its budget that anyone may use, or no worse than on a server that has the group now. */
        AMPLE,
        TIGHT,
        NONE
    }

    private final RosterState state;
    private final Function<String, Optional<Memory>> reports;

    /** {@code reports} gives what each running server has last said. */
    public Rooms(RosterState state, Function<String, Optional<Memory>> reports) {
        this.state = state;
        this.reports = reports;
    }

    /** How that group would fit that server, if those others moved too. */
    public Fit fit(String server, Group group, List<Group> moves) {
        Group now = state.topology().group(group.id());
        Optional<Memory> memory = reports.apply(server);
        if (now == null || now.runsOn(server) || memory.isEmpty() || size(now) == 0) {
            return Fit.AMPLE;
        }
        long budget = memory.get().budget();
        long need = need(server, now, moves);
        boolean borne = now.members().stream()
                .filter(member -> !now.joining().contains(member))
                .anyMatch(member -> reports.apply(member)
                        .filter(other -> other.budget() <= budget && need(member, now, List.of()) >= need)
                        .isPresent());
        return borne || need <= budget / 4 * 3 ? Fit.AMPLE : need <= budget ? Fit.TIGHT : Fit.NONE;
    }

    /** Refuses those moves, unless each newcomer has at least that much room. */
    public void require(List<Group> moves, Fit least) {
        // The refusal names the largest.
        for (Group next : moves.stream()
                .sorted(Comparator.comparingLong(this::size).reversed())
                .toList()) {
            for (String server : next.joining()) {
                if (fit(server, next, moves).compareTo(least) > 0) {
                    throw new HopmailException(
                            Problem.CONFLICT,
                            "%s has no memory for %s: it would hold %d MiB, and its budget is %d MiB. Add a server, or give it a larger heap"
                                    .formatted(
                                            server,
                                            next.label(),
                                            need(server, next, moves) >> 20,
                                            reports.apply(server).orElseThrow().budget() >> 20));
                }
            }
        }
    }

    private long need(String server, Group added, List<Group> moves) {
        return Stream.concat(
                        Stream.of(added),
                        Stream.concat(state.map().groups().stream(), moves.stream())
                                .filter(group -> group.runsOn(server)))
                .map(Group::id)
                .distinct()
                .map(state.topology()::group)
                .filter(Objects::nonNull)
                .mapToLong(this::size)
                .sum();
    }

    private long size(Group group) {
        return Stream.concat(group.members().stream(), group.leaving().stream())
                .flatMap(member -> reports.apply(member).stream())
                .mapToLong(memory -> memory.held().getOrDefault(group.id(), 0L))
                .max()
                .orElse(0);
    }
}
