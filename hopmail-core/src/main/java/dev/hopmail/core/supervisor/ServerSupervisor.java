package dev.hopmail.core.supervisor;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Access;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Discretion;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.call.SiteRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.cluster.MapHistory;
import dev.hopmail.core.cluster.MapUpdate;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Failovers;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.StagingRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's link to the roster. It keeps the map current, runs the members that the map gives this server, and
 * answers hosts and clients so that they never need the roster itself.
 */
public final class ServerSupervisor implements Node {
    private static final Logger LOG = LoggerFactory.getLogger(ServerSupervisor.class);

    private static final long GOSSIP_NANOS = 3_000_000_000L;

    private final Env env;
    private final String server;
    private final MapStore store;
    private final Seen seen;
    private final Members members;
    private final Set<Integer> running = new TreeSet<>();
    private final RosterLink roster;
    private final Settling settling;
    private final FormedGroups formed;
    private final Relays relays;
    private final OwedAudits audits;
    private final Renewals renewals;
    private final LineMonitor lines;
    private final Staging staging;
    private final Promises promises;
    private final StrayDialler strays;
    private final SiteDesk sites;
    private final long boot;
    private final MapHistory maps;
    private Topology topology;
    private @Nullable Link gossip;
    private boolean adopted;
    private boolean tidied;
    private boolean removed;
    private @Nullable Runnable exit;
    private volatile Watchdog.@Nullable Verdict verdict;

    /**
     * Makes a server's supervisor.
     *
     * @param seed any map of this cluster, however old; used unless the store has a newer one
     */
    public ServerSupervisor(
            Env env, String server, ClusterMap seed, MapStore store, Seen seen, Members members, StagingArea area) {
        this.seen = seen;
        this.env = env;
        this.server = server;
        this.store = store;
        this.members = members;
        maps = new MapHistory(firstMap(store.load(), seed));
        topology = maps.topology();
        env.eras()
                .among(topology.map().servers().stream()
                        .map(ClusterMap.Server::name)
                        .toList());
        roster = new RosterLink(env, server, seen, members);
        settling = new Settling(env, server, members);
        formed = new FormedGroups(env, members);
        relays = new Relays(env, roster);
        audits = new OwedAudits(relays);
        renewals = new Renewals(env, relays, this::topology);
        lines = new LineMonitor(env, server, members, roster::send);
        promises = new Promises(env, server, area);
        strays = new StrayDialler(env);
        sites = new SiteDesk(env, server, members);
        staging = new Staging(env, server, area, promises);
        boot = env.random().nextLong();
    }

    private ClusterMap firstMap(@Nullable ClusterMap saved, ClusterMap seed) {
        // The saved map wins a tie, so that an edited file cannot reshape a cluster that exists.
        if (saved != null && ofThisEra(saved) && (saved.version() >= seed.version() || !ofThisEra(seed))) {
            return saved;
        }
        // Another era's only says whom to ask, and any map of this era replaces it.
        return ofThisEra(seed) ? seed : seed.numbered(0);
    }

    /** Just after an upgrade, a server and its map learn their first era one after the other. */
    private boolean ofThisEra(ClusterMap map) {
        Era own = env.eras().own();
        return map.era() == own.number()
                || (own.none() ? !map.statedEra().restored() : map.era() == 0 && !own.restored());
    }

    /** Without a map of its era it runs no members, which would otherwise found empty groups there. */
    private boolean hasMap() {
        return topology.map().version() > 0;
    }

    /** Lets operators restart this server, by an action that ends the process. Only before it starts. */
    public void allowRestart(Runnable exit) {
        this.exit = exit;
    }

    /** Lets hosts renew their certificates here. Only before it starts. */
    public void signWith(Renewals.Issuer issuer) {
        renewals.signWith(issuer);
    }

    /** As of its last beat, or null if it has had none. On any thread. */
    public Watchdog.@Nullable Verdict verdict() {
        return verdict;
    }

    /** The newest map that this server has. */
    public Topology topology() {
        return topology;
    }

