package dev.hopmail.core.failover;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.call.SiteAnswer;
import dev.hopmail.core.call.SiteRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.EarlyAudit;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.SiteFence;
import dev.hopmail.core.log.SiteStanding;
import dev.hopmail.core.node.Failover;
import dev.hopmail.core.node.FailoverHistory;
import dev.hopmail.core.node.Failovers;
import dev.hopmail.core.node.Link;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Carries out {@code hopmail failover} and {@code hopmail rejoin}. Each only looks until it gives one order, which the first
 * server to take it spreads, and which the groups then carry out by themselves. So either may be killed at any point, and run
 * again. The groups check again all that is checked here. Methods block, and fail with a {@link HopmailException}.
 */
public final class SiteSwitch {
    private static final long POLL_NANOS = 200_000_000;
    /** It leaves time for a dead site's last frames to arrive, and then to grow old. */
    private static final long QUIET_NANOS = SiteFence.SILENCE_NANOS + 1_000_000_000;

    private static final int MOST_OBSTACLES = 3;

    private final ClientNode client;
    private final Waiter waiter;
    private final Consumer<String> progress;
    private Topology topology;

    public SiteSwitch(ClientNode client, Waiter waiter, Consumer<String> progress) {
        this.client = client;
        this.waiter = waiter;
        this.progress = progress;
        topology = await(client.topology());
        if (!sites().exist()) {
            throw new HopmailException(
                    Problem.INVALID,
                    "this cluster does not have the layout " + Sites.LAYOUT + "; see docs/operating/two-sites.md");
        }
    }

    public Sites sites() {
        return topology.sites();
    }

    /**
     * Has that site go on alone, and returns once it serves every group.
     *
     * @param withoutHosts the operator's word in place of the hosts' pledges
     */
    public void failOver(String site, boolean withoutHosts, long patienceNanos) {
        if (!sites().names().contains(site)) {
            throw new HopmailException(
                    Problem.INVALID,
                    "no site is named " + site + "; the sites are " + String.join(" and ", sites().names()));
        }
        String other = sites().otherThan(site);
        progress.accept("Asking the servers at both sites");
        long began = waiter.nanos();
        SiteSurvey survey = surveyBoth(site);
        Failover latest = survey.history().latest();
        if (latest != null && !latest.rejoined() && latest.site().equals(other)) {
            throw refusal(site + " has been fenced since a failover to " + other + ", and lacks what was acknowledged"
                    + " after that. Bring " + other + " back, and run: hopmail rejoin");
        }
        Failover failover = latest;
        if (failover == null || failover.rejoined()) {
            requireOff(other, sites().at(other, survey.answered()));
            // This machine's line may be the one that is cut, so the survivors must hear nothing either.
            waiter.await(() -> false, began + QUIET_NANOS - waiter.nanos());
            survey = survey(serversAt(site), List.of());
            requireOff(other, survey.heard());
            failover = check(survey, site, latest);
            if (!withoutHosts) {
                winHosts(failover, sites().at(site, survey.answered()));
            }
        }
        progress.accept("Failing over to " + site);
        List<String> survivors = sites().at(site, survey.answered());
        String detail = other + " is fenced" + (withoutHosts ? ", without the hosts' pledges" : "");
        EarlyAudit audit = lodge("fail over", site, detail, failover, survivors);
        order(failover, survivors);
        awaitGroups(
                survivors,
                topology.map().usedGroups(),
                log -> sites().at(other, log.voters()).isEmpty(),
                "serve at " + site,
                patienceNanos);
        write(audit);
    }

    /** A command that is run again has the same entry. */
    private EarlyAudit lodge(String action, String subject, String detail, Failover failover, List<String> servers) {
        EarlyAudit audit =
                new EarlyAudit(client, action, subject, detail, Objects.hash(failover.era(), failover.number()));
        await(audit.lodge(servers.stream()
                .map(server -> Objects.requireNonNull(topology.server(server)))
                .toList()));
        return audit;
    }

    /** The change has been made whether or not the roster takes this. */
    private void write(EarlyAudit audit) {
        try {
            await(audit.write());
        } catch (HopmailException e) {
            progress.accept("The audit trail " + (audit.isLodged() ? "has yet to get" : "lacks") + " this, since "
                    + e.getMessage());
        }
    }

    private void winHosts(Failover failover, List<String> survivors) {
        progress.accept("Asking the hosts");
        HostVote vote = new HostVote(
                waiter,
                topology.map().hosts().stream().map(ClusterMap.Host::name).collect(Collectors.toSet()),
                request ->
                        survivors.stream().map(server -> call(server, request)).toList());
        if (!vote.win(failover, sites().otherThan(failover.site()))) {
            progress.accept("The hosts cannot be asked until the upgrade is finalised, so this rests on your word");
        }
    }

