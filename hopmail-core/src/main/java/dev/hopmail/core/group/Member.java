package dev.hopmail.core.group;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Access;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.Discretion;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.call.SiteAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.log.StateMachine;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.node.BytePool;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameBytes;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.MemoryBudget;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.RelayBoard;
import dev.hopmail.core.node.Right;
import dev.hopmail.core.node.Tuning;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One server's member of one group: a replicated log, the service that it drives, and the links around them. */
public final class Member<R> implements Node, GroupContext<R> {
    private static final long SETTLED_SILENCE_NANOS = 500_000_000;
    private static final int SETTLED_ENTRIES = 200;

    /** A depot's new leader passes over all its agents in one step, and takes about a microsecond for each. */
    private static final int MOST_AGENTS_TO_SHARE = 50_000;

    private final Env env;
    private final int group;
    private final String server;
    private final Observer observer;
    private final Tuning tuning;
    private final Peers peers;
    private final Leaders leaders;
    private final StandbyLinks standbyLinks;
    private final SteadyClock steadyClock;
    private final LeaderTransfer leaderTransfer;
    private final GroupHealth health;
    private final LongSteps longSteps;
    private final Gathering gathering;
    private final long[] counters = new long[Counter.values().length];
    private final Service<R> service;
    private final GroupState state;
    private final CutNumber cut;
    private final Batches<R> batches;
    private final Headroom headroom;
    private final ReplicatedLog log;
    private final EventLog events;
    private final Freeze freeze;
    private final SiteFence fence;
    private final Seen seen;
    private final Witnesses witnesses;
    private final Strangers strangers;
    private final ClockGreetings greetings;
    private final SourceWaits sourceWaits;

    private final CrossCheck crossCheck;
    private final HostTraffic hostTraffic = new HostTraffic(this::afterIntakeCommits);
    private final BackupDesk backups;
    private Topology topology;
    // A halted leader is in office, but its service does not lead.
    private boolean inOffice;
    private boolean leading;
    /** Rises each time that its service starts or stops leading. */
    private long spell;

    private boolean haltNoted;

    public Member(
            Env env,
            int group,
            String server,
            Topology topology,
            ReplicatedLog.Factory logs,
            Function<GroupContext<R>, Service<R>> services,
            Observer observer,
            Tuning tuning,
            MemoryBudget memory,
            Seen seen) {
        this.seen = seen;
        this.env = env;
        this.group = group;
        this.server = server;
        this.topology = topology;
        this.observer = observer;
        this.tuning = tuning;
        this.gathering = new Gathering(tuning, env.nanos());
        this.events = new EventLog(env, server);
        this.peers = new Peers(env, server, this::addressOf);
        this.service = services.apply(this);
        this.state = new GroupState(service);
        this.cut = new CutNumber(state);
        this.leaders = new Leaders(this, service, seen, peers, cut);
        this.steadyClock = new SteadyClock(env, topology.depots().contains(group));
        this.standbyLinks = new StandbyLinks(leaders);
        this.batches = new Batches<>(this, service, state, cut, steadyClock);
        this.headroom = new Headroom(this, memory, this::footprint, batches::pendingFootprint);
        this.log = logs.create(env, new Fellows(), new Machine());
        this.freeze = new Freeze(env, log, this::closed);
        this.fence = new SiteFence(this, log);
        this.backups = new BackupDesk(this, log, state, cut, freeze);
        this.witnesses = new Witnesses(this, service, log);
        this.greetings = new ClockGreetings(env, log::clockFor);
        this.strangers = new Strangers(this, log);
        sourceWaits = new SourceWaits(env);

        this.crossCheck = new CrossCheck(this, leaders, log);
        this.longSteps = new LongSteps(env::nanos, this::beatNow);
        this.health = new GroupHealth(this, log, peers, this::label);
        this.leaderTransfer = new LeaderTransfer(this, service, log, peers, leaders, standbyLinks, health);
    }

