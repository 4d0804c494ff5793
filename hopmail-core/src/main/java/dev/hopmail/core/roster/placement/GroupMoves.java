package dev.hopmail.core.roster.placement;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Placement;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.placement.PlacementPlanner.Step;
import dev.hopmail.core.roster.protocol.DistrictFrame;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The planner's remedies for one group. Its first member leads it, and its second is the heir, which takes over if that fails. */
final class GroupMoves {
    static final String WEAK_MEMBER = Balance.WEAK_MOVE;
    static final String MEMBER = "move member";
    static final String LEADER = "move leader";
    /** A lead that has been away this long is not expected back. */
    private static final long LASTING_NANOS = TimeUnit.MINUTES.toNanos(12);

    private final Survey survey;
    private final Topology topology;
    private final Standings standings;
    /** By region and server, the load that the server is to take if the region is lost. */
    private final Map<List<String>, Integer> inherited = new HashMap<>();

    GroupMoves(Survey survey, Standings standings) {
        this.survey = survey;
        this.topology = survey.topology();
        this.standings = standings;
    }

    /**
     * Takes a depot off a starved machine at once. Such a leader would need many seconds to copy it. So if no member has room, it stops
     * over at one that leads another depot, which makes the copy. See journal/stopovers.md.
     */
    Optional<Step> evacuate(Group group) {
        String first = group.members().getFirst();
        boolean copying = group.joining().contains(first) && group.leaving().contains(standings.leader(group));
        String starved = copying ? standings.leader(group) : first;
        if (topology.district(group.id()).isEmpty() || !standings.starved(starved, behind(group))) {
            return Optional.empty();
        }
        String why = starved + " has " + standings.stolen(starved) + "% of its time withheld";
        Predicate<String> near = server -> region(server).equals(region(starved)) || !standings.remote(server);
        Optional<String> shelter = group.members().stream()
                .skip(1)
                .filter(member -> !group.joining().contains(member) && standings.canShelter(member, group))
                .filter(near)
                .min(Comparator.<String, Boolean>comparing(member -> !member.equals(standings.leader(group)))
                        .thenComparingInt(member -> standings.loadBeside(member, group) / Standings.NO_DEPOT)
                        .thenComparingLong(standings::stolen));
        if (copying) {
            return shelter.map(member -> stopover(group, starved, member, why));
        }
        Optional<Step> copy =
                shelter.filter(member -> standings.hasRoom(member, group, 0)).isPresent()
                        ? Optional.empty()
                        : replace(group, first, 0, near.and(server -> standings.canTakeIn(server, group)), MEMBER, why);
        if (copy.isEmpty()) {
            return shelter.map(member -> displace(group, member, group.members().size() - 1, why));
        }
        return shelter.map(member -> stopover(copy.get().next(), starved, member, why))
                .or(() -> copy);
    }

    /** The group's first member, which is still being copied, is owed the lead. The shelter has it meanwhile. */
    private static Step stopover(Group group, String from, String shelter, String why) {
        String newcomer = group.members().getFirst();
        return new Step(
                placing(group, shelter, 0), MEMBER, from, shelter, why + "; " + newcomer + " is to follow", newcomer);
    }

    /** Gives a depot that shares its server to the member that is owed it, as soon as that can lead. */
    Optional<Step> endStopover(Group group) {
        String first = group.members().getFirst();
        String owed = survey.balance().usualLeader(group);
        return standings.large
                        && !group.moving()
                        && !owed.equals(first)
                        && group.members().contains(owed)
                        && !topology.district(group.id()).isEmpty()
                        && !standings.hasRoom(first, group, 0)
                        && standings.canTakeIn(owed, group)
                ? Optional.of(displace(group, owed, group.members().size() - 1, crowding(first, group)))
                : Optional.empty();
    }