    @Override
    public void start() {
        promises.bind();
        if (env.eras().stopped()) {
            // It stays only so that a restore can reach it.
            return;
        }
        if (hasMap()) {
            adopt();
        }
        lines.start();
        beat();
        env.every(RosterFrame.HEARTBEAT_NANOS, this::beat);
        env.every(GOSSIP_NANOS, this::gossip);
        env.every(GOSSIP_NANOS, strays::dialNext);
    }

    /** Compares maps with any server. One that is back with an old disk may know of no server that is still there. */
    private void gossip() {
        if (gossip != null) {
            gossip.close();
        }
        List<ClusterMap.Server> servers = topology.map().servers();
        ClusterMap.Server other = servers.get(env.random().nextInt(servers.size()));
        gossip = env.connect(other.name(), other.address(), Link.SUPERVISOR);
        askForMap(gossip);
    }

    private void askForMap(Link link) {
        link.send(new RosterFrame.Watch(topology.stamp(), List.of(), List.of(), Landmark.NONE, false));
    }

    private void beat() {
        roster.beat(topology, settling.poll(topology), formed.poll(running));
        tidied &= left().isEmpty();
        relays.expire();
        audits.beat();
        env.levels().saveIfOwed();
        promises.beat();
        env.levels().takeRefused().forEach((who, release) -> roster.send(new RosterFrame.TooOld(who, release)));
        lines.beat(running);
        verdict = lines.checkHealth(running);
    }

    private void adopt() {
        Topology next = maps.topology();
        // Saved first: a member's data must never be newer than the map that explains it.
        store.save(maps);
        seen.enter(next.map().era());
        boolean sameServers = adopted && next.sharesServersWith(topology);
        adopted = true;
        topology = next;
        members.update(next);
        if (!sameServers) {
            adoptServers(next);
        }
    }

    private void adoptServers(Topology next) {
        tidied &= left().isEmpty();
        lines.update(next);
        strays.update(next.map());
        startMembers();
        if (next.revokes(new Identity(Identity.Role.SERVER, server))) {
            LOG.warn("{} has been removed from the cluster, and can be switched off", server);
            // The roster no longer hears it, so its data stays.
            removed = true;
            running.forEach(members::stop);
            running.clear();
        }
    }

    private void startMembers() {
        for (ClusterMap.Group group : topology.map().groups()) {
            if (!removed && group.runsOn(server) && running.add(group.id())) {
                members.start(group, topology);
            }
        }
    }

    /** The groups that run here although the map does not say so. */
    private List<Integer> left() {
        return running.stream()
                .filter(id -> Stream.ofNullable(topology.group(id)).noneMatch(group -> group.runsOn(server)))
                .toList();
    }

    /** A roster that has gone back may not know this map, so only the roster's word stops or deletes. */
    private void tidyIfConfirmed(Answer answer) {
        if (!tidied && answer.equals(new RosterAnswer.Version(topology.map().version()))) {
            tidied = true;
            for (int group : left()) {
                LOG.info("{} has left group {}", server, group);
                running.remove(group);
                members.stop(group);
                formed.forget();
            }
            members.deleteStrays();
            startMembers();
        }
    }

    @Override
    public void receive(Link link, Frame frame) {
        if (frame instanceof CallFrame.Call call) {
            call(link, call);
        } else if (link.peer().role() != Identity.Role.SERVER) {
            link.close();
        } else if (frame instanceof RosterFrame.Watch watch) {
            ClusterMap map = topology.map();
            if (watch.have().version() > map.version()) {
                askForMap(link);
            }
            link.send(new RosterFrame.Pulse(false, map.version(), maps.since(watch.have())));
        } else if (frame instanceof RosterFrame.Pulse pulse) {
            MapUpdate update = pulse.map();
            // Sites that have both failed over number their maps apart, and a salvage needs each side's own.
            if (update != null
                    && ofThisEra(update.newest())
                    && !env.eras().failovers().split()
                    && maps.take(update)) {
                adopt();
            }
            roster.heard(link, pulse, topology);
            if (pulse.leading()) {
                members.permit().rosterHeard();
            }
            if (!tidied && pulse.leading() && roster.confirms(topology)) {
                Identity self = new Identity(Identity.Role.SERVER, server);
                relays.pass(self, new SupervisorRequest.ReadVersion(), this::tidyIfConfirmed);
            }
        } else if (frame instanceof GroupFrame.Remember later) {
            seen.replace(link.peerGroup(), later.judgedSeal(), later.landmark());
        } else if (frame instanceof RosterFrame.Ping ping) {
            lines.pinged(link, ping);
        } else if (frame instanceof RosterFrame.Pong pong) {
            lines.answered(link, pong);
        } else if (frame instanceof CallFrame.Return answer) {
            relays.answered(answer);
        }
    }