    @Override
    public void start() {
        update(topology);
        log.start();
        env.every(TICK_NANOS, this::tick);
        env.every(Tenure.INTERVAL_NANOS, leaderTransfer::review);
    }

    /** Takes a newer cluster map. */
    public void update(Topology newer) {
        if (newer.members(group).isEmpty()) {
            // Its supervisor stops it once the roster confirms that.
            return;
        }
        topology = newer;
        if (group != ClusterMap.ROSTER) {
            leaders.topologyChanged();
        }
        fence.aim();
        if (leading) {
            crossCheck.review();
            // An empty entry gives hosts a later landmark. They would not notice if every server forgot this map.
            batches.afterCommit(() -> {});
        }
        service.topologyChanged();
    }

    public void linesMeasured(LineQuality lines) {
        leaderTransfer.linesMeasured(lines);
    }

    /** Gives false if it leads, and has committed nothing for seconds. */
    public boolean checkHealth(ServerHealth others) {
        health.check(others);
        return health.commits();
    }

    @Override
    public Gathering gathering() {
        return gathering;
    }

    /** Entries pass the log's own share while a leader's disk lags, since the others commit without it. */
    private long footprint() {
        return service.footprint()
                + Math.max(0, log.cachedBytes() - headroom.logBytes(server) - batches.pendingFootprint());
    }

    private @Nullable String addressOf(String name) {
        ClusterMap.Server other = topology.server(name);
        return other == null ? null : other.address();
    }

    private String label() {
        return topology.map().groups().stream()
                .filter(each -> each.id() == group)
                .map(ClusterMap.Group::label)
                .findAny()
                .orElse("group " + group);
    }

    private void tick() {
        longSteps.tick();
        freeze.tick();
        fence.followNews();
        peers.tick(this::closed);
        if (greetings.renew()) {
            topology.members(group).stream()
                    .filter(member -> !member.equals(server))
                    .forEach(member -> greetings.greet(member, peers.linkTo(peers.peer(member, group))));
        }

        if (gathering.reviewDue(env.nanos())) {
            gathering.review(
                    env.nanos(),
                    env.busyNanos(),
                    leading && service.strained(),
                    topology.district(group).size(),
                    leaders.groups().size());
        }
        steadyClock.review();
        batches.tick();
        cut.tick();
        headroom.tick((member, frame) -> peers.send(peers.peer(member, group), frame));
        service.tick();
        leaderTransfer.tick();
        if (leading) {
            leaders.tick(service.hostsDown(), service.grant(Grant.USUAL), load());
            crossCheck.tick();
        } else if (!haltNoted && !log.halted().isEmpty()) {
            haltNoted = true;
            event("halted", label(), log.halted());
        }
    }

    @Override
    public void progressed() {
        longSteps.progressed();
    }

    private void beatNow() {
        for (String member : topology.members(group)) {
            Link link = member.equals(server) || !log.elected() ? null : peers.linkTo(peers.peer(member, group));
            if (link != null) {
                // Round 0 confirms no read.
                link.sendNow(new LogFrame.Heartbeat(log.term(), 0));
            }
        }
    }

    private Credits.Load load() {
        return new Credits.Load(
                leaders.groups().size(),
                env.inboxNanos(),
                batches.stallNanos(),
                batches.pendingBytes(),
                headroom.inboundBytes());
    }

    @Override
    public void receive(Link link, Frame frame) {
        if (freeze.drops(link, frame)) {
            return;
        }
        if (link.peer().role() != Identity.Role.HOST) {
            dispatch(link, frame);
        } else if (hostTraffic.turnsAway(link)) {
            link.close();
            closed(link);
        } else {
            dispatch(link, frame);
            long weight = link.takeReadWeight();
            if (leading && topology.host(link.peer().name()) != null) {
                hostTraffic.handled(link, weight);
            }
        }
    }

    private void afterIntakeCommits(Runnable action) {
        service.flush();
        batches.afterCommit(action);
    }