    /** Takes a depot off a processor that cannot carry it. Its hosts would move instead, were every processor as busy with it. */
    Optional<Step> unburden(Group group) {
        String first = group.members().getFirst();
        if (!standings.large
                || !survey.knows(group.id())
                || !standings.measured(first)
                || !first.equals(standings.leader(group))) {
            return Optional.empty();
        }
        Survey.Depot depot = survey.depot(group.id());
        boolean judgedByTurns = depot.hot()
                && !standings.newlyLed(group.id())
                && !survey.rescuing()
                && !standings.shelters(first)
                && depot.overloadAge() > LASTING_NANOS;
        double cost = Math.max(standings.cost(first), judgedByTurns ? standings.costOfTurns(depot) : 0);
        // A cold leader does not say how busy it is.
        boolean strained = depot.hot() || (depot.behind() && depot.busy() >= DistrictFrame.Work.CALM);
        return !strained || cost < Standings.SLOWER
                ? Optional.empty()
                : passLead(
                                group,
                                server -> Standings.SLOWER * standings.cost(server) <= cost,
                                // Waiting for an idle server's quickest seconds would move its hosts instead.
                                server -> standings.canTakeIn(server, group),
                                standings.slowness(first, cost))
                        .map(step -> standings.robbed(first) ? step : step.forOverload());
    }

    /** Takes the lead off a slow server, or a depot off a feeble one. */
    Optional<Step> relieve(Group group) {
        String first = group.members().getFirst();
        if (standings.slow(first)) {
            return passLead(
                    group,
                    server -> worthTheDistance(group, server),
                    server -> standings.worthACopy(first) && standings.canLead(server, group),
                    standings.figures(first));
        }
        return standings.feeble(first) && !topology.district(group.id()).isEmpty()
                ? passLead(
                        group,
                        server -> region(server).equals(region(first)) || !standings.remote(server),
                        server -> standings.canLead(server, group),
                        first + " has too slow a processor")
                : Optional.empty();
    }

    /** Takes a depot off a server that leads another: one that has strayed there, or else one that suffers for it. */
    Optional<Step> separate(Group group) {
        String first = group.members().getFirst();
        String leader = standings.leader(group);
        if (!standings.large
                || group.moving()
                || !survey.knows(group.id())
                || topology.district(group.id()).isEmpty()
                || standings.shelters(leader)
                || standings.hasRoom(leader, group, -Standings.SLACK)) {
            return Optional.empty();
        }
        // A first member that is fit has its lead back by itself, unless it is resting.
        boolean due = leader.equals(first)
                ? survey.depot(group.id()).hot() || behind(group)
                : !standings.canLead(first, group) || !standings.newlyLed(group.id());
        return due
                ? passLead(
                        group,
                        _ -> true,
                        server -> standings.measured(first)
                                && !standings.server(first).cold()
                                && standings.canLead(server, group),
                        crowding(leader, group))
                : Optional.empty();
    }

    private String crowding(String server, Group group) {
        return server + " leads " + standings.loadBeside(server, group) + "% of a depot's load besides";
    }

    /** To a member with room. Or else to a new member, on an idle server that is worth a {@code copy}. */
    private Optional<Step> passLead(Group group, Predicate<String> better, Predicate<String> copy, String why) {
        String first = group.members().getFirst();
        return group.members().stream()
                .skip(1)
                .filter(member ->
                        standings.canRelieve(member, group) && !group.joining().contains(member))
                .filter(better)
                .min(Comparator.<String, Boolean>comparing(member -> !member.equals(standings.leader(group)))
                        .thenComparing(standings::resting)
                        .thenComparing(member -> !region(member).equals(region(first)))
                        .thenComparingInt(member -> standings.loadBeside(member, group)))
                .map(member -> displace(group, member, group.members().size() - 1, why))
                .or(() -> replace(group, first, 0, copy.and(better), MEMBER, why));
    }

    /** Makes that member the first, and moves the old first to that place. */
    private Step displace(Group group, String member, int place, String why) {
        String first = group.members().getFirst();
        String owed = survey.balance().usualLeader(group);
        Group next = placing(placing(group, member, 0), first, place);
        return new Step(next, LEADER, first, member, why, member.equals(owed) ? "" : owed);
    }

    /** Keeps a depot with the heir that took it over, while its own server is cold and its hosts may be catching up. */
    Optional<Step> keep(Group group) {
        String first = group.members().getFirst();
        String leader = standings.leader(group);
        return standings.large
                        && !topology.district(group.id()).isEmpty()
                        && !group.moving()
                        && topology.map().quorums().near().isEmpty()
                        && standings.restarted(first)
                        && !leader.equals(first)
                        && group.members().contains(leader)
                        && standings.bears(leader, group)
                ? Optional.of(displace(group, leader, 1, first + " has just started"))
                : Optional.empty();
    }