    private static void requireOff(String other, List<String> running) {
        if (!running.isEmpty()) {
            throw refusal(
                    other + " is not off, since " + Names.summary(running) + (running.size() == 1 ? " is" : " are")
                            + " still heard. Nothing has changed. If some groups stall, start the other servers there, or switch"
                            + " all of them off");
        }
    }

    /** Gives the failover to order, unless it could lose anything. */
    private Failover check(SiteSurvey survey, String site, @Nullable Failover latest) {
        long number = latest == null ? 1 : latest.number() + 1;
        long elsewhere = latest == null ? 0 : latest.site().equals(site) ? latest.lastElsewhere() : latest.number();
        long era = topology.map().era();
        Failover draft = new Failover(era, number, site, elsewhere, "", "", false);
        Map<String, List<String>> obstacles = new LinkedHashMap<>();
        for (ClusterMap.Group group : topology.map().usedGroups()) {
            survey.obstacle(group, draft)
                    .ifPresent(why -> obstacles
                            .computeIfAbsent(why, _ -> new ArrayList<>())
                            .add(group.label()));
        }
        if (!obstacles.isEmpty()) {
            throw refusal("a failover to " + site + " could lose mail, so nothing has changed. In "
                    + obstacles.entrySet().stream()
                            .limit(MOST_OBSTACLES)
                            .map(each -> Names.summary(each.getValue()) + ": " + each.getKey())
                            .collect(Collectors.joining("; in ")));
        }
        String other = sites().otherThan(site);
        String prover = survey.furthest(ClusterMap.ROSTER).orElseThrow().getKey();
        SiteAnswer.Proofs proofs = (SiteAnswer.Proofs) await(call(prover, new SiteRequest.Prove(number, site, other)));
        Failover failover = new Failover(era, number, site, elsewhere, proofs.proof(), proofs.rivalDigest(), false);
        if (survey.rumours().anyMatch(failover::isRivalledBy)) {
            throw refusal("a host or a client has seen " + other + " fail over already, so " + site
                    + " lacks what was acknowledged after that. Nothing has changed. Bring " + other
                    + " back, and run: hopmail rejoin");
        }
        return failover;
    }

    /** Lets the fenced site back in, and returns once every group has both sites again. False if it has never been fenced. */
    public boolean rejoin(long patienceNanos) {
        progress.accept("Asking the servers at both sites");
        SiteSurvey survey = surveyBoth("");
        Failover latest = survey.history().latest();
        if (latest == null) {
            return false;
        }
        String other = sites().otherThan(latest.site());
        for (String site : List.of(latest.site(), other)) {
            if (sites().at(site, survey.answered()).isEmpty()) {
                throw refusal("no server at " + site + " answers, so nothing has changed. Start them first");
            }
        }
        progress.accept("Letting " + other + " back in");
        List<String> answered = survey.answered();
        EarlyAudit audit =
                lodge("rejoin", String.join(" and ", sites().names()), other + " is let back in", latest, answered);
        order(latest.asRejoined(), answered);
        Map<Boolean, List<ClusterMap.Group>> complete = topology.map().usedGroups().stream()
                .collect(Collectors.partitioningBy(group -> answered.containsAll(group.members())));
        awaitGroups(
                answered,
                complete.getOrDefault(true, List.of()),
                log -> log.rejoined() >= latest.number() && log.voters().size() == Sites.GROUP_SIZE,
                "have both sites",
                patienceNanos);
        write(audit);
        List<String> silent = complete.getOrDefault(false, List.of()).stream()
                .flatMap(group -> group.members().stream())
                .filter(server -> !answered.contains(server))
                .distinct()
                .toList();
        if (!silent.isEmpty()) {
            throw refusal(other + " has been let back in, but the groups of " + Names.summary(silent)
                    + " may have only one site until you start or replace those servers. Then run this again");
        }
        return true;
    }

    /** Waits in full only for that site, or for neither. Goes by the newest map that any server has. */
    private SiteSurvey surveyBoth(String site) {
        while (true) {
            List<String> awaited = site.isEmpty() ? List.of() : serversAt(site);
            SiteSurvey survey = survey(awaited, serversAt(""));
            long version = topology.map().version();
            String ahead = survey.aheadOf(version).orElse(null);
            if (ahead == null
                    || !(await(call(ahead, new ServerRequest.GetMap(version)))
                            instanceof ServerAnswer.CurrentMap newer)) {
                return survey;
            }
            topology = new Topology(newer.map());
        }
    }

    private List<String> serversAt(String site) {
        return sites().at(
                        site,
                        topology.map().servers().stream()
                                .map(ClusterMap.Server::name)
                                .toList());
    }