    private void dispatch(Link link, Frame frame) {
        Identity.Role role = link.peer().role();
        if (link.peer().isClient() && !(frame instanceof CallFrame.Call)) {
            return;
        }
        if (role == Identity.Role.SERVER
                && !(frame instanceof CallFrame.Call)
                && hasLeftForGood(link.peer().name(), link.peerGroup())) {
            return;
        }
        if (frame instanceof Testimony testimony && strangers.turnsAway(link, testimony)) {
            return;
        }
        if (frame instanceof Testimony testimony && !witnesses.hear(link, testimony)) {
            serve(false);
        }
        if (frame instanceof CallFrame.Call call) {
            answer(link, call);
        } else if (role == Identity.Role.SERVER && link.peerGroup() != Link.SUPERVISOR) {
            fromMember(peers.heard(link), link, frame);
        } else if (role == Identity.Role.SERVER) {
            service.receive(link, frame);
        } else if (role == Identity.Role.HOST && !leaderTransfer.gauge.takes(link, frame)) {
            service.receive(link, frame);
        }
    }

    @Override
    public boolean readsInPlace(int tag) {
        return service.readsInPlace(tag);
    }

    private void fromMember(Peers.Peer peer, Link link, Frame frame) {
        switch (frame) {
            case LogFrame logFrame -> {
                if (peer.group == group && !mayBeReplacedFounder(peer.server) && fence.admits(peer.server)) {
                    log.receive(peer.server, logFrame);
                    if (leading && log.halting()) {
                        serve(false);
                    }
                }
            }
            case GroupFrame.Hearing hearing -> leaderTransfer.heard(peer.server, hearing);
            case GroupFrame.Unreachable complaint -> health.heard(peer.server, complaint);
            case GroupFrame.Briefing briefing -> {
                if (peer.group == group) {
                    service.briefed(briefing);
                }
            }
            case GroupFrame.Prepare(Map<Integer, String> table) -> standbyLinks.prepare(table, env.nanos());
            case GroupFrame.AskBriefed(long nanos, int pieces) ->
                link.send(
                        new GroupFrame.Briefed(nanos, pieces, standbyLinks.linked(env.nanos()), service.hostsHeard()));
            case GroupFrame.Briefed answer -> leaderTransfer.heard(peer.server, answer);
            case GroupFrame.Marked marked -> fromMember(peer, link, asRead(cut.take(link, marked)));
            case GroupFrame.MarkSeen seen -> cut.take(link, seen);
            case GroupFrame.AskTime ask -> link.send(steadyClock.answer(ask));
            case GroupFrame.Time time -> {
                if (peer.group == group) {
                    steadyClock.heard(peer.server, time, inOffice);
                }
            }
            case GroupFrame.MemoryUse use -> headroom.heard(peer.server, use);
            case GroupFrame.Remember later -> seen.replace(peer.group, later.judgedSeal(), later.landmark());
            case GroupFrame.Check check -> {
                if (leading) {
                    leaders.answer(peer, check);
                }
            }
            case GroupFrame.Checked answer -> {
                if (leading) {
                    crossCheck.answered(peer.group, answer);
                }
            }
            case GroupFrame.Met answer -> {
                if (leading) {
                    crossCheck.answered(answer).stream()
                            .filter(leaders::connected)
                            .forEach(service::leaderChanged);
                }
            }
            case GroupFrame.AskCredit(long bytes) -> leaders.askedForCredit(peer.group, bytes);
            case GroupFrame.Scouting scouting -> {
                if (leading) {
                    link.send(leaders.announcement(peer.group), scouting.leisurely() ? Frame.LEISURE_NANOS : 0);
                }
                nameLeader(link);
            }
            case GroupFrame.LedBy word -> leaders.redirected(peer.group, word);
            case GroupFrame.Leading announcement -> {
                boolean scouted = standbyLinks.answered(peer.group);
                if (leaders.announced(peer, announcement) && leading) {
                    crossCheck.meet(peer.group);
                    service.leaderChanged(peer.group);
                }
                // A scout's answer needs none.
                if (!scouted) {
                    nameLeader(link);
                }
            }
            default -> service.receive(link, frame);
        }
    }

