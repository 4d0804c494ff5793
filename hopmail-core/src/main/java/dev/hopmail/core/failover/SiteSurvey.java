package dev.hopmail.core.failover;

import dev.hopmail.core.call.SiteAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.log.SiteRule;
import dev.hopmail.core.log.SiteStanding;
import dev.hopmail.core.node.Failover;
import dev.hopmail.core.node.FailoverHistory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the servers that have answered say, and what follows from it for each group. */
final class SiteSurvey {
    private final Sites sites;
    private final SortedMap<String, SiteAnswer.Report> reports;
    private final Map<Integer, SortedMap<String, SiteAnswer.Member>> byGroup = new TreeMap<>();

    SiteSurvey(Sites sites, SortedMap<String, SiteAnswer.Report> reports) {
        this.sites = sites;
        this.reports = reports;
        reports.forEach((server, report) ->
                report.members().forEach(member -> membersOf(member.group()).put(server, member)));
    }

    private SortedMap<String, SiteAnswer.Member> membersOf(int group) {
        return byGroup.computeIfAbsent(group, _ -> new TreeMap<>());
    }

    List<String> answered() {
        return List.copyOf(reports.keySet());
    }

    /** The server with the newest map, if that is newer than this version. */
    Optional<String> aheadOf(long version) {
        return reports.entrySet().stream()
                .filter(each -> each.getValue().mapVersion() > version)
                .max(Map.Entry.comparingByValue((one, other) -> Long.compare(one.mapVersion(), other.mapVersion())))
                .map(Map.Entry::getKey);
    }

    FailoverHistory history() {
        FailoverHistory merged = FailoverHistory.NONE;
        for (SiteAnswer.Report report : reports.values()) {
            for (Failover failover : report.history().failovers()) {
                merged = merged.with(failover);
            }
        }
        return merged;
    }

    Stream<Failover> rumours() {
        return reports.values().stream().flatMap(report -> report.rumours().stream());
    }

    /** The servers that members have lately heard from the other site. */
    List<String> heard() {
        return reports.values().stream()
                .flatMap(report -> report.members().stream())
                .map(SiteAnswer.Member::heard)
                .filter(server -> !server.isEmpty())
                .distinct()
                .sorted()
                .toList();
    }

    /** The member that would win an election. */
    Optional<Map.Entry<String, SiteAnswer.Member>> furthest(int group) {
        return membersOf(group).entrySet().stream()
                .reduce((one, other) ->
                        other.getValue().log().end().after(one.getValue().log().end()) ? other : one);
    }

    /** Why that failover could lose something that the group has acknowledged, or nothing. */
    Optional<String> obstacle(ClusterMap.Group group, Failover failover) {
        SiteRule rule = new SiteRule(sites.byServer(), failover, 0);
        SiteStanding log =
                furthest(group.id()).map(best -> best.getValue().log()).orElse(null);
        // A newcomer that has no log yet knows no voters.
        List<String> electors = log == null || log.voters().isEmpty()
                ? group.members()
                : Stream.concat(log.voters().stream(), log.former().stream()).toList();
        List<String> survivors = rule.survivors(electors);
        Map<String, SiteAnswer.Member> members = membersOf(group.id());
        for (String survivor : survivors) {
            if (!members.containsKey(survivor)) {
                return Optional.of(survivor + " does not answer, and may have the only copy here of acknowledged mail."
                        + " Start it");
            }
        }
        if (survivors.size() == electors.size()) {
            return Optional.empty();
        }
        Optional<String> doubt = members.entrySet().stream()
                .filter(member -> survivors.contains(member.getKey()))
                .flatMap(member -> doubt(member.getKey(), member.getValue().log()).stream())
                .findFirst();
        if (doubt.isEmpty() && (log == null || !rule.permits(log.voters(), log.former(), log.rejoined()))) {
            return Optional.of(failover.site() + " does not have two members that had caught up, so it may lack"
                    + " acknowledged mail. Bring " + sites.otherThan(failover.site()) + " back");
        }
        return doubt;
    }

    private static Optional<String> doubt(String server, SiteStanding log) {
        if (!log.flaw().isEmpty()) {
            return Optional.of(server + " may lack acknowledged mail, since " + log.flaw()
                    + ". To lose that mail and go on, run: hopmail trust-disk " + server + " --yes --accept-loss");
        }
        return log.verified()
                ? Optional.empty()
                : Optional.of(
                        server + " has restarted, and cannot rule out an old disk. If you are sure that its disk is"
                                + " current, run: hopmail trust-disk " + server + " --yes");
    }

    /** The log of the member that serves the group, once its voters have stopped changing. */
    Optional<SiteStanding> settled(int group) {
        return membersOf(group).values().stream()
                .filter(member -> member.serving()
                        && member.log().settled()
                        && member.log().former().isEmpty())
                .map(SiteAnswer.Member::log)
                .findAny();
    }
}