    /** This server's map may lack a new grant. While it cannot rule that out it is silent, and the caller asks another. */
    private void deny(Identity caller, Request request, Answer denial, Consumer<Answer> reply) {
        if (!request.right().grantable()
                || (caller.role() != Identity.Role.GRANTED && topology.map().policy() == null)) {
            reply.accept(denial);
            return;
        }
        long judgedBy = topology.map().version();
        relays.pass(new Identity(Identity.Role.SERVER, server), new SupervisorRequest.ReadVersion(), answer -> {
            if (answer instanceof RosterAnswer.Version(long newest) && newest <= judgedBy) {
                reply.accept(denial);
            }
        });
    }

    private void call(Link link, CallFrame.Call call) {
        Identity caller = link.peer().role() == Identity.Role.SERVER && call.onBehalfOf() != null
                ? call.onBehalfOf()
                : link.peer();
        Consumer<Answer> reply = answer -> link.send(CallFrame.Return.of(call.id(), answer));
        if (topology.bars(caller)) {
            reply.accept(ServerAnswer.Refused.revoked(caller));
            return;
        }
        if (!hasMap() && link.peer().role() != Identity.Role.ADMIN) {
            // Its caller then asks another server.
            link.close();
            return;
        }
        Answer denial = caller.isClient() ? Access.refusal(caller, call.request(), topology) : null;
        if (denial != null) {
            deny(caller, call.request(), denial, reply);
            return;
        }
        boolean isHost = caller.role() == Identity.Role.HOST;
        ClusterMap.Host host = isHost ? topology.host(caller.name()) : null;
        switch (call.request()) {
            case ServerRequest.GetMap get
            when !isHost ->
                reply.accept(
                        topology.map().version() > get.have()
                                ? new ServerAnswer.CurrentMap(topology.map())
                                : new ServerAnswer.Done());
            case ServerRequest.GetMapUpdate get
            when !isHost -> reply.accept(new ServerAnswer.MapNews(maps.since(get.have())));
            case ServerRequest.GetMapVersion _
            when !isHost -> reply.accept(new RosterAnswer.Version(topology.map().version()));
            case ServerRequest.AskMembers _
            when !isHost && env.eras().promised() -> reply.accept(promises.standingStill());
            case ServerRequest.AskMembers _
            when !isHost && env.eras().failovers().split() ->
                reply.accept(new ServerAnswer.Refused(Problem.CONFLICT, Failovers.SPLIT));
            case Request step
            when (step instanceof StagingRequest || step instanceof SiteRequest)
                    && link.peerRelease().newest() < env.levels().current() -> reply.accept(tooOld(link));
            case SiteRequest step
            when link.peer().role() == Identity.Role.ADMIN -> sites.call(step, topology, running, reply);
            case ServerRequest.AskMembers ask
            when !isHost ->
                MemberPoll.take(
                        env, members, running, ask, answer -> reply.accept(Discretion.shown(answer, caller, topology)));
            case ServerRequest.FindDistrict _ when isHost -> reply.accept(districtOf(caller.name()));
            case ServerRequest.FindDepots find when isHost -> reply.accept(depots(find.depots(), host != null));
            case SupervisorRequest.FetchPiece fetch
            when host != null || caller.isClient() ->
                relays.fetch(caller, fetch, piece -> {
                    // Thousands of one caller's may have waited for the same piece.
                    if (!link.swamped()) {
                        reply.accept(piece);
                    }
                });
            case SupervisorRequest.FetchSlice slice
            when host != null ->
                relays.fetch(caller, slice.piece(), answer -> {
                    if (!link.swamped()) {
                        reply.accept(
                                answer instanceof RosterAnswer.Piece piece
                                        ? new RosterAnswer.Slice(piece.from(slice.offset(), slice.length()))
                                        : answer);
                    }
                });
            case SupervisorRequest.Renew renew when host != null -> renewals.ask(caller, renew, reply);
            // This map may lack a new host, which would not say it again.
            case SupervisorRequest.Report report when isHost -> relays.pass(caller, report, reply);
            case SupervisorRequest.ReadVersion read
            when caller.role() == Identity.Role.SERVER -> relays.pass(caller, read, reply);
            case SupervisorRequest.FindHosts find
            when host != null || caller.role() == Identity.Role.SERVER -> relays.pass(caller, find, reply);
            case SupervisorRequest.CheckLocks check when host != null -> relays.pass(caller, check, reply);
            case SupervisorRequest.Redeem redeem when isHost -> relays.pass(caller, redeem, reply);
            case StagingRequest step
            when link.peer().role() == Identity.Role.ADMIN -> staging.call(step, topology.map(), reply);
            case SupervisorRequest.GetBoot _ when !isHost -> reply.accept(new RosterAnswer.Boot(boot));
            case SupervisorRequest.Audit entry when caller.isClient() -> reply.accept(audits.take(caller, entry));
            case SupervisorRequest.Restart asked when caller.isClient() -> reply.accept(restart(asked));
            case ServerRequest.TrustDisk word
            when link.peer().role() == Identity.Role.ADMIN -> reply.accept(found(word));
            default ->
                reply.accept(new ServerAnswer.Refused(
                        Problem.DENIED,
                        caller.name() + " may not ask a steward for "
                                + call.request().getClass().getSimpleName()));
        }
    }