    /** For another group's member that has looked for the leader here. */
    private void nameLeader(Link link) {
        String leader = log.leader();
        if (leader != null && !leader.equals(server) && env.levels().has(Feature.ANSWERED_BRIEFINGS)) {
            link.send(new GroupFrame.LedBy(leader, log.term()));
        }
    }

    /** A server is revoked only once all its groups have moved. Two that a depot was founded without may have a log of their own. */
    private boolean hasLeftForGood(String other, int itsGroup) {
        ClusterMap.Group listed = topology.map().retiring().contains(other) ? topology.group(itsGroup) : null;
        return listed != null
                && !listed.runsOn(other)
                && !(itsGroup == group && log.status().voters().contains(other));
    }

    /** With the votes of empty members, such a one could found a second log beside that of the depot's present founders. */
    private boolean mayBeReplacedFounder(String other) {
        return log.lastIndex() == 0
                && topology.map().groups().stream()
                        .anyMatch(each ->
                                each.id() == group && each.kind() == ClusterMap.Kind.DEPOT && !each.runsOn(other));
    }

    /** As its link would have given it, since a service takes some frames only as bytes. */
    private Frame asRead(Frame frame) {
        byte[] bytes = Codec.of(Frame.class).encode(frame);
        FrameBytes undecoded = new FrameBytes().at(bytes, 0, bytes.length);
        return service.readsInPlace(undecoded.tag()) ? undecoded : frame;
    }

    private void answer(Link link, CallFrame.Call call) {
        Identity peer = link.peer();
        Identity caller = peer.role() == Identity.Role.SERVER && call.onBehalfOf() != null ? call.onBehalfOf() : peer;
        Request request = call.request();
        Answer denial = isDeviceEvent(caller, request) ? null : Access.refusal(caller, request, topology);
        if (topology.bars(caller)) {
            // A gateway that was away may not know yet.
            link.send(CallFrame.Return.of(call.id(), ServerAnswer.Refused.revoked(caller)));
        } else if (denial != null) {
            link.send(mayLackGrant(caller, request) ? notLeader(call.id()) : CallFrame.Return.of(call.id(), denial));
        } else if (request instanceof AgentRequest
                && request.right() != Right.READ
                && caller.isClient()
                && topology.host(caller.name()) != null) {
            // The roster does not know clients' names, and an agent could not tell this one's mail from that host's
            // events.
            link.send(CallFrame.Return.of(
                    call.id(),
                    new ServerAnswer.Refused(
                            Problem.DENIED, caller.name() + " is a host's name; give this client another name")));
        } else if (isDeviceEvent(caller, request) && topology.host(caller.name()) == null) {
            // A join token names such a host. So does one that has just been added, which tries again.
            link.send(CallFrame.Return.of(
                    call.id(),
                    new ServerAnswer.Refused(Problem.OVERLOADED, "the map has no host " + caller.name() + " yet")));
        } else if (request instanceof ServerRequest.GetStatus || request instanceof ServerRequest.GetEvents) {
            account(
                    request instanceof ServerRequest.GetEvents,
                    answer -> link.send(CallFrame.Return.of(call.id(), Discretion.shown(answer, caller, topology))));
        } else if (request instanceof BackupRequest backup && backups.canAnswer(backup)) {
            backups.answer(link, call.id(), backup);

        } else if (request instanceof HoldRequest.Recall) {
            link.send(CallFrame.Return.of(call.id(), service.holds()));
        } else if (request instanceof ServerRequest.TrustDisk(long boot, boolean acceptLoss)) {
            link.send(CallFrame.Return.of(call.id(), trustDisk(boot, acceptLoss)));
        } else if (leading) {
            answerAsLeader(link, call.id(), caller, request);
        } else if (!log.halted().isEmpty()) {
            link.send(CallFrame.Return.of(call.id(), Objects.requireNonNull(haltRefusal())));
        } else {
            link.send(notLeader(call.id()));
        }
    }

