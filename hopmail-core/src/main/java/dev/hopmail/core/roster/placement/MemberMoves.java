package dev.hopmail.core.roster.placement;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Placement;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.placement.PlacementPlanner.Blame;
import dev.hopmail.core.roster.placement.PlacementPlanner.Step;
import dev.hopmail.core.roster.state.Balance;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** Chooses groups' followers. The second member is the heir, which takes over if the first fails. */
final class MemberMoves {
    /** A lead that has been away this long goes back if it can, and is otherwise no longer expected back. */
    static final long LOAN_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Survey survey;
    private final Topology topology;
    private final Standings standings;
    /** By region and server, the load that the server is to take if the region is lost. */
    private final Map<List<String>, Integer> inherited = new HashMap<>();

    /** By server, the depots that this round takes from it to spread them. */
    private final Map<String, Integer> left = new HashMap<>();

    private final List<Group> loans;
    private final int fairShare;

    MemberMoves(Survey survey, Standings standings) {
        this.survey = survey;
        this.topology = survey.topology();
        this.standings = standings;
        loans = topology.map().groups().stream().filter(this::onLoan).toList();
        int places = topology.usedDepots().stream()
                .mapToInt(depot -> topology.members(depot).size())
                .sum();
        fairShare = Math.ceilDiv(places, topology.map().servers().size());
    }

    /** Replaces a member that stays behind, or a slow one without which the group cannot commit. */
    Optional<Step> strengthen(Group group) {
        List<String> slow =
                group.members().stream().filter(standings::worthACopy).toList();
        for (String member : group.members()) {
            int place = group.members().indexOf(member);
            if (standings.weak(member) && !standings.server(member).cold()) {
                return replace(
                        group,
                        member,
                        place,
                        server -> place > 0 || mayTakeOver(server, group),
                        // Withheld time passes, so it is not held against the server.
                        standings.stolen(member) > Standings.MUCH_STOLEN ? Step.MEMBER : Balance.WEAK_MOVE,
                        standings.server(member).weakness());
            } else if (place > 0
                    && slow.contains(member)
                    && slow.size() > Quorums.minority(group.members().size())) {
                return replace(group, member, place, standings::sound, Step.MEMBER, standings.figures(member));
            }
        }
        return Optional.empty();
    }

    /** A server that is given a second depot may seem weak in turn, so a region gives up only a fifth of its servers that way. */
    private boolean mayTakeOver(String server, Group group) {
        String weak = group.members().getFirst();
        List<Survey.Server> neighbours = survey.servers().keySet().stream()
                .filter(name -> !name.equals(weak) && region(name).equals(region(weak)))
                .map(standings::server)
                .toList();
        long lost = neighbours.stream().filter(Survey.Server::shunned).count();
        return group.kind() != Kind.DEPOT
                || standings.server(weak).behindIn().contains(group.id())
                || (!standings.feeble(server)
                        && (standings.loadBeside(server, group) < Standings.NO_DEPOT || 5 * lost <= neighbours.size()));
    }

    /** Whether that group's lead is soon to go back to the server that was relieved of it. */
    boolean onLoan(Group group) {
        String owed = survey.balance().usualLeader(group);
        return !owed.equals(group.members().getFirst())
                && !standings.unfit(owed)
                && !standings.middling(owed)
                && (!standings.up(owed) || survey.settledAge(group.id()) < LOAN_NANOS);
    }

    /** Whether that server has another depot on loan. What a loan upsets comes right again when it ends. */
    boolean hasGuest(String server, Group beside) {
        return loans.stream()
                .filter(group -> group.kind() == Kind.DEPOT && group.id() != beside.id())
                .anyMatch(group -> group.members().getFirst().equals(server));
    }

    /** The remedy that keeps an heir with room for each depot, even if all depots of its region fail together. */
    Function<Group, Optional<Step>> heirs() {
        Set<Group> lacking = new HashSet<>();
        for (Group group : topology.map().groups()) {
            if (standings.large
                    && !topology.district(group.id()).isEmpty()
                    && group.members().stream().allMatch(standings::measured)) {
                String heir = group.members().get(1);
                if (!standings.unfit(heir) && couldInherit(heir, group, -Standings.SLACK)) {
                    inherit(heir, group);
                } else {
                    lacking.add(group);
                }
            }
        }
        return group -> lacking.contains(group) && !group.moving() ? provideHeir(group) : Optional.empty();
    }

    private Optional<Step> provideHeir(Group group) {
        String heir = group.members().get(1);
        String why = heir + (standings.unfit(heir) ? " is too slow" : " has no room") + " to take over";
        Predicate<String> fit = server -> isFitHeir(server, group);
        Predicate<String> inLoan = server -> loans.stream()
                .anyMatch(loan -> loan.members().getFirst().equals(server)
                        || survey.balance().usualLeader(loan).equals(server));
        Predicate<String> idle =
                server -> !inLoan.test(server) && standings.loadBeside(server, group) < Standings.NO_DEPOT;
        boolean waits = survey.steadyNanos() < HostMoves.SETTLED_NANOS
                || onLoan(group)
                || (inLoan.test(heir) && !standings.unfit(heir));
        Optional<Step> step = group.members().stream()
                .skip(2)
                .filter(fit)
                .findFirst()
                .map(to -> new Step(placing(group, to, to, 1), "choose heir", heir, to, why, null, Blame.NONE))
                .or(() -> waits ? Optional.empty() : replace(group, heir, 1, fit.and(idle), Step.MEMBER, why));
        step.ifPresent(chosen -> inherit(chosen.to(), group));
        return step;
    }