    /** Other commands may be a level behind, but these would not know what they have to guard. */
    private Answer tooOld(Link link) {
        int level = env.levels().current();
        return new ServerAnswer.Refused(
                Problem.CONFLICT,
                Levels.tooOld(
                        "this command",
                        link.peerRelease(),
                        level,
                        Release.firstOf(level).name()));
    }

    /** The word names this boot, so that a late copy cannot reach a server that has been emptied since. */
    private Answer found(ServerRequest.TrustDisk word) {
        if (word.boot() != boot) {
            return new ServerAnswer.Refused(Problem.CONFLICT, server + " has restarted meanwhile");
        }
        members.permit().grant();
        return new ServerAnswer.Done();
    }

    private Answer restart(SupervisorRequest.Restart asked) {
        if (exit == null) {
            return new ServerAnswer.Refused(
                    Problem.CONFLICT,
                    "nothing would start " + server
                            + " again; run it under hopmail start, or with --restartable under a service manager");
        }
        if (asked.boot() == boot) {
            env.schedule(RosterFrame.HEARTBEAT_NANOS, exit);
        }
        return new ServerAnswer.Done();
    }

    private Answer depots(List<Integer> wanted, boolean listed) {
        Set<Integer> given =
                Set.copyOf(listed ? wanted : topology.depots().stream().limit(1).toList());
        return new ServerAnswer.Depots(
                topology.depots().stream()
                        .filter(given::contains)
                        .map(depot -> new District.Former(
                                depot,
                                topology.map().servers().stream()
                                        .filter(each -> topology.members(depot).contains(each.name()))
                                        .toList()))
                        .toList(),
                listed);
    }

    private Answer districtOf(String host) {
        District district = topology.districtOf(host);
        return district != null
                ? new ServerAnswer.YourDistrict(district)
                : new ServerAnswer.Refused(
                        Problem.UNKNOWN_HOST,
                        server + " knows of no host named " + host + "; add it with: hopmail hosts add");
    }

    @Override
    public void closed(Link link) {
        roster.closed(link);
        lines.closed(link);
    }
}