    private CallFrame.NotLeader notLeader(long id) {
        return new CallFrame.NotLeader(id, leading ? "" : Objects.requireNonNullElse(log.leader(), ""), log.term());
    }

    /** Only a leader whose map is as new as its log can be sure that there is no grant. Otherwise the caller goes on asking. */
    private boolean mayLackGrant(Identity caller, Request request) {
        boolean granting =
                caller.role() == Identity.Role.GRANTED || topology.map().policy() != null;
        boolean forAnyMember = request instanceof ServerRequest.GetStatus
                || request instanceof ServerRequest.GetEvents
                || request instanceof ServerRequest.TrustDisk;
        return caller.isClient()
                && request.right().grantable()
                && !forAnyMember
                && (leading ? mapLacksRevocation() : granting && log.halted().isEmpty());
    }

    private static boolean isDeviceEvent(Identity caller, Request request) {
        return caller.role() == Identity.Role.HOST
                && request instanceof AgentRequest.ToAgent toAgent
                && toAgent.op() instanceof AgentRequest.Ingest;
    }

    private void answerAsLeader(Link link, long id, Identity caller, Request request) {
        int needed = request instanceof ServerRequest.CommitRevocations(int count) ? count : state.revocations();
        if (caller.role() != Identity.Role.SERVER && topology.revocations() < needed) {
            // Its map lacks a revocation, which may be this caller's. The caller goes on asking.
            link.send(new CallFrame.NotLeader(id, "", log.term()));
        } else if (request instanceof ServerRequest.CommitRevocations) {
            batches.afterCommit(() -> link.send(CallFrame.Return.of(id, new ServerAnswer.Done())));
        } else if (request instanceof ServerRequest.RecordsWait word) {
            link.send(CallFrame.Return.of(id, sourceWaits.told(caller, word)));
        } else if (request instanceof HoldRequest.Place place && env.levels().has(Feature.CONFINED_HOLDS)) {
            service.call(link, id, caller, place.limitedTo(caller, topology));
        } else {
            service.call(link, id, caller, request);
        }
    }

    /** Gives its events or else its status, perhaps later or never. Only on this member's thread. */
    public void account(boolean ofEvents, Consumer<Answer> answer) {
        if (freeze.holds()) {
            return;
        } else if (ofEvents) {
            answer.accept(new ServerAnswer.Events(List.copyOf(events.latest())));
        } else {
            service.depotStatus(depot -> answer.accept(status(depot)));
        }
    }

    private Answer trustDisk(long boot, boolean acceptLoss) {
        if (boot != log.status().boot()) {
            return new ServerAnswer.Refused(
                    Problem.CONFLICT,
                    server + " is not trusted in " + label()
                            + ", since it has restarted meanwhile, perhaps on another disk. Look at its status again");
        }
        String loss = log.status().knownLoss();
        if (!loss.isEmpty() && !acceptLoss) {
            return new ServerAnswer.Refused(
                    Problem.CONFLICT,
                    server + " is not trusted in " + label() + ", since " + loss
                            + ". Bring the missing server back; or, if acknowledged mail may be lost, add --accept-loss");
        }
        log.trustDisk();
        event(
                "disk-trusted",
                label(),
                server + " counts on an operator's word" + (acceptLoss ? ", accepting loss" : ""));
        return new ServerAnswer.Done();
    }

    /** When a backup last needed this very member. Only on its thread. */
    public Optional<Long> neededByBackupAt() {
        return Optional.ofNullable(backups.neededAt);
    }

    /** As {@link ReplicatedLog#copying}, and only on this member's thread. */
    public boolean copying() {
        return log.copying();
    }

    /** Only on this member's thread. */
    public LogStatus logStatus() {
        return log.status();
    }

    /** Only on this member's thread. */
    public SiteAnswer.Member siteReport() {
        return fence.report();
    }