    /**
     * Whether a depot gains more by that leader than the way to its hosts would cost. A message meets its leader's delay about twice
     * as often as it travels that way.
     */
    private boolean worthTheDistance(Group group, String heir) {
        String first = group.members().getFirst();
        boolean leavesItsHosts = topology.district(group.id()).stream()
                .limit(1)
                .anyMatch(host ->
                        host.region().equals(region(first)) && !host.region().equals(region(heir)));
        long gain = standings.server(first).highNanos() - standings.server(heir).highNanos();
        return !leavesItsHosts || 2 * gain > standings.server(heir).abroadNanos();
    }

    /** Replaces a member that stays behind, or a slow one without which the group cannot commit. */
    Optional<Step> strengthen(Group group) {
        List<String> slow =
                group.members().stream().filter(standings::worthACopy).toList();
        for (String member : group.members()) {
            int place = group.members().indexOf(member);
            if (standings.weak(member)) {
                return replace(
                        group,
                        member,
                        place,
                        server -> place > 0 || mayTakeOver(server, group),
                        WEAK_MEMBER,
                        standings.server(member).weakness());
            } else if (place > 0
                    && slow.contains(member)
                    && slow.size() > Quorums.minority(group.members().size())) {
                return replace(group, member, place, standings::sound, MEMBER, standings.figures(member));
            }
        }
        return Optional.empty();
    }

    /** A server that is given a second depot may seem weak in turn, so a region gives up only a fifth of its servers that way. */
    private boolean mayTakeOver(String server, Group group) {
        String weak = group.members().getFirst();
        List<String> neighbours = survey.servers().keySet().stream()
                .filter(name -> !name.equals(weak) && region(name).equals(region(weak)))
                .toList();
        long lost = neighbours.stream()
                .filter(name -> standings.server(name).shunned())
                .count();
        return group.kind() != Kind.DEPOT
                || standings.server(weak).behindIn().contains(group.id())
                || (!standings.feeble(server)
                        && (standings.loadBeside(server, group) < Standings.NO_DEPOT || 5 * lost <= neighbours.size()));
    }

    /** Gives a lead back to the server that was relieved of it. Or moves a depot that is crowded, or led from afar, to an idle one. */
    Optional<Step> restore(Group group) {
        String first = group.members().getFirst();
        String former = survey.balance().usualLeader(group);
        boolean displaced = !former.equals(first) && group.members().contains(former);
        if (standings.large && (survey.steadyNanos() < HostMoves.SETTLED_NANOS || behind(group))) {
            // Servers that have just come or gone may still change what the others lead.
            return Optional.empty();
        } else if (displaced && !group.moving() && standings.canLead(former, group) && returnPays(group, former)) {
            return Optional.of(
                    new Step(placing(group, former, 0), LEADER, first, former, standings.figures(former), ""));
        } else if (!standings.large || group.kind() != Kind.DEPOT) {
            return Optional.empty();
        }
        String old = displaced ? former : first;
        Predicate<String> near = server -> region(server).equals(region(old)) && standings.canLead(server, group);
        if (!region(old).equals(region(first)) && standings.up(first) && standings.remote(first) && !onLoan(group)) {
            return replace(group, old, 0, near, MEMBER, "it is led from outside " + region(old));
        }
        return displaced
                        || !standings.sound(first)
                        || standings.shelters(first)
                        || standings.hasRoom(first, group, -Standings.SLACK)
                ? Optional.empty()
                : replace(group, first, 0, near, MEMBER, crowding(first, group));
    }

    /** A handover under load holds mail up, so a large cluster leaves a lead for a while where it does no harm. */
    private boolean returnPays(Group group, String former) {
        String first = group.members().getFirst();
        return !standings.large
                || !standings.bears(first, group)
                || standings.remote(first)
                || standings.server(former).relievedAge() > LASTING_NANOS * 5 / 6;
    }

    /** Whether that group's lead is soon to go back to the server that was relieved of it. */
    private boolean onLoan(Group group) {
        String owed = survey.balance().usualLeader(group);
        return !owed.equals(group.members().getFirst())
                && group.members().contains(owed)
                && !standings.unfit(owed)
                && !standings.middling(owed)
                && (!standings.up(owed) || standings.server(owed).relievedAge() < LASTING_NANOS);
    }

    private boolean behind(Group group) {
        return survey.depots().containsKey(group.id())
                && survey.depot(group.id()).behind();
    }