    /**
     * The remedy for slow spells that have heaped depots on some servers, each by a move that was right at the time. It comes
     * after {@link #heirs}, whose plans it keeps.
     */
    Optional<Step> spread(Group group) {
        if (!standings.large
                || group.kind() != Kind.DEPOT
                || group.moving()
                || onLoan(group)
                || Math.min(survey.steadyNanos(), survey.settledAge(group.id())) < LOAN_NANOS) {
            return Optional.empty();
        }
        for (int place = group.members().size() - 1; place > 0; place--) {
            String old = group.members().get(place);
            int crowd = depotsOn(old);
            boolean heir = place == 1;
            Predicate<String> wanted = server -> depotsOn(server) < crowd - 1
                    && standings.sound(server)
                    && (!heir
                            || (isFitHeir(server, group) && standings.loadBeside(server, group) < Standings.NO_DEPOT));
            Optional<Step> step = crowd > fairShare
                    ? replace(group, old, place, wanted, Step.MEMBER, old + " has " + crowd + " depots")
                    : Optional.empty();
            if (step.isPresent()) {
                left.merge(old, 1, Integer::sum);
                step.filter(_ -> heir).ifPresent(chosen -> inherit(chosen.to(), group));
                return step;
            }
        }
        return Optional.empty();
    }

    private int depotsOn(String server) {
        return topology.depotsOn(server).size() + standings.joined(server) - left.getOrDefault(server, 0);
    }

    private boolean isFitHeir(String server, Group group) {
        return standings.sound(server) && !standings.feeble(server) && couldInherit(server, group, 0);
    }

    /** A group with most of its members in one region does not outlast that region anyway. */
    private boolean couldInherit(String server, Group group, int more) {
        String region = topology.regionOf(group.id());
        boolean gathered = group.members().stream()
                        .filter(member -> region(member).equals(region))
                        .count()
                > Quorums.minority(group.members().size());
        return gathered
                ? standings.hasRoom(server, group, more)
                : !region(server).equals(region)
                        && standings.hasRoom(server, group, more + inherited.getOrDefault(List.of(region, server), 0));
    }

    private void inherit(String server, Group group) {
        inherited.merge(List.of(topology.regionOf(group.id()), server), standings.load(group), Integer::sum);
    }

    /** With that server in that place, for the old one, which may be itself. */
    static Group placing(Group group, String old, String server, int place) {
        List<String> members = new ArrayList<>(group.members());
        members.remove(old);
        members.add(place, server);
        return group.movingTo(List.copyOf(members));
    }

    private Optional<Step> replace(
            Group group, String old, int place, Predicate<String> wanted, String action, String why) {
        // The newcomer is owed the lead that the old member was.
        boolean toLead = place == 0 || old.equals(survey.balance().displaced.get(group.id()));
        Comparator<String> best = Comparator.<String, Boolean>comparing(
                        name -> !region(name).equals(region(old)))
                .thenComparing(name -> toLead && standings.loadBeside(name, group) >= Standings.NO_DEPOT);
        String owed = place == 0 ? "" : null;
        return newcomer(group, old, place, wanted, best)
                .map(to -> new Step(placing(group, old, to, place), action, old, to, why, owed, Blame.NONE));
    }

    /**
     * There is none unless the group's other members are well, since only then can it spare a vote during the move.
     * A depot that is behind is spared a copy, unless its leader is what it must get away from.
     */
    Optional<String> newcomer(Group group, String old, int place, Predicate<String> wanted, Comparator<String> best) {
        List<String> others =
                group.members().stream().filter(member -> !member.equals(old)).toList();
        boolean weak = standings.weak(old);
        if (!others.stream()
                        .allMatch(other ->
                                standings.up(other) && !standings.server(other).lagging())
                || (group.moving() && !(weak && group.joining().equals(List.of(old))))
                || (!weak && survey.behind(group.id()) && !(standings.large && place == 0))) {
            return Optional.empty();
        }
        return survey.servers().keySet().stream()
                // Spares are kept for failures, and homes that have servers of their own keep them.
                .filter(name ->
                        weak || (!topology.isSpare(name) && topology.isForDepots(name) == topology.isForDepots(old)))
                .filter(name -> mayJoin(name, group) && wanted.test(name) && spreads(server(name), server(old), others))
                .min(best.thenComparing(name -> !region(name).equals(region(old)))
                        // Otherwise slow spells would gather the depots on ever fewer servers.
                        .thenComparingInt(name -> group.kind() == Kind.DEPOT ? depotsOn(name) : 0)
                        .thenComparingInt(name -> topology.groupsOn(name) + standings.joined(name))
                        .thenComparingLong(name -> standings.server(name).lastingNanos()));
    }

    /** Founders that gave the group away come back with empty disks, and all at once they would found a second log. */
    private boolean mayJoin(String name, Group group) {
        return !group.runsOn(name)
                && !(group.moving() && group.founders().contains(name))
                && !standings.slow(name)
                && !standings.weak(name)
                && !standings.server(name).shunned()
                && !topology.map().retiring().contains(name)
                && !survey.refused().getOrDefault(group.id(), Set.of()).contains(name);
    }

    /** Nobody asked for this move, so it leaves the group in no fewer regions, sites or machines. */
    private boolean spreads(Server newcomer, Server old, List<String> others) {
        List<Function<Server, Object>> places = List.of(Server::region, Placement::placeOf, Server::machine);
        return (topology.map().quorums().near().isEmpty() || newcomer.region().equals(old.region()))
                && places.stream()
                        .allMatch(place -> place.apply(newcomer).equals(place.apply(old))
                                || others.stream()
                                        .map(this::server)
                                        .map(place)
                                        .noneMatch(place.apply(newcomer)::equals));
    }

    private Server server(String name) {
        return Objects.requireNonNull(topology.server(name));
    }

    String region(String server) {
        return server(server).region();
    }
}