    /** As {@link ReplicatedLog#secret}. Only on this member's thread. */
    public String secret(String purpose) {
        return log.secret(purpose);
    }

    /** The heap that its log's entries take. Only on this member's thread. */
    public long cachedLogBytes() {
        return log.cachedBytes();
    }

    /** As {@link ServerAnswer.MemberStatus#passedOver}. Only on this member's thread. */
    public String passedOver() {
        return leaderTransfer.passedOver();
    }

    /** How it would do as a leader. Only on this member's thread. */
    public Slowness slowness() {
        return leaderTransfer.gauge.reported();
    }

    /** Only on this member's thread. */
    public Duty duty() {
        boolean settled = log.leader() != null
                && (inOffice || leaderlessNanos() < SETTLED_SILENCE_NANOS)
                && !log.copying()
                && log.commitIndex() - log.appliedIndex() < SETTLED_ENTRIES;
        return new Duty(inOffice, settled, service.turnsApplied());
    }

    /** Begins a planned handover to that member, whatever the map says, if it can. Only on this member's thread. */
    public void handOverTo(String member) {
        leaderTransfer.handOverTo(member);
    }

    /** By name. Only on this member's thread. */
    public Map<String, Long> counters() {
        counters[Counter.LOG_ENTRIES.ordinal()] = batches.proposedEntries();
        counters[Counter.LOG_BYTES.ordinal()] = batches.proposedBytes();
        RelayBoard relays = env.relays();
        counters[Counter.RELAY_FRAMES_SENT.ordinal()] += relays.sent.getAndSet(0);
        counters[Counter.RELAY_FRAMES_PASSED.ordinal()] += relays.passed.getAndSet(0);
        counters[Counter.RELAY_FRAMES_DROPPED.ordinal()] += relays.dropped.getAndSet(0);
        counters[Counter.RELAY_FALLBACKS.ordinal()] += relays.fallbacks.getAndSet(0);
        counters[Counter.RELAYS_SHUNNED.ordinal()] += relays.shunned.getAndSet(0);
        Map<String, Long> named = new LinkedHashMap<>();
        for (Counter counter : Counter.values()) {
            named.put(counter.name(), counters[counter.ordinal()]);
        }
        return named;
    }

    @Override
    public SourceWaits sourceWaits() {
        return sourceWaits;
    }

    private ServerAnswer.MemberStatus status(@Nullable DepotStatus depot) {
        return new ServerAnswer.MemberStatus(
                group,
                server,
                inOffice,
                log.status(),
                counters(),
                service.agents(),
                depot,
                service.rosterStatus(),
                leaderTransfer.passedOver(),
                leading ? crossCheck.overdue() : List.of(),
                Stream.of(sourceWaits.alerts().stream(), health.alerts().stream(), fence.alerts(), strangers.alerts())
                        .flatMap(alerts -> alerts)
                        .toList());
    }

    @Override
    public void arriving(Link link) {
        if (link.peer().role() != Identity.Role.SERVER || link.peerGroup() == Link.SUPERVISOR) {
            service.arriving(link);
        } else if (peers.heard(link).group == group) {
            log.arriving(link.peer().name());
        }
    }

    @Override
    public void closed(Link link) {
        Identity.Role role = link.peer().role();
        if (role == Identity.Role.SERVER || role == Identity.Role.HOST) {
            count(Counter.LINKS_ENDED);
        }
        cut.closed(link);
        backups.closed(link);
        freeze.closed(link);
        Peers.Peer peer = peers.closed(link);
        if (peer == null) {
            service.closed(link);
        } else if (peer.group == group) {
            log.linkClosed(peer.server);
        } else if (leaders.closed(peer)) {
            standbyLinks.lostLeader(peer.group, env.nanos());
        }
    }

    @Override
    public void flush() {
        if (leading) {
            service.flush();
        }
        if (inOffice) {
            batches.flush(log);
        }
        leaderTransfer.beforeLog();
        log.flush();
        leaderTransfer.afterLog();
    }

