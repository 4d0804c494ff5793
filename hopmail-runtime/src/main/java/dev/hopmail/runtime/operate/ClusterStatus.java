package dev.hopmail.runtime.operate;

import dev.hopmail.core.call.BacklogStatus;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.call.ServerAnswer.Standing;
import dev.hopmail.core.cluster.Admissions;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Exposure;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.depot.leader.query.Rejections;
import dev.hopmail.core.group.SiteFence;
import dev.hopmail.core.log.LogStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's health, put together from its members' own accounts.
 *
 * @param version of the map
 * @param trial whether it is all on one machine, and so cannot survive losing that
 * @param healthy whether it is {@link #whole}, every server answers, no group is stalled and there is no alert but of rejected mail
 * @param backlogs those that last, with the least time left first, and then the largest
 * @param balancingOff an operator has stopped the roster from moving hosts by itself
 * @param cannotSurvive the failures that would stall a group, even with all its members well
 */
public record ClusterStatus(
        String cluster,
        long version,
        boolean trial,
        boolean healthy,
        long bundle,
        @Nullable Canary canary,
        List<Server> servers,
        List<Group> groups,
        List<Host> hosts,
        List<BacklogStatus> backlogs,
        boolean balancingOff,
        List<DepotStatus.Alert> alerts,
        List<String> cannotSurvive) {
    /** A member counts as caught up only while it is no further than this behind its leader, in log entries. */
    private static final long LAG_ENTRIES = 5_000;

    private static final Comparator<BacklogStatus> MOST_URGENT_FIRST = Comparator.comparing(
                    BacklogStatus::secondsLeft, Long::compareUnsigned)
            .thenComparing(BacklogStatus::bytes, Comparator.reverseOrder());

    /**
     * One server, with how many groups it is a member of, and how many of them it leads.
     *
     * @param standing null until the roster has measured it
     */
    public record Server(
            String name,
            String address,
            String region,
            String machine,
            boolean up,
            boolean retiring,
            int groups,
            int leads,
            @Nullable Standing standing) {
        public boolean slow() {
            return standing != null && !standing.slow().isEmpty();
        }
    }

    /**
     * One replicated log.
     *
     * @param leader empty if it has none
     * @param members each member's state
     * @param waitingFor why it cannot commit, or empty
     * @param passedOver why its first member is too slow to lead it, or empty
     */
    public record Group(
            int id,
            String name,
            String leader,
            Map<String, State> members,
            long agents,
            String waitingFor,
            String passedOver) {
        public boolean healthy() {
            return !leader.isEmpty() && members.values().stream().allMatch(State.OK::equals);
        }

        /** Whether it cannot commit. */
        public boolean stalled() {
            return leader.isEmpty() || !waitingFor.isEmpty();
        }

        /** Whether all that it lacks may be a leader that each member has heard of. */
        public boolean electing() {
            return !healthy()
                    && members.values().stream().allMatch(state -> state == State.OK || state == State.BEHIND);
        }

        /** What is wrong with it, in a line. */
        public String trouble() {
            Stream<String> unwell = members.entrySet().stream()
                    .filter(member -> member.getValue() != State.OK)
                    .map(member ->
                            member.getKey() + " is " + member.getValue().name().toLowerCase(Locale.ROOT));
            return Stream.concat(unwell, Stream.of(waitingFor).filter(why -> !why.isEmpty()))
                    .collect(Collectors.joining("; "));
        }
    }

    /** How a member of a group is. */
    public enum State {
        OK,
        DOWN,
        /** It has restarted, and its group has not yet vouched for its disk. */
        UNVERIFIED,
        /** It lags far behind its leader, or takes no part in its group just now. */
        BEHIND,
        /** It is at the site that a failover has left out. */
        FENCED,
        JOINING,
        LEAVING
    }

    /**
     * One host.
     *
     * @param known false while its depot has no leader, when neither {@code up} nor {@code agents} says anything
     * @param drainKnown its depot knows that it is draining, by a leader that a majority of the members has just confirmed,
     *     and no depot doubts that its commands have ended
     * @param parked agents that wait for it to be back in service, which {@code agents} leaves out
     * @param movingFrom the depot whose district it is leaving, or 0
     */
    public record Host(
            String name,
            String region,
            int depot,
            boolean known,
            boolean up,
            boolean draining,
            boolean drainKnown,
            int agents,
            int parked,
            int movingFrom) {
        /** Whether it is safe to switch off. */
        public boolean drained() {
            return draining && drainKnown && agents == 0;
        }
    }

    /**
     * Sums the accounts up.
     *
     * @param idleServersUp those that answer although they run no member
     */
    public static ClusterStatus of(ClusterMap map, List<MemberStatus> accounts, Set<String> idleServersUp) {
        Map<Integer, List<MemberStatus>> byGroup =
                accounts.stream().collect(Collectors.groupingBy(MemberStatus::group));
        List<Group> groups = new ArrayList<>();
        List<BacklogStatus> backlogs = new ArrayList<>();
        Map<String, Standing> standings = new HashMap<>();
        Map<Seat, DepotStatus.HostStatus> seen = new HashMap<>();
        DrainDoubts doubts = new DrainDoubts();
        Set<Integer> confirmed = new HashSet<>();
        Map<String, DepotStatus.Alert> membersOut = new TreeMap<>();
        List<DepotStatus.Alert> alerts = new ArrayList<>();
        for (ClusterMap.Group group : map.groups()) {
            List<MemberStatus> members = byGroup.getOrDefault(group.id(), List.of());
            MemberStatus leader = members.stream()
                    .filter(MemberStatus::leading)
                    .max(Comparator.comparingLong(member -> member.log().term()))
                    .orElse(null);
            groups.add(group(group, members, leader));
            members.stream()
                    .map(member -> member.log().halt())
                    .filter(halt -> !halt.isEmpty())
                    .findFirst()
                    .ifPresent(
                            halt -> alerts.add(
                                    new DepotStatus.Alert(
                                            "halted",
                                            group.label(),
                                            halt
                                                    + ". It serves nothing until hopmail restore: see \"When a group halts\" in docs/operating/troubleshooting.md")));
            for (MemberStatus member : members) {
                String why = whyOut(member, leader);
                if (!why.isEmpty() && state(member, leader) == State.BEHIND) {
                    membersOut.putIfAbsent(
                            member.server(),
                            new DepotStatus.Alert(
                                    "group-degraded", group.label(), member.server() + " is out: " + why));
                }
            }
            if (leader != null && hasMajority(leader, members)) {
                confirmed.add(group.id());
            }
            if (leader != null && !leader.awaited().isEmpty()) {
                alerts.add(creationsWait(group, leader.awaited()));
            }
            members.stream()
                    // Only its fellows can speak for a member that is stuck or out of reach.
                    .flatMap(member -> member.alerts().stream()
                            .filter(alert -> member.equals(leader) || group.runsOn(alert.subject())))
                    .filter(alert -> !alerts.contains(alert))
                    .forEach(alerts::add);
            if (leader != null && leader.roster() != null) {
                alerts.addAll(leader.roster().alerts());
                leader.roster().standings().forEach(standing -> standings.put(standing.server(), standing));
            }
            DepotStatus depot = leader == null ? null : leader.depot();
            if (group.kind() == ClusterMap.Kind.DEPOT) {
                doubts.add(group, depot);
            }
            if (depot != null) {
                depot.hosts().forEach(host -> seen.put(new Seat(host.name(), group.id()), host));
                alerts.addAll(depot.alerts());
                if (depot.backlog().lasts()) {
                    backlogs.add(depot.backlog());
                }
            }
        }
        alerts.addAll(membersOut.values());
        List<String> held = new Admissions(map.revoked()).heldMembers(map);
        if (!held.isEmpty()) {
            alerts.add(notAdmitted(held));
        }
        backlogs.sort(MOST_URGENT_FIRST);
        List<Host> hosts = map.hosts().stream()
                .map(host -> host(host, seen, confirmed.contains(host.depot()), doubts))
                .toList();
        hosts.stream()
                .filter(host -> host.draining() && host.known())
                .forEach(host -> doubts.about(host.name(), host.up()).ifPresent(alerts::add));
        Set<String> up = new HashSet<>(idleServersUp);
        accounts.forEach(account -> up.add(account.server()));
        SilentSite.shortfall(map).ifPresent(alerts::addFirst);
        if (groups.stream().anyMatch(Group::stalled)) {
            SilentSite.alert(map, up, alerts).ifPresent(alerts::addFirst);
        }
        List<Server> servers = map.servers().stream()
                .map(server -> new Server(
                        server.name(),
                        server.address(),
                        server.region(),
                        server.machine(),
                        up.contains(server.name()),
                        map.retiring().contains(server.name()),
                        (int) groups.stream()
                                .filter(group -> group.members().containsKey(server.name()))
                                .count(),
                        (int) groups.stream()
                                .filter(group -> group.leader().equals(server.name()))
                                .count(),
                        standings.get(server.name())))
                .toList();
        boolean healthy = whole(groups, hosts)
                && groups.stream().noneMatch(Group::stalled)
                && servers.stream().allMatch(Server::up)
                && alerts.stream().allMatch(Rejections::isRejection);
        return new ClusterStatus(
                map.cluster(),
                map.version(),
                map.trial(),
                healthy,
                map.bundle(),
                map.canary(),
                servers,
                groups,
                hosts,
                backlogs,
                accounts.stream()
                        .anyMatch(account ->
                                account.roster() != null && !account.roster().balancing()),
                Rejections.merged(alerts),
                Exposure.of(map));
    }

    private static DepotStatus.Alert notAdmitted(List<String> held) {
        return new DepotStatus.Alert(
                "not-admitted",
                held.getFirst(),
                "a restore could not learn who had been revoked, so it holds " + Names.summary(held)
                        + ". Revoke again whom you had revoked since the backup, and then run: hopmail credentials admit --all");
    }

    private static DepotStatus.Alert creationsWait(ClusterMap.Group home, List<Integer> depots) {
        String silent = depots.stream()
                .map(id -> id == ClusterMap.ROSTER ? "the roster" : "depot " + id)
                .collect(Collectors.joining(", "));
        return new DepotStatus.Alert(
                "creations-wait",
                home.label(),
                "it creates no agents until it has heard from " + silent
                        + ", since its servers have all restarted and must rule out a loss");
    }

    /** Whether every group has a leader and all its members, and every host that is not draining is up. */
    public boolean whole() {
        return whole(groups, hosts);
    }

    private static boolean whole(List<Group> groups, List<Host> hosts) {
        return groups.stream().allMatch(Group::healthy)
                && hosts.stream().allMatch(host -> host.up() || host.draining());
    }

    private record Seat(String host, int depot) {}

    private static Host host(
            ClusterMap.Host host, Map<Seat, DepotStatus.HostStatus> accounts, boolean confirmed, DrainDoubts doubts) {
        DepotStatus.HostStatus seen = accounts.get(new Seat(host.name(), host.depot()));
        List<DepotStatus.HostStatus> both = Stream.of(seen, accounts.get(new Seat(host.name(), host.movingFrom())))
                .filter(Objects::nonNull)
                .toList();
        boolean up = both.stream().anyMatch(DepotStatus.HostStatus::up);
        return new Host(
                host.name(),
                host.region(),
                host.depot(),
                seen != null,
                up,
                host.draining(),
                confirmed
                        && seen != null
                        && seen.draining()
                        && host.move() == null
                        && doubts.about(host.name(), up).isEmpty(),
                both.stream().mapToInt(DepotStatus.HostStatus::agents).sum(),
                both.stream().mapToInt(DepotStatus.HostStatus::parked).sum(),
                host.movingFrom());
    }

    private static Group group(ClusterMap.Group group, List<MemberStatus> accounts, @Nullable MemberStatus leader) {
        Map<String, State> members = new LinkedHashMap<>();
        group.members().forEach(name -> members.put(name, State.DOWN));
        for (MemberStatus account : accounts) {
            members.replace(account.server(), state(account, leader));
        }
        group.leaving().forEach(name -> members.put(name, State.LEAVING));
        if (leader != null) {
            return new Group(
                    group.id(),
                    group.label(),
                    leader.server(),
                    members,
                    leader.agents(),
                    leader.log().waitingFor(),
                    leader.passedOver());
        }
        String disks = accounts.stream()
                .filter(account -> account.log().diskFails())
                .map(account -> account.log().waitingFor())
                .collect(Collectors.joining("; "));
        String why = Stream.concat(
                        Stream.of(disks),
                        accounts.stream()
                                .sorted(Comparator.comparing(account ->
                                        !LogStatus.needsOperator(account.log().waitingFor())))
                                .map(account -> account.log().waitingFor()))
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse(accounts.isEmpty() ? "no member answers" : "electing a leader");
        return new Group(group.id(), group.label(), "", members, 0, why, "");
    }

    private static State state(MemberStatus member, @Nullable MemberStatus leader) {
        if (leader != null && !leader.log().voters().contains(member.server())) {
            boolean oneSite =
                    leader.alerts().stream().anyMatch(alert -> alert.kind().equals(SiteFence.ONE_SITE));
            return oneSite && !leader.log().learners().contains(member.server()) ? State.FENCED : State.JOINING;
        }
        if (!member.log().verified()) {
            return State.UNVERIFIED;
        }
        boolean lags = leader != null && (lags(member, member.log()) || lags(member, leader.log()));
        return lags || !whyOut(member, leader).isEmpty() ? State.BEHIND : State.OK;
    }

    /** A count alone would not do, since a few entries can hold gigabytes. */
    private static boolean lags(MemberStatus member, LogStatus account) {
        return account.behind().contains(member.server())
                || account.appliedIndex() - member.log().appliedIndex() > LAG_ENTRIES;
    }

    /** Why a member that answers could not help its leader to commit, or empty. */
    private static String whyOut(MemberStatus member, @Nullable MemberStatus leader) {
        if (leader == null || member.server().equals(leader.server())) {
            return "";
        } else if (!member.log().waitingFor().isEmpty()) {
            return member.log().waitingFor();
        } else if (!member.log().leader().equals(leader.server())) {
            return "it does not follow " + leader.server();
        }
        return leader.log().unheard().contains(member.server()) ? leader.server() + " does not hear it" : "";
    }

    /** If so, no other member had been elected when they were asked. */
    private static boolean hasMajority(MemberStatus leader, List<MemberStatus> members) {
        List<String> voters = leader.log().voters();
        long inItsTerm = members.stream()
                .filter(member -> voters.contains(member.server())
                        && member.log().term() == leader.log().term())
                .count();
        return 2 * inItsTerm > voters.size() && !leader.log().joint();
    }

    /** The site that has the only copy of new mail since a failover, in some group or in all. */
    public Optional<String> onlySite() {
        return alerts.stream()
                .filter(SilentSite::followsFailover)
                .map(DepotStatus.Alert::subject)
                .findFirst();
    }

    /** The groups that lack a leader or a member. */
    public List<Group> unwell() {
        return groups.stream().filter(group -> !group.healthy()).toList();
    }

    /** How far the draining of those hosts has come. */
    public DrainProgress drainProgress(Collection<String> names) {
        Set<String> wanted = Set.copyOf(names);
        List<Host> drained =
                hosts.stream().filter(host -> wanted.contains(host.name())).toList();
        return new DrainProgress(
                wanted.size(),
                (int) drained.stream().filter(Host::drained).count(),
                drained.stream().mapToLong(Host::agents).sum(),
                drained.stream().mapToLong(Host::parked).sum(),
                (int) drained.stream().filter(host -> !host.known()).count());
    }
}