    /** The remedy that keeps an heir with room for each depot, even if all depots of its region fail together. */
    Function<Group, Optional<Step>> heirs() {
        Set<Group> lacking = new HashSet<>();
        // What a loan upsets comes right again when it ends.
        Set<String> inLoans = topology.map().groups().stream()
                .filter(this::onLoan)
                .flatMap(group ->
                        Stream.of(group.members().getFirst(), survey.balance().usualLeader(group)))
                .collect(Collectors.toSet());
        for (Group group : topology.map().groups()) {
            if (standings.large
                    && !topology.district(group.id()).isEmpty()
                    && group.members().stream().allMatch(standings::measured)) {
                String heir = group.members().get(1);
                if (onLoan(group)
                        || (!standings.unfit(heir)
                                && (inLoans.contains(heir) || couldInherit(heir, group, -Standings.SLACK)))) {
                    inherit(heir, group);
                } else {
                    lacking.add(group);
                }
            }
        }
        return group -> lacking.contains(group) && !group.moving() ? provideHeir(group, inLoans) : Optional.empty();
    }

    private Optional<Step> provideHeir(Group group, Set<String> inLoans) {
        String heir = group.members().get(1);
        String why = heir + (standings.unfit(heir) ? " is too slow" : " has no room") + " to take over";
        Predicate<String> fit = server -> !inLoans.contains(server)
                && standings.sound(server)
                && standings.carries(server, group)
                && couldInherit(server, group, 0);
        Optional<Step> step = group.members().stream()
                .skip(1)
                .filter(fit)
                .findFirst()
                .map(member -> new Step(placing(group, member, 1), "choose heir", heir, member, why, null))
                .or(() -> survey.steadyNanos() < HostMoves.SETTLED_NANOS
                        ? Optional.empty()
                        : replace(group, heir, 1, fit, MEMBER, why));
        step.ifPresent(chosen -> inherit(chosen.to(), group));
        return step;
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
        String region = onLoan(group) ? region(survey.balance().usualLeader(group)) : topology.regionOf(group.id());
        inherited.merge(List.of(region, server), standings.load(group), Integer::sum);
    }

    private static Group placing(Group group, String member, int place) {
        List<String> members = new ArrayList<>(group.members());
        members.remove(member);
        members.add(place, member);
        return group.movingTo(List.copyOf(members));
    }

    /** Nothing happens unless the group's other members are well, since only then can it spare a vote during the move.
     * A depot that is behind is spared a copy, unless its leader is what it must get away from. */
    private Optional<Step> replace(
            Group group, String old, int place, Predicate<String> wanted, String action, String why) {
        List<String> others =
                group.members().stream().filter(member -> !member.equals(old)).toList();
        boolean weak = action.equals(WEAK_MEMBER);
        if (!others.stream()
                        .allMatch(other ->
                                standings.up(other) && !standings.server(other).lagging())
                || (group.moving() && !(weak && group.joining().equals(List.of(old))))
                || (!weak && behind(group) && !(standings.large && place == 0))) {
            return Optional.empty();
        }
        // The newcomer is owed the lead that the old member was.
        boolean displaced = old.equals(survey.balance().displaced.get(group.id()));
        return survey.servers().keySet().stream()
                // Spares are kept for failures, and homes that have servers of their own keep them.
                .filter(name ->
                        weak || (!topology.isSpare(name) && topology.isForDepots(name) == topology.isForDepots(old)))
                .filter(name -> mayJoin(name, group) && wanted.test(name) && spreads(server(name), server(old), others))
                .min(Comparator.<String, Boolean>comparing(name -> !region(name).equals(region(old)))
                        .thenComparing(name ->
                                (place == 0 || displaced) && standings.loadBeside(name, group) >= Standings.NO_DEPOT)
                        .thenComparingLong(name -> place == 0 ? Math.round(5 * standings.cost(name)) : 0)
                        // Otherwise slow spells would gather the depots on ever fewer servers.
                        .thenComparingInt(name -> group.kind() == Kind.DEPOT
                                ? topology.depotsOn(name).size() + standings.joined(name)
                                : 0)
                        .thenComparingInt(name -> topology.groupsOn(name) + standings.joined(name))
                        .thenComparingLong(name -> standings.server(name).lastingNanos()))
                .map(name -> new Step(
                        placing(group.movingTo(with(others, name)), name, place),
                        action,
                        old,
                        name,
                        why,
                        place == 0 ? "" : null));
    }

    private static List<String> with(List<String> members, String added) {
        return Stream.concat(members.stream(), Stream.of(added)).toList();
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

    private String region(String server) {
        return server(server).region();
    }
}