    /** A leader sets its group's rhythm. A follower only answers it, so any wait there would add to every commit. */
    @Override
    public long paceNanos() {
        return leading ? batches.readPaceNanos() : 0;
    }

    @Override
    public boolean hostsMayWait() {
        return leading && batches.hostsMayWait();
    }

    @Override
    public boolean mayShareThread() {
        return service.agents() <= MOST_AGENTS_TO_SHARE || !topology.depots().contains(group);
    }

    @Override
    public int group() {
        return group;
    }

    @Override
    public String server() {
        return server;
    }

    @Override
    public Env env() {
        return env;
    }

    @Override
    public Topology topology() {
        return topology;
    }

    @Override
    public boolean mapLacksRevocation() {
        return topology.revocations() < state.revocations();
    }

    @Override
    public Observer observer() {
        return observer;
    }

    @Override
    public Tuning tuning() {
        return tuning;
    }

    @Override
    public boolean leading() {
        return leading;
    }

    @Override
    public boolean elected() {
        return log.elected();
    }

    @Override
    public long appliedCut() {
        return state.cut();
    }

    @Override
    public long term() {
        return log.term();
    }

    @Override
    public Landmark landmark() {
        return log.landmark();
    }

    @Override
    public ServerAnswer.@Nullable Refused haltRefusal() {
        String halt = log.halted();
        return halt.isEmpty()
                ? null
                : new ServerAnswer.Refused(Problem.HALTED, label() + " is halted until a restore, since " + halt);
    }

    @Override
    public Set<Integer> unchecked() {
        return crossCheck.unchecked();
    }

    @Override
    public boolean mayShipTo(int depot) {
        return connected(depot) && crossCheck.allowsParcels(depot);
    }

    @Override
    public List<Integer> awaited() {
        return crossCheck.awaited();
    }

    @Override
    public void propose(R record) {
        Invariant.check(inOffice, "only a leader proposes");
        batches.add(record, true);
    }

    @Override
    public void proposeLazily(R record) {
        Invariant.check(leading, "only a leader proposes");
        batches.add(record, false);
    }

    @Override
    public OpenEntry proposeInPlace(boolean awaited) {
        Invariant.check(leading, "only a leader proposes");
        return batches.addInPlace(awaited);
    }

    @Override
    public void afterCommit(Runnable action) {
        batches.afterCommit(action);
    }

    @Override
    public void confirm(Runnable action) {
        // A witness or a halt stops the service while the log still leads, and so would still confirm.
        long asked = spell;
        log.confirm(() -> {
            if (spell == asked) {
                action.run();
            }
        });
    }

    @Override
    public SteadyTime steady() {
        return steadyClock.now();
    }

    @Override
    public Headroom headroom() {
        return headroom;
    }

    @Override
    public boolean overloaded() {
        return batches.overloaded();
    }

    @Override
    public void send(int target, Frame frame) {
        leaders.send(target, frame);
    }

    @Override
    public void tellRoster(Frame frame) {
        topology.members(ClusterMap.ROSTER).forEach(member -> peers.send(peers.peer(member, ClusterMap.ROSTER), frame));
    }

    @Override
    public boolean reachable(int target) {
        return target == group || leaders.reachable(target);
    }

    @Override
    public boolean connected(int target) {
        return target == group || leaders.connected(target);
    }

    @Override
    public boolean answers(int target) {
        return target == group || leaders.answers(target);
    }

    @Override
    public List<ClusterMap.Group> outOfReach() {
        return leaders.outOfReach();
    }

    @Override
    public boolean hasRoom(int target) {
        return leaders.hasRoom(target);
    }

    @Override
    public boolean justChanged(int target) {
        return leaders.justChanged(target);
    }

    @Override
    public Grant grantFrom(int target) {
        return leaders.grantFrom(target);
    }

    @Override
    public long grantTo(int sender) {
        return leaders.grantTo(sender);
    }

