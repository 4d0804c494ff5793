package dev.hopmail.core.roster.placement;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.roster.Decision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the leaders, members and hosts that should move, as a pure function of a {@link Survey}. The neediest groups
 * spend a round's budget first. See journal/placement.md.
 */
public final class PlacementPlanner {
    /** The least time between rounds that move anything that is not urgent. */
    static final long ROUND_NANOS = 3_000_000_000L;

    // A round changes this many groups at most, or one for so many servers. Half as many may be copied at a time.
    private static final int LEAST_BUDGET = 8;
    private static final int SERVERS_FOR_A_STEP = 8;

    /** What a step holds against the server that it takes a lead from. */
    public enum Blame {
        NONE,
        SLOW,
        /** Its processor could not carry the group, though its probe did not show that. */
        OVERLOADED
    }

    /**
     * One group's change, from one server to another.
     *
     * @param owed the server that is to have the lead back, empty for none, or null to leave that as it is
     */
    public record Step(
            Group next,
            String action,
            String from,
            String to,
            String why,
            @Nullable String owed,
            Blame blame) {
        static final String LEADER = "move leader";
        static final String MEMBER = "move member";

        boolean copies() {
            return next.joining().contains(to);
        }
    }

    /** A round changes either groups or hosts. */
    public record Plan(List<Step> steps, HostMoves.Batch hosts) {}

    private final Standings standings;
    private final List<Group> groups;
    private final List<Step> steps = new ArrayList<>();
    private final int budget;
    private long copiesLeft;

    private PlacementPlanner(Survey survey) {
        standings = new Standings(survey);
        groups = new ArrayList<>(survey.topology().map().groups());
        groups.removeIf(group -> !Decision.canMove(group, survey.formed()));
        // Those on the most starved servers choose first. Guests move on before their hosts make room.
        groups.sort(Comparator.<Group>comparingLong(group -> -standings.stolen(standings.leader(group)))
                .thenComparing(group -> !survey.balance().displaced.containsKey(group.id())));
        budget = Math.max(LEAST_BUDGET, survey.servers().size() / SERVERS_FOR_A_STEP);
        copiesLeft = budget / 2 - groups.stream().filter(Group::moving).count();
    }

    /** Unless a round is {@code due}, only urgent leads move, and an added server is given hosts. */
    public static Plan plan(Survey survey, boolean due) {
        PlacementPlanner planner = new PlacementPlanner(survey);
        MemberMoves members = new MemberMoves(survey, planner.standings);
        HostMoves hosts = new HostMoves(survey, planner.standings);
        planner.spend(group -> LeadMove.best(survey, planner.standings, members, group, due));
        if (due) {
            planner.spend(members::strengthen);
        }
        if (!planner.steps.isEmpty()) {
            return new Plan(planner.steps, HostMoves.Batch.NONE);
        }
        HostMoves.Batch batch = hosts.fill();
        if (due && batch.equals(HostMoves.Batch.NONE)) {
            batch = hosts.shed();
            if (batch.moves().isEmpty() && !planner.spend(members.heirs())) {
                batch = hosts.tidy();
                if (batch.moves().isEmpty()) {
                    planner.spend(members::spread);
                }
            }
        }
        return new Plan(planner.steps, batch);
    }

    /** Applies that remedy to each group that has not changed in this round, and says whether any has now. */
    private boolean spend(Function<Group, Optional<Step>> remedy) {
        for (Group group : List.copyOf(groups)) {
            Step step = steps.size() < budget ? remedy.apply(group).orElse(null) : null;
            if (step != null && (!step.copies() || copiesLeft > 0 || group.moving())) {
                Invariant.check(
                        standings.up(step.to()) && !standings.slow(step.to()), "nothing moves to a slow server");
                Invariant.check(step.next().members().size() == group.members().size(), "a move keeps a group's size");
                copiesLeft -= step.copies() ? 1 : 0;
                standings.moved(group, step.next());
                groups.remove(group);
                steps.add(step);
            }
        }
        return !steps.isEmpty();
    }
}
