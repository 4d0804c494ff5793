package dev.hopmail.runtime.operate;

import dev.hopmail.client.HoldList;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Event;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.EarlyAudit;
import dev.hopmail.core.client.Precondition;
import dev.hopmail.core.client.Revocation;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Reshaper;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.runtime.cluster.MachinesFile;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's actions on a cluster. Each blocks, so never call one on the client's own thread, and each fails with a
 * {@link HopmailException}. All are safe to repeat.
 */
public final class Operator {
    private static final Duration POLL = Duration.ofMillis(200);

    private static final Duration ELECTION = Duration.ofSeconds(5);

    private final ClientNode client;
    private final @Nullable Precondition given;

    public Operator(ClientNode client) {
        this(client, null);
    }

    /** With a precondition, it gives one order to the roster, which may fail with {@link Precondition.Failed}. */
    public Operator(ClientNode client, @Nullable Precondition given) {
        this.client = client;
        this.given = given;
    }

    /**
     * Checks or prepares its order, unless that can only be a repeat or too late: a check could then refuse what the roster has
     * already obeyed. A refusal is recorded as the order's fate, or a copy that was held up could act once its cause had gone.
     */
    public void prepare(Runnable step) {
        if (given == null) {
            step.run();
        } else if (await(client.rosterOrders()) <= given.after()) {
            try {
                step.run();
            } catch (HopmailException | IllegalArgumentException refusal) {
                Problem problem = refusal instanceof HopmailException known ? known.problem() : Problem.INVALID;
                if (problem == Problem.TIMEOUT || problem == Problem.OVERLOADED) {
                    throw refusal;
                }
                ask(new RosterRequest.Decline(problem, String.valueOf(refusal.getMessage())));
            }
        }
    }

    /** The roster's map. It needs the roster to have a majority. */
    public ClusterMap map() {
        return ((ServerAnswer.CurrentMap) ask(new RosterRequest.ReadMap())).map();
    }

    /** Works while the roster or any other group is stalled. */
    public ClusterStatus status() {
        ClusterStatus status = status(await(client.topology()).map());
        return findsNewerMap(status) ? status(await(client.topology()).map()) : status;
    }

    private ClusterStatus status(ClusterMap map) {
        return status(map, client.status(map));
    }

    /**
     * Whether the roster has a newer map than that status was made by, which the client then has too. A roster that is
     * stalled is not asked, and the status shows it.
     */
    public boolean findsNewerMap(ClusterStatus status) {
        if (status.groups().stream().anyMatch(group -> group.id() == ClusterMap.ROSTER && group.stalled())) {
            return false;
        }
        return await(client.confirmedTopology()
                .thenApply(current -> current.map().version() > status.version())
                .exceptionally(_ -> false));
    }

    /** Only the roster can say that a host does not exist. */
    public void requireHost(String name) {
        if (await(client.topology()).host(name) == null && new Topology(map()).host(name) == null) {
            throw new HopmailException(Problem.UNKNOWN_HOST, "no host is named " + name);
        }
    }

    /** By the roster's map. Hosts that have been removed are left out. */
    public DrainProgress drainProgress(List<String> hosts) {
        Topology current = await(client.confirmedTopology());
        return status(current.map())
                .drainProgress(hosts.stream()
                        .filter(host -> !current.removedHost(host))
                        .toList());
    }

    /** As {@link #status}, but it gives an election a few seconds to end, so that a change of leader is not taken for a stall. */
    public ClusterStatus settledStatus() {
        ClusterStatus status = status();
        boolean electing = status.groups().stream().anyMatch(ClusterStatus.Group::electing);
        long deadline = System.nanoTime() + ELECTION.toNanos();
        while (electing && !status.whole() && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(POLL.toNanos());
            status = status();
        }
        return status;
    }