    @Override
    public boolean spendCredit(int target, long bytes) {
        return target == group || leaders.spendCredit(target, bytes);
    }

    @Override
    public boolean hasCreditFor(int target, long bytes, long usedBytes) {
        return target == group || leaders.hasCreditFor(target, bytes, usedBytes);
    }

    @Override
    public void took(int sender, long bytes) {
        leaders.took(sender, bytes);
    }

    @Override
    public long termOf(int target) {
        return target == group ? term() : leaders.termOf(target);
    }

    @Override
    public void tellMembers(int target, Frame frame) {
        topology.members(target).forEach(member -> peers.send(peers.peer(member, target), frame));
    }

    @Override
    public long leaderlessNanos() {
        return leaderTransfer.leaderlessNanos();
    }

    @Override
    public int reportedDown() {
        return leaders.reportedDown();
    }

    @Override
    public boolean reportedDown(int depot, String host) {
        return leaders.reportedDown(depot, host);
    }

    @Override
    public void event(String kind, String subject, String text) {
        events.record(kind, subject, text);
    }

    @Override
    public void count(Counter counter) {
        counters[counter.ordinal()]++;
    }

    /** Starts or ends the service's lead. Either way nobody hears of what was proposed before. */
    private void serve(boolean serves) {
        boolean served = leading;
        leading = serves;
        spell++;
        leaderTransfer.officeChanged(serves, label());
        batches.abandon();
        hostTraffic.clear();
        if (serves) {
            leaders.lead();
            crossCheck.lead();
            leaders.tick(List.of(), service.grant(Grant.USUAL), load());
            service.lead();
        } else if (served) {
            service.follow();
            leaders.follow();
        }
    }

    private final class Fellows implements ReplicatedLog.Network {
        @Override
        public void send(String member, LogFrame frame) {
            Peers.Peer peer = peers.peer(member, group);
            Link link = peers.linkTo(peer);
            greetings.greet(member, link, frame);
            GroupFrame.AskTime question = steadyClock.question(member, log.term());
            if (question != null) {
                peers.send(peers.peer(member, group), question);
            }
            // A large depot's leader takes long to leave office, and its heir need not wait for that.
            if (link != null && frame instanceof LogFrame.TakeOver) {
                link.sendNow(frame);
            } else {
                peers.send(peer, frame);
            }
        }

        @Override
        public long backlogBytes(String member) {
            return peers.backlogBytes(peers.peer(member, group));
        }
    }

    private final class Machine implements StateMachine {
        @Override
        public void apply(Slice entry) {
            batches.apply(entry);
            env.levels().met(state.format());
        }

        @Override
        public Iterator<byte[]> snapshot(int stepBytes) {
            // A server writes one snapshot of its own at a time.
            return state.snapshot(stepBytes, () -> 2 * headroom.transit());
        }

        @Override
        public long footprint() {
            return service.footprint() + service.spilledBytes();
        }

        @Override
        public long copiedBytes() {
            return service.copiedBytes();
        }

        @Override
        public long logBytes(String member) {
            return headroom.logBytes(member);
        }

        @Override
        public boolean full() {
            return service.cannotSpill() && headroom.nearlyFull();
        }

        @Override
        public BytePool pool() {
            return headroom.pool();
        }

        @Override
        public void clear() {
            state.clear();
        }

        @Override
        public void restore(byte[] chunk) {
            state.restore(chunk);
            env.levels().met(state.format());
        }

        @Override
        public boolean preparesHandover(String successor) {
            return leaderTransfer.leaveFor(successor);
        }

        @Override
        public void leadershipChanged(boolean leads) {
            if (leads == inOffice) {
                return;
            }
            inOffice = leads;
            if (leads) {
                steadyClock.lead(log.term());
            }
            event(
                    leads ? "leader-elected" : "leader-ended",
                    label(),
                    server + (leads ? " leads" : " no longer leads") + ", in term " + log.term());
            serve(leads && witnesses.allowLeading());
        }
    }
}