    /**
     * Refuses a cluster whose sites have both failed over.
     *
     * @param awaited servers that are given the client's whole timeout
     * @param doubted servers that count as silent once no answer has come from anyone for a few seconds
     */
    private SiteSurvey survey(List<String> awaited, List<String> doubted) {
        SortedMap<String, CompletableFuture<Answer>> calls = new TreeMap<>();
        for (List<String> servers : List.of(awaited, doubted)) {
            servers.forEach(server -> calls.computeIfAbsent(server, _ -> call(server, new SiteRequest.Survey())));
        }
        Set<String> needed = topology.map().groups().stream()
                .flatMap(group -> group.members().stream())
                .filter(awaited::contains)
                .collect(Collectors.toSet());
        waiter.await(
                () -> needed.stream()
                        .allMatch(server ->
                                Objects.requireNonNull(calls.get(server)).isDone()),
                Long.MAX_VALUE / 2);
        for (long before = -1; before < ended(calls) && ended(calls) < calls.size(); ) {
            long soFar = ended(calls);
            waiter.await(() -> ended(calls) > soFar, QUIET_NANOS);
            before = soFar;
        }
        SortedMap<String, SiteAnswer.Report> reports = new TreeMap<>();
        List<HopmailException> early = new ArrayList<>();
        calls.forEach((server, call) -> {
            try {
                if (answers(call)) {
                    reports.put(server, (SiteAnswer.Report) call.join());
                }
            } catch (HopmailException e) {
                if (e.problem() != Problem.CONFLICT) {
                    throw e;
                }
                // It has just started on an empty disk, and has not heard of the cluster's level.
                early.add(e);
                reports.put(server, new SiteAnswer.Report(0, FailoverHistory.NONE, List.of(), List.of()));
            }
        });
        if (!early.isEmpty() && early.size() == reports.size()) {
            throw early.getFirst();
        }
        SiteSurvey survey = new SiteSurvey(sites(), reports);
        if (survey.history().split()) {
            throw refusal(Failovers.SPLIT);
        }
        return survey;
    }

    private static long ended(Map<String, CompletableFuture<Answer>> calls) {
        return calls.values().stream().filter(CompletableFuture::isDone).count();
    }

    /** False if it is silent. A refusal is thrown. */
    private boolean answers(CompletableFuture<Answer> call) {
        try {
            return call.isDone() && await(call) != null;
        } catch (HopmailException e) {
            if (e.problem() != Problem.TIMEOUT) {
                throw e;
            }
            return false;
        }
    }

    private void order(Failover failover, List<String> servers) {
        List<CompletableFuture<Answer>> calls = servers.stream()
                .map(server -> call(server, new SiteRequest.Order(failover)))
                .toList();
        Predicate<CompletableFuture<Answer>> taken = call -> call.isDone() && !call.isCompletedExceptionally();
        waiter.await(
                () -> calls.stream().anyMatch(taken) || calls.stream().allMatch(CompletableFuture::isDone),
                Long.MAX_VALUE / 2);
        if (calls.stream().noneMatch(taken)) {
            calls.forEach(this::answers);
            throw new HopmailException(
                    Problem.TIMEOUT, "no server has confirmed the order, though one may have taken it. Run this again");
        }
    }

    private void awaitGroups(
            List<String> servers,
            List<ClusterMap.Group> groups,
            Predicate<SiteStanding> reached,
            String goal,
            long patienceNanos) {
        long began = waiter.nanos();
        List<ClusterMap.Group> left = new ArrayList<>(groups);
        while (true) {
            SiteSurvey survey = survey(List.of(), servers);
            left.removeIf(group -> survey.settled(group.id()).filter(reached).isPresent());
            if (left.isEmpty()) {
                return;
            } else if (waiter.nanos() - began > patienceNanos) {
                throw new HopmailException(
                        Problem.TIMEOUT,
                        "the order stands, but these groups do not " + goal + " yet: "
                                + Names.summary(left.stream()
                                        .map(ClusterMap.Group::label)
                                        .toList())
                                + ". \"hopmail status\" says what they wait for. Run this again to wait longer");
            }
            progress.accept((groups.size() - left.size()) + " of " + groups.size() + " groups " + goal);
            waiter.await(() -> false, POLL_NANOS);
        }
    }

    private CompletableFuture<Answer> call(String server, Request request) {
        return client.callServer(Objects.requireNonNull(topology.server(server)), Link.SUPERVISOR, request);
    }

    private <T> T await(CompletableFuture<T> answer) {
        waiter.await(answer::isDone, Long.MAX_VALUE / 2);
        try {
            return answer.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private static HopmailException refusal(String why) {
        return new HopmailException(Problem.CONFLICT, why);
    }
}