    /** As {@link #status}, for a caller that wants the members' accounts too. */
    public ClusterStatus status(ClusterMap map, CompletableFuture<List<ServerAnswer.MemberStatus>> asked) {
        Set<String> busy = new HashSet<>();
        map.groups().forEach(group -> busy.addAll(group.members()));
        Map<String, CompletableFuture<Boolean>> pings = new HashMap<>();
        map.servers().stream()
                .map(ClusterMap.Server::name)
                .filter(name -> !busy.contains(name))
                .forEach(name -> pings.put(name, boot(name).thenApply(Optional::isPresent)));
        List<ServerAnswer.MemberStatus> accounts = await(asked);
        var _ = CompletableFuture.allOf(pings.values().toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, ClientNode.STATUS_QUIET.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        pings.values().removeIf(ping -> !ping.getNow(false));
        return ClusterStatus.of(map, accounts, pings.keySet());
    }

    /** The server's current boot, or none if it does not answer. */
    public CompletableFuture<Optional<Long>> boot(String server) {
        return client.callMember(server, Link.SUPERVISOR, new SupervisorRequest.GetBoot())
                .thenApply(answer -> Optional.of(((RosterAnswer.Boot) answer).boot()))
                .exceptionally(_ -> Optional.empty());
    }

    /** Adds a line to the audit trail, for something that was done without the roster. */
    public void note(String action, String subject, String detail) {
        ask(new RosterRequest.Note(action, subject, detail));
    }

    /** The hosts of a region. */
    public List<String> hostsOf(String region) {
        List<ClusterMap.Host> hosts = map().hosts();
        List<String> names = hosts.stream()
                .filter(host -> host.region().equals(region))
                .map(ClusterMap.Host::name)
                .toList();
        if (names.isEmpty()) {
            throw new HopmailException(
                    Problem.INVALID,
                    "no host is in a region named " + region + "; the regions are "
                            + hosts.stream()
                                    .map(ClusterMap.Host::region)
                                    .distinct()
                                    .collect(Collectors.joining(", ")));
        }
        return names;
    }

    /** The locks of one host, or all for an empty name. */
    public RosterAnswer.Locks locks(String host) {
        return (RosterAnswer.Locks) await(client.call(ClusterMap.ROSTER, new RosterRequest.ListLocks(host)));
    }

    public void unlock(Target target, boolean writeOff) {
        ask(new RosterRequest.Unlock(target, writeOff));
    }

    /** Gives where the hold stands once it is in force, or after that wait. */
    public HoldStatus hold(HoldScope scope, String person, String reason, Duration wait) {
        return await(client.hold(null, scope, person, reason, wait));
    }

    public HoldList holds() {
        return await(client.knownHolds());
    }

    /** Gives the depots that have yet to confirm it. */
    public List<Integer> releaseHold(String id) {
        return await(client.releaseHold(id));
    }

    /** False only if the roster says that no host is assigned that device or reports it. */
    public boolean knowsDevice(String name) {
        return Stream.of(name, HoldScope.fold(name)).distinct().anyMatch(this::knowsSpelling);
    }

    private boolean knowsSpelling(String name) {
        String before = name.substring(0, name.offsetByCodePoints(name.length(), -1));
        try {
            RosterAnswer.Devices page = (RosterAnswer.Devices) await(client.call(
                    ClusterMap.ROSTER, new RosterRequest.ListDevices(before, RosterRequest.ListDevices.MOST)));
            return page.devices().stream().anyMatch(device -> device.name().equals(name))
                    || (page.more() && page.devices().getLast().name().compareTo(name) < 0);
        } catch (HopmailException silent) {
            return true;
        }
    }

    /** Starts moving agents off those hosts, or lets the hosts take agents again. */
    public void drain(List<String> hosts, boolean draining) {
        ask(new RosterRequest.Drain(hosts, draining));
    }

    public DrainProgress awaitDrained(List<String> hosts, Duration timeout, Consumer<DrainProgress> progress) {
        // An agent may be on its way from a depot that heard of the drain later, so one empty reading is not enough.
        AtomicInteger emptyReadings = new AtomicInteger();
        return poll(
                timeout,
                () -> drainProgress(hosts),
                now -> {
                    progress.accept(now);
                    return emptyReadings.updateAndGet(count -> now.done() ? count + 1 : 0) >= 2;
                },
                last -> last.agentsLeft() + " are still on " + (last.hosts() - last.empty())
                        + " hosts; the drain goes on"
                        + (last.agents() == 0 ? ", and \"hopmail status\" shows what it waits for" : ""));
    }

    /** Unless it is a spare, it is given its share of the groups once it runs. */
    public void addServer(ClusterMap.Server server, boolean spare) {
        MachinesFile.checkHost(Names.hostOf(Names.checkAddress(server.address())));
        ask(new RosterRequest.AddServer(server, !spare));
    }

    /**
     * Starts moving a server's groups away.
     *
     * @param heir the server that takes them all, or empty to spread them
     */
    public void removeServer(String name, String heir) {
        ask(new RosterRequest.RemoveServer(name, heir));
    }

    public ClusterMap awaitRemoved(String name, Duration timeout) {
        return awaitRemoved(name, timeout, _ -> {});
    }

    /** Waits until the server has left the map, telling {@code progress} how many groups it still has. */
    public ClusterMap awaitRemoved(String name, Duration timeout, Consumer<Long> progress) {
        Function<ClusterMap, Long> left =
                map -> map.groups().stream().filter(group -> group.runsOn(name)).count();
        return poll(
                timeout,
                this::map,
                map -> {
                    progress.accept(left.apply(map));
                    return new Topology(map).server(name) == null;
                },
                map -> name + " still has " + left.apply(map)
                        + " groups; the move goes on, and \"hopmail status\" shows what it waits for");
    }

    /** Waits until the groups are as the map wants them, telling {@code progress} how many are not. */
    public ClusterMap awaitReshaped(Duration timeout, Consumer<Long> progress) {
        return poll(
                timeout,
                this::map,
                map -> {
                    long left = pendingMoves(map);
                    progress.accept(left);
                    return left == 0;
                },
                map -> pendingMoves(map)
                        + " groups have still to move; that goes on, and \"hopmail status\" shows what it waits for");
    }

    private long pendingMoves(ClusterMap map) {
        return Reshaper.pending(
                map,
                status(map).servers().stream()
                        .filter(ClusterStatus.Server::up)
                        .map(ClusterStatus.Server::name)
                        .collect(Collectors.toSet()));
    }

    /** As {@link RosterRequest.AddHosts}. */
    public void addHosts(List<ClusterMap.Host> hosts, boolean newDistrict) {
        ask(new RosterRequest.AddHosts(hosts, newDistrict));
    }

    /** As {@link RosterRequest.MoveHosts}. */
    public void moveHosts(List<String> hosts, int depot) {
        ask(new RosterRequest.MoveHosts(hosts, depot));
    }

    /** Lets the roster move hosts by itself, or stops that. */
    public void balanceHosts(boolean on) {
        ask(new RosterRequest.SetBalancing(on));
    }

    /** Waits until none of those hosts is changing district. */
    public ClusterMap awaitMoved(List<String> hosts, Duration timeout) {
        Function<ClusterMap, List<String>> left = map -> new Topology(map)
                .movingHosts().stream()
                        .map(ClusterMap.Host::name)
                        .filter(hosts::contains)
                        .toList();
        return poll(
                timeout,
                this::map,
                map -> left.apply(map).isEmpty(),
                map -> "the move of " + Names.summary(left.apply(map))
                        + " goes on, and \"hopmail status\" shows what it waits for");
    }

    /** Removes hosts that have been drained. */
    public void removeHosts(List<String> hosts) {
        prepare(() -> {
            requireDrained(hosts);
            requireRosterHasRegionsHolds(hosts);
        });
        ask(new RosterRequest.RemoveHosts(hosts));
    }

    /** The roster may be cut off from a depot that this client reaches. */
    private void requireRosterHasRegionsHolds(List<String> hosts) {
        Topology topology = await(client.topology());
        for (HoldStatus status : holds().holds()) {
            HoldScope scope = status.hold().scope();
            if (!status.rosterHasIt()
                    && !scope.region().isEmpty()
                    && hosts.stream()
                            .anyMatch(host -> topology.regionOfHost(host).equals(scope.region()))) {
                throw new HopmailException(
                        Problem.CONFLICT,
                        "the roster has yet to hear of " + status.hold().label() + "; see: hopmail hold list");
            }
        }
    }

    private void requireDrained(List<String> hosts) {
        hosts.stream().filter(Predicate.not(new Topology(map())::removedHost)).forEach(this::requireHost);
        DrainProgress progress = drainProgress(hosts);
        // A depot hears of a drain a moment after the roster has answered it.
        long deadline = System.nanoTime() + ELECTION.toNanos();
        while (!progress.done() && progress.agents() == 0 && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(POLL.toNanos());
            progress = drainProgress(hosts);
        }
        if (!progress.done()) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    (progress.hosts() - progress.empty())
                            + " of those hosts may still run agents or have events to forward; first drain them with: hopmail drain");
        }
        if (progress.parked() > 0) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    "those hosts have parked agents (" + progress.parked()
                            + "); list them with: hopmail agents --phase parked,"
                            + " and give each another host with: hopmail move");
        }
    }

    /** Bars an identity for good, and ends its links. */
    public void revoke(Identity identity) {
        await(Revocation.of(client, identity));
    }

    /** Gives a grant, or takes it back and waits until no home goes by it. */
    public void allow(CreationGrant grant, boolean allowed) {
        CompletableFuture<Answer> order = start(new RosterRequest.Allow(grant, allowed));
        await(allowed ? order : Revocation.ofGrant(client, order));
    }

    /** Gives an order that changes the policy, and waits until every group goes by it. */
    public void changePolicy(RosterRequest.Change change) {
        await(Revocation.ofPolicy(client, start(change)));
        ClusterMap map;
        try {
            map = map();
        } catch (HopmailException _) {
            // Every group goes by the change, so it has succeeded.
            return;
        }
        long deadline = System.nanoTime() + ClientNode.STATUS_QUIET.toNanos();
        // Each server's gateway goes by its own map. One that is down gets the newest as it starts.
        List<String> behind =
                map.servers().stream().map(ClusterMap.Server::name).toList();
        while (!behind.isEmpty() && System.nanoTime() - deadline < 0) {
            behind = serversBehind(behind, map.version());
        }
    }

    private List<String> serversBehind(List<String> servers, long version) {
        Map<String, CompletableFuture<Answer>> asked = new TreeMap<>();
        Answer current = new RosterAnswer.Version(version);
        servers.forEach(server -> asked.put(
                server,
                client.callMember(server, Link.SUPERVISOR, new ServerRequest.GetMapVersion())
                        .exceptionally(_ -> current)
                        .completeOnTimeout(current, ClientNode.STATUS_QUIET.toMillis(), TimeUnit.MILLISECONDS)));
        asked.values().removeIf(answer -> ((RosterAnswer.Version) answer.join()).version() >= version);
        return List.copyOf(asked.keySet());
    }

    /**
     * Overrides the restart rule for those servers' unverified members of stalled groups, and returns each one's groups. If
     * a disk is in fact old, acknowledged mail can be lost, and any witness of that then halts the group.
     *
     * @param servers none for all that run
     */
    public Map<String, List<String>> trustDisks(List<String> servers, DiskTrust word) {
        return trustDisks(servers, word, () -> {});
    }

    /** The same. {@code lastCheck} may throw, and no member that starts after it is trusted. */
    public Map<String, List<String>> trustDisks(List<String> servers, DiskTrust word, Runnable lastCheck) {
        ClusterStatus status = status();
        List<String> running = status.servers().stream()
                .filter(ClusterStatus.Server::up)
                .map(ClusterStatus.Server::name)
                .toList();
        for (String server : servers) {
            if (!running.contains(server)) {
                throw new HopmailException(Problem.INVALID, "no running server is named " + server);
            }
        }
        // By its own account, since a member that is leaving still votes. Any that will refuse goes first.
        List<ServerAnswer.MemberStatus> unverified = (servers.isEmpty() ? running : servers)
                .stream()
                        .distinct()
                        .flatMap(server -> status.groups().stream()
                                .filter(group -> group.members().containsKey(server)
                                        && !group.waitingFor().isEmpty())
                                .map(group -> (ServerAnswer.MemberStatus)
                                        await(client.callMember(server, group.id(), new ServerRequest.GetStatus()))))
                        .filter(member -> !member.log().verified())
                        .sorted(Comparator.comparing(
                                member -> member.log().knownLoss().isEmpty()))
                        .toList();
        lastCheck.run();
        if (word == DiskTrust.UNCONFIRMED && !unverified.isEmpty()) {
            throw new HopmailException(Problem.CONFLICT, DiskTrust.RISK + " repeat with confirm=true");
        }
        boolean acceptLoss = word == DiskTrust.DESPITE_LOSS;
        Map<Integer, String> names =
                status.groups().stream().collect(Collectors.toMap(ClusterStatus.Group::id, ClusterStatus.Group::name));
        Map<String, List<String>> trusted = unverified.stream()
                .collect(Collectors.groupingBy(
                        ServerAnswer.MemberStatus::server,
                        TreeMap::new,
                        Collectors.mapping(member -> names.get(member.group()), Collectors.toList())));
        Map<String, EarlyAudit> audits = new TreeMap<>();
        for (ServerAnswer.MemberStatus member : unverified) {
            String server = member.server();
            if (!audits.containsKey(server)
                    && (acceptLoss || member.log().knownLoss().isEmpty())) {
                String detail = String.join(", ", trusted.get(server)) + (acceptLoss ? ", accepting loss" : "");
                EarlyAudit audit = new EarlyAudit(
                        client, "trust disk", server, detail, member.log().boot());
                await(audit.lodge(
                        List.of(Objects.requireNonNull(await(client.topology()).server(server)))));
                audits.put(server, audit);
            }
            await(client.callMember(
                    server,
                    member.group(),
                    new ServerRequest.TrustDisk(member.log().boot(), acceptLoss)));
        }
        for (EarlyAudit audit : audits.values()) {
            try {
                await(audit.write());
            } catch (HopmailException e) {
                throw new HopmailException(
                        e.problem(),
                        "the disk of " + String.join(", ", trusted.keySet()) + " is now trusted, but the audit trail "
                                + (audit.isLodged() ? "has yet to get" : "lacks") + " it: " + e.getMessage());
            }
        }
        return trusted;
    }

    /** Waits for as long as some group needs an operator, and says once what for. */
    public void awaitRepairs(Consumer<String> say) {
        long deadline = System.nanoTime() + 2 * ELECTION.toNanos();
        boolean said = false;
        for (ClusterStatus status = status(); status.groups().stream().anyMatch(ClusterStatus.Group::stalled); ) {
            Optional<ClusterStatus.Group> stuck = status.groups().stream()
                    .filter(group -> LogStatus.needsOperator(group.waitingFor()))
                    .findFirst();
            if (stuck.isEmpty() && System.nanoTime() - deadline > 0) {
                return;
            } else if (stuck.isPresent() && !said) {
                said = true;
                say.accept(stuck.get().name() + ": " + stuck.get().waitingFor());
            }
            LockSupport.parkNanos(POLL.toNanos());
            status = status();
        }
    }

    /** Waits until every group has a leader, and all its members are verified and caught up. */
    public void awaitGroupsHealthy(Duration timeout) {
        poll(timeout, this::groupsTrouble, String::isEmpty, trouble -> trouble);
    }

    /** Empty if there is none. Servers that are starting may be silent for longer than one call waits. */
    private String groupsTrouble() {
        try {
            List<ClusterStatus.Group> unwell = status().unwell();
            return unwell.isEmpty()
                    ? ""
                    : unwell.size() + " groups are not whole, such as "
                            + unwell.getFirst().name() + ": "
                            + unwell.getFirst().trouble();
        } catch (HopmailException e) {
            if (e.problem() != Problem.TIMEOUT) {
                throw e;
            }
            return "the servers do not answer: " + e.getMessage();
        }
    }

    /** Restarts servers one at a time, each only once every group is whole again. */
    public void restart(List<String> servers, Duration timeoutEach, Consumer<String> progress) {
        Topology topology = new Topology(map());
        for (String server : servers) {
            if (topology.server(server) == null) {
                throw new HopmailException(Problem.INVALID, "there is no server named " + server);
            }
        }
        awaitGroupsHealthy(timeoutEach);
        for (String server : servers) {
            Optional<Long> before = boot(server).join();
            if (before.isEmpty()) {
                throw new HopmailException(Problem.CONFLICT, server + " does not answer");
            }
            // First, since the server may never come back.
            note("restart", server, "");
            progress.accept("restarting " + server);
            await(client.callMember(server, Link.SUPERVISOR, new SupervisorRequest.Restart(before.get())));
            poll(
                    timeoutEach,
                    () -> boot(server).join(),
                    now -> now.isPresent() && !now.equals(before),
                    _ -> server + " has not come back");
            awaitGroupsHealthy(timeoutEach);
            progress.accept(server + " is back, and verified in every group");
        }
    }

    /** Calls the roster. */
    public Answer ask(Request request) {
        return await(start(request));
    }

    List<Event> events() {
        return await(client.events());
    }

    private CompletableFuture<Answer> start(Request request) {
        return given != null && request instanceof RosterRequest.Change change
                ? client.order(change, given)
                : client.call(ClusterMap.ROSTER, request);
    }

    private static <T> T poll(Duration timeout, Supplier<T> read, Predicate<T> done, Function<T, String> complaint) {
        long deadline = System.nanoTime() + timeout.toNanos();
        while (true) {
            T value = read.get();
            if (done.test(value)) {
                return value;
            }
            if (System.nanoTime() - deadline > 0 || Thread.currentThread().isInterrupted()) {
                throw new HopmailException(
                        Problem.TIMEOUT, "after " + timeout.toSeconds() + " s, " + complaint.apply(value));
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof HopmailException refusal ? refusal : e;
        }
    }
}
