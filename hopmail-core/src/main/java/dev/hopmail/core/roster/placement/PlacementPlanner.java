package dev.hopmail.core.roster.placement;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.roster.Decision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the leaders, members and hosts that should move, as a pure function of a {@link Survey}. The most urgent remedies
 * spend a round's budget first. See journal/placement.md.
 */
public final class PlacementPlanner {
    /** The least time between rounds that move anything. */
    static final long ROUND_NANOS = 3_000_000_000L;

    private static final int LEAST_BUDGET = 8;
    private static final int SERVERS_FOR_A_POINT = 8;
    /** A new order of members costs one point, and anything that copies state this many. */
    private static final int COPY_COST = 2;

    /**
     * One group's change, from one server to another.
     *
     * @param displaced the server that is to have the lead back, empty for none, or null to leave that as it is
     * @param overloaded whether the old leader's processor could not carry the group
     */
    public record Step(
            Group next,
            String action,
            String from,
            String to,
            String why,
            @Nullable String displaced,
            boolean overloaded) {
        Step(Group next, String action, String from, String to, String why, @Nullable String displaced) {
            this(next, action, from, to, why, displaced, false);
        }

        Step forOverload() {
            return new Step(next, action, from, to, why, displaced, true);
        }

        /** A handover does not, even while a copy is under way. */
        boolean copies() {
            return !action.equals(GroupMoves.LEADER)
                    && (next.joining().contains(to)
                            || next.joining().contains(Objects.requireNonNullElse(displaced, to)));
        }
    }

    /** A round changes either groups or hosts. */
    public record Plan(List<Step> steps, HostMoves.Batch hosts) {}

    private final Standings standings;
    private final List<Group> groups;
    private final List<Step> steps = new ArrayList<>();
    private int budget;
    private long copiesLeft;

    private PlacementPlanner(Survey survey) {
        standings = new Standings(survey);
        // Depots choose first, since mail stops with them and mostly does not with a home. Those on the slowest
        // processors are first.
        groups = new ArrayList<>(survey.topology().map().groups().stream()
                .filter(group -> Decision.canMove(group, survey.formed()))
                .sorted(Comparator.<Group, Boolean>comparing(group -> group.kind() != Kind.DEPOT)
                        .thenComparingDouble(group -> -standings.cost(standings.leader(group))))
                .toList());
        budget = Math.max(LEAST_BUDGET, survey.servers().size() / SERVERS_FOR_A_POINT);
        copiesLeft = budget / COPY_COST - groups.stream().filter(Group::moving).count();
    }

    /** Unless a round is {@code due}, only an added server is given hosts. */
    public static Plan plan(Survey survey, boolean due) {
        PlacementPlanner planner = new PlacementPlanner(survey);
        GroupMoves groups = new GroupMoves(survey, planner.standings);
        HostMoves hosts = new HostMoves(survey, planner.standings);
        if (due) {
            planner.spend(groups::endStopover);
            planner.spend(groups::evacuate);
            planner.spend(groups::unburden);
            planner.spend(groups::relieve);
            planner.spend(groups::separate);
            planner.spend(groups::keep);
            planner.spend(groups::strengthen);
        }
        if (!planner.steps.isEmpty()) {
            return new Plan(planner.steps, HostMoves.Batch.NONE);
        }
        HostMoves.Batch batch = hosts.fill();
        if (due && batch.equals(HostMoves.Batch.NONE)) {
            batch = hosts.shed();
            // Handing leads back is not urgent, and mail feels a few handovers less than many.
            int returns = planner.standings.large ? planner.budget / 4 : planner.budget;
            if (batch.moves().isEmpty()
                    && !planner.spend(
                            group -> planner.steps.size() < returns ? groups.restore(group) : Optional.empty())
                    && !planner.spend(groups.heirs())) {
                batch = hosts.tidy();
            }
        }
        return new Plan(planner.steps, batch);
    }

    /** Applies that remedy to each group that has not changed in this round, and says whether any has now. */
    private boolean spend(Function<Group, Optional<Step>> remedy) {
        for (Group group : List.copyOf(groups)) {
            Step step = budget > 0 ? remedy.apply(group).orElse(null) : null;
            if (step != null && (!step.copies() || (budget >= COPY_COST && (copiesLeft > 0 || group.moving())))) {
                Invariant.check(
                        standings.up(step.to()) && !standings.slow(step.to()), "nothing moves to a slow server");
                Invariant.check(step.next().members().size() == group.members().size(), "a move keeps a group's size");
                budget -= step.copies() ? COPY_COST : 1;
                copiesLeft -= step.copies() ? 1 : 0;
                standings.moved(group, step);
                groups.remove(group);
                steps.add(step);
            }
        }
        return !steps.isEmpty();
    }
}
