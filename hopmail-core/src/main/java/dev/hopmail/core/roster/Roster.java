package dev.hopmail.core.roster;

import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Limits;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Access;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.PolicyRuns;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.group.RecordLayout;
import dev.hopmail.core.group.Service;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.hold.PollFrame;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.roster.placement.Balancer;
import dev.hopmail.core.roster.placement.Reshaping;
import dev.hopmail.core.roster.placement.Rooms;
import dev.hopmail.core.roster.placement.Shares;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.roster.state.RosterChunks;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import dev.hopmail.core.source.SpoolLife;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated cluster map, with code bundles, join tokens and the audit trail. No message passes through it.
 *
 * <p>The leader decides one request at a time, each against the committed result of the last. So two changes that are
 * each safe can never add up to an unsafe one.
 */
public final class Roster implements Service<RosterRecord> {
    private static final Answer DONE = new ServerAnswer.Done();
    /** Its own name in the audit trail. */
    public static final String SELF = "roster";

    private static final int MOST_QUEUED = 10_000;
    private static final long REVIEW_NANOS = 1_000_000_000;
    /** Just under the time that a command waits by default, so that it gets the refusal and its cause. */
    private static final long HEARING_NANOS = 8_000_000_000L;

    private final GroupContext<RosterRecord> context;
    private final Map<String, List<String>> firstDevices;
    private final ArrayDeque<Task> queue = new ArrayDeque<>();
    private final Map<Link, GroupFrame.Meeting> meetings = new LinkedHashMap<>();
    private final HostRequestBatcher hostRequests = new HostRequestBatcher();
    private final Reshaping reshaping = new Reshaping();
    private RosterState state = new RosterState();
    private final UpgradeDesk upgrades;
    private final DepotPolls polls;
    private final CanaryDesk canaries;
    private Watchers watchers;
    private Balancer balancer;
    private HoldDesk holds;
    private HostReports reports = new HostReports(0);
    private @Nullable Rollout rollout;
    /** By host, the versions of the moves that may end. They share a change of the map. */
    private final Map<String, Long> moved = new HashMap<>();

    private String policyRun = "";
    private boolean deciding;
    private long reviewedNanos;
    private long movesEndedNanos;
    private long ledSinceNanos;

    /**
     * Something to decide. The function returns its answer, which is computed after its records commit.
     *
     * @param paced holds up the next even if it changes nothing, which spaces out pieces of bundles. Operators' reads and
     *     stale orders share a confirmation instead, or racing callers would keep each other's tags stale
     */
    private record Task(
            String caller, Function<Decision, Supplier<Answer>> decide, Consumer<Answer> reply, boolean paced) {
        Task(String caller, Function<Decision, Supplier<Answer>> decide, Consumer<Answer> reply) {
            this(caller, decide, reply, true);
        }
    }

    public Roster(GroupContext<RosterRecord> context) {
        this(context, Map.of());
    }

    /** With the devices of each host, for the register of a cluster that it founds. */
    public Roster(GroupContext<RosterRecord> context, Map<String, List<String>> firstDevices) {
        this.firstDevices = firstDevices;
        this.context = context;
        this.watchers = new Watchers(context.env());
        this.holds = new HoldDesk(context);
        this.balancer = new Balancer(context);
        this.polls = new DepotPolls(context);
        this.upgrades = new UpgradeDesk(context);
        this.canaries = new CanaryDesk(context);
    }

    @Override
    public RecordLayout<RosterRecord> layout() {
        return RecordLayout.declaredBy(RosterRecord.class);
    }

    @Override
    public void apply(RosterRecord record, long micros) {
        state.apply(record, micros);
    }

    @Override
    public Iterator<byte[]> snapshot(int stepBytes) {
        return state.asRecords().stream().map(RosterChunks::encode).iterator();
    }

    @Override
    public HoldAnswer.Known holds() {
        return HoldAnswer.Known.in(state.holds.book);
    }

    @Override
    public long footprint() {
        return state.footprint() + state.locks.footprint();
    }

    @Override
    public void clear() {
        state = new RosterState();
    }

    @Override
    public void restore(byte[] chunk) {
        state.apply(RosterChunks.decode(chunk), 0);
    }

    @Override
    public void lead() {
        ledSinceNanos = context.env().nanos();
        watchers = new Watchers(context.env());
        holds = new HoldDesk(context);
        policyRun = PolicyRuns.run(context.term(), context.env().micros());
        balancer = new Balancer(context);
        movesEndedNanos = context.env().nanos();
        reports = new HostReports(context.env().random().nextLong() | 1);
        upgrades.lead(state);
        long own = context.env().eras().own().number();
        if (!state.founded()) {
            // Not from the clock, or a roster that has lost all its disks would outrank its own cluster.
            ClusterMap seed = context.topology().map();
            ClusterMap first = seed.era() != 0 ? seed : seed.inEra(Math.max(own, Era.FIRST), List.of());
            decideAlone(decision -> {
                // First, so that a roster with a map and no register is always one of an earlier release.
                new DeviceChanges(decision).open(firstDevices, "as the machines file lists them");
                decision.records.add(new RosterRecord.Founded(first));
            });
        } else if (state.map().era() == 0) {
            long era = own != 0
                    ? own
                    : Era.after(Era.FIRST, context.env().micros(), context.env().random());
            decideAlone(decision -> decision.records.add(new RosterRecord.EraTaken(era)));
        }
        if (state.founded() && !state.register.opened()) {
            decideAlone(decision -> new DeviceChanges(decision)
                    .open(state.directory.uncontested(), "each to the only host that reported it before the upgrade"));
        }
    }

    @Override
    public void follow() {
        canaries.follow();
        rollout = null;
        queue.clear();
        hostRequests.forget();
        polls.forget();
        deciding = false;
    }

    @Override
    public void call(Link link, long id, Identity caller, Request request) {
        Request change = request instanceof RosterRequest.Order order ? order.change() : request;
        DepotPoll poll = isDue(request) ? polls.begin(state, change) : polls.none();
        Consumer<Answer> reply = answer -> {
            polls.end(poll);
            link.send(CallFrame.Return.of(
                    id,
                    answer instanceof RosterAnswer.Locks locks
                            ? LockDesk.shown(locks, caller, state.topology())
                            : readableBy(link, answer)));
        };
        long askedNanos = context.env().nanos();
        BooleanSupplier polled = () -> polls.pursue(state, change, poll);
        Task task = new Task(
                caller.name(),
                decision -> {
                    Answer denial = denial(caller, request);
                    return denial != null
                            ? constant(denial)
                            : request instanceof RosterRequest.Order order
                                    ? decideOrder(decision, order, poll)
                                    : decide(decision, request, poll);
                },
                answer -> {
                    if (change instanceof RosterRequest.AddHosts add && answer.equals(DONE)) {
                        answerOnceKnown(add, askedNanos, reply);
                    } else {
                        reply.accept(answer);
                    }
                },
                request instanceof SupervisorRequest.FetchPiece);
        if (change instanceof RosterRequest.RemoveServer
                || change instanceof RosterRequest.AddHosts
                || change instanceof RosterRequest.Finalize
                || change instanceof RosterRequest.SetGroupSize
                || change instanceof RosterRequest.SetNear) {
            BooleanSupplier heard = change instanceof RosterRequest.RemoveServer remove
                    ? () -> !isDue(request) || (hasHeard(remove.heir()) && hasHeardGroupsOf(remove.name(), askedNanos))
                    : () -> polled.getAsBoolean() && hasHeard("");
            onceHeard(heard, context.term(), askedNanos, () -> enqueue(task));
        } else if (polled.getAsBoolean()) {
            enqueue(task);
        } else {
            onceHeard(polled, context.term(), askedNanos, () -> enqueue(task));
        }
    }

    /** A command of 0.7.0 counts this map's entries, to learn when every group goes by its change. */
    private static Answer readableBy(Link link, Answer answer) {
        return answer instanceof ServerAnswer.CurrentMap(ClusterMap map)
                        && !Feature.BOUNDED_LISTS.existsAt(link.peerRelease().newest())
                ? new ServerAnswer.CurrentMap(map.withLists(
                        map.servers(), map.groups(), map.hosts(), map.retiring(), PolicyRuns.spelledOut(map.revoked())))
                : answer;
    }

    private boolean isDue(Request request) {
        return state.founded()
                && (!(request instanceof RosterRequest.Order order)
                        || (state.orders.earlier(order) == null && state.orders.objection(order) == null));
    }

    private void answerOnceKnown(RosterRequest.AddHosts add, long askedNanos, Consumer<Answer> reply) {
        NewHostCheck check = new NewHostCheck(state, add.hosts(), polls, holds);
        onceHeard(check::pursue, context.term(), askedNanos, () -> {
            polls.end(check.poll);
            reply.accept(check.answer(DONE));
        });
    }

    /** A request's turn may come just after its caller has lost its rights, which no server's map shows yet. */
    private @Nullable Answer denial(Identity caller, Request request) {
        if (!state.founded()) {
            return null;
        } else if (state.topology().revokes(caller)) {
            return ServerAnswer.Refused.revoked(caller);
        }
        Hold freed = request instanceof HoldRequest.Release release
                ? state.holds.book.active().get(release.id())
                : null;
        return Access.refusal(
                caller, freed == null ? request.need() : HoldRequest.needToRelease(freed, caller), state.topology());
    }

    /** Placing a group needs to know who is up, and after a start or an election a server takes a moment to be heard. */
    private void onceHeard(BooleanSupplier heard, long term, long sinceNanos, Runnable then) {
        if (!context.leading() || context.term() != term) {
            return;
        }
        if ((state.founded() && heard.getAsBoolean()) || context.env().nanos() - sinceNanos > HEARING_NANOS) {
            then.run();
        } else {
            context.env().schedule(GroupContext.TICK_NANOS, () -> onceHeard(heard, term, sinceNanos, then));
        }
    }

    /** A group that has only just formed takes two heartbeats to be reported. One whose members all run is about to form. */
    private boolean hasHeardGroupsOf(String server, long askedNanos) {
        boolean waited = watchers.complete() && context.env().nanos() - askedNanos > 5 * RosterFrame.HEARTBEAT_NANOS;
        return state.map().groups().stream()
                .filter(group -> group.members().contains(server) && !Decision.canMove(group, watchers.formed))
                .allMatch(group -> waited && !watchers.working().containsAll(group.members()));
    }

    /** Whether that server has been heard, or without a name, all that are likely to be. */
    private boolean hasHeard(String heir) {
        Set<String> up = watchers.up();
        Stream<String> unheard =
                state.map().servers().stream().map(ClusterMap.Server::name).filter(name -> !up.contains(name));
        return heir.isEmpty() ? watchers.complete() || unheard.findAny().isEmpty() : unheard.noneMatch(heir::equals);
    }

    private Supplier<Answer> decideOrder(Decision decision, RosterRequest.Order order, DepotPoll poll) {
        RosterRecord.Ordered decided = state.orders.earlier(order);
        if (decided == null) {
            Answer objection = state.orders.objection(order);
            if (objection != null) {
                return constant(objection);
            }
            // A refusal is recorded too, or a late copy could be obeyed once its cause has gone.
            decided = obey(decision, order, poll);
            decision.records.add(decided);
        }
        if (!decided.problem().isEmpty()) {
            return constant(new ServerAnswer.Refused(Problem.valueOf(decided.problem()), decided.detail()));
        }
        return switch (order.change()) {
            case RosterRequest.Deploy _,
                    RosterRequest.Activate _,
                    RosterRequest.StartCanary _,
                    RosterRequest.EndCanary _ -> state::bundles;
            default -> constant(DONE);
        };
    }

    private RosterRecord.Ordered obey(Decision decision, RosterRequest.Order order, DepotPoll poll) {
        try {
            change(decision, order.change(), poll);
            return new RosterRecord.Ordered(order.after() + 1, order.token(), "", "");
        } catch (HopmailException | IllegalArgumentException thrown) {
            ServerAnswer.Refused refusal = decision.refuse(thrown);
            return new RosterRecord.Ordered(
                    order.after() + 1, order.token(), refusal.problem().name(), refusal.detail());
        }
    }

    private void change(Decision decision, RosterRequest.Change change, DepotPoll poll) {
        switch (change) {
            case RosterRequest.AddServer add -> new ServerChanges(decision).add(add.server(), add.share());
            case RosterRequest.RemoveServer remove ->
                new ServerChanges(decision)
                        .remove(
                                remove.name(),
                                remove.heir().isEmpty() ? List.of() : List.of(remove.heir()),
                                watchers.working());
            case RosterRequest.SetGroupSize set -> Reshaping.setSize(decision, set.size(), watchers.working());
            case RosterRequest.SetNear set -> Reshaping.setNear(decision, set, watchers.working());
            case RosterRequest.AddHosts add ->
                new HostChanges(decision, possibleFounders()).add(add.hosts(), add.newDistrict(), poll);
            case RosterRequest.RemoveHosts remove ->
                new HostChanges(decision, watchers.working()).remove(remove.hosts(), poll);
            case RosterRequest.MoveHosts move ->
                new HostChanges(decision, possibleFounders()).move(move.hosts(), move.depot());
            case RosterRequest.SetBalancing set -> Balancer.set(decision, set.on());
            case RosterRequest.Drain drain ->
                new HostChanges(decision, watchers.working()).drain(drain.hosts(), drain.draining());
            case RosterRequest.AssignDevices assign -> new DeviceChanges(decision).assign(assign, poll);
            case RosterRequest.UnassignDevices unassign ->
                new DeviceChanges(decision).unassign(unassign.devices(), poll);
            case RosterRequest.Allow allow -> new AccessChanges(decision).allow(allow.grant(), allow.allowed());
            case RosterRequest.GrantRights order -> new PolicyChanges(decision, policyRun).grant(order);
            case RosterRequest.SetSignOn set -> new PolicyChanges(decision, policyRun).signOn(set.provider());
            case RosterRequest.RequireApproval order -> new PolicyChanges(decision, policyRun).requireApproval(order);
            case RosterRequest.PutToken token -> new AccessChanges(decision).put(token, context.headroom());
            case RosterRequest.Unlock unlock -> LockDesk.unlock(decision, unlock);
            case RosterRequest.Finalize order -> upgrades.finalise(decision, order, watchers.up());
            case RosterRequest.Decline decline -> throw new HopmailException(decline.problem(), decline.detail());
            case RosterRequest.Note note -> decision.audit(note.action(), note.subject(), note.detail());
            case RosterRequest.StartCanary start -> new CanaryChanges(decision).start(start);
            case RosterRequest.EndCanary end -> new CanaryChanges(decision).end(end);
            case RosterRequest.Deploy deploy -> new BundleChanges(decision).deploy(deploy);
            case RosterRequest.Activate activate -> new BundleChanges(decision).activate(activate.version());
        }
    }

    /** A server that a failover has fenced may run, but can found nothing. */
    private Set<String> possibleFounders() {
        String alone = context.env().eras().failovers().history().alone();
        return Set.copyOf(state.topology().sites().at(alone, List.copyOf(watchers.working())));
    }

    private Supplier<Answer> decide(Decision decision, Request request, DepotPoll poll) {
        switch (request) {
            case RosterRequest.Revoke revoke -> new AccessChanges(decision).revoke(revoke.entry(), poll);
            case SupervisorRequest.Audit entry -> decision.auditOnce(entry.action(), entry.subject(), entry.detail());
            case BackupRequest.NoteCut cut ->
                Optional.ofNullable(NewestBackup.note(state, cut, context.env().micros()))
                        .ifPresent(decision.records::add);
            case RosterRequest.PutPiece piece -> new BundleChanges(decision).put(piece, context.headroom());
            default -> {
                return decideWithAnswer(decision, request);
            }
        }
        return () -> DONE;
    }

    private Supplier<Answer> decideWithAnswer(Decision decision, Request request) {
        return switch (request) {
            case RosterRequest.CountOrders _ -> constant(new RosterAnswer.Count(state.orders.count()));
            case SupervisorRequest.ReadVersion _ -> () -> new RosterAnswer.Version(state.version());
            case RosterRequest.SwapBridgeNote swap -> constant(BridgeDesk.swap(decision, swap));
            case HoldRequest ofHolds -> HoldDesk.decide(decision, ofHolds);
            case RosterRequest.ListLocks query -> () -> LockDesk.list(state, query);
            case RosterRequest.ListBundles _ -> () -> canaries.bundles(state);
            case RosterRequest.ListDevices list -> () -> state.directory.list(list, state.map());
            case RosterRequest.ReadUpgrade _ -> () -> upgrades.summary(state);
            case RosterRequest.ListProcesses list -> () -> upgrades.list(state, list);
            case RosterRequest.ReadMap _ -> () -> new ServerAnswer.CurrentMap(state.map());
            case RosterRequest.ReadMapUpdate get ->
                () -> new ServerAnswer.MapNews(state.maps().since(get.have()));
            case ServerRequest.GetAudit _ -> () -> state.audit.latest();
            case ServerRequest.ReadAudit read -> () -> state.audit.read(read);
            case SupervisorRequest.FetchPiece fetch -> constant(BundleChanges.fetch(state.shelf, fetch));

            default ->
                throw new IllegalArgumentException(
                        "the roster does not answer " + request.getClass().getSimpleName());
        };
    }

    private static Supplier<Answer> constant(Answer answer) {
        return () -> answer;
    }

    private void decideAlone(Consumer<Decision> change) {
        enqueue(new Task(
                SELF,
                decision -> {
                    change.accept(decision);
                    return () -> DONE;
                },
                _ -> {}));
    }

    private void advise(String part, Consumer<Decision> round) {
        decideAlone(decision -> balancer.advise(part, decision, round));
    }

    private void enqueue(Task task) {
        if (queue.size() >= MOST_QUEUED) {
            task.reply()
                    .accept(new ServerAnswer.Refused(Problem.OVERLOADED, "the roster has too many changes waiting"));
            return;
        }
        queue.add(task);
        decideNext();
    }

    private void decideNext() {
        while (!deciding && !queue.isEmpty()) {
            decideTask(queue.remove());
        }
    }

    private void decideTask(Task task) {
        deciding = true;
        Decision decision = new Decision(
                state,
                watchers.formed,
                new Rooms(state, watchers::memoryOf),
                task.caller(),
                context.env().micros());
        Supplier<Answer> answer = decideOrRefuse(task, decision);
        Runnable reply = () -> task.reply().accept(answer.get());
        Runnable finish = () -> {
            reply.run();
            deciding = false;
            decideNext();
        };
        if (!decision.records.isEmpty()) {
            decision.records.forEach(context::propose);
            context.afterCommit(finish);
        } else if (task.paced()) {
            context.confirm(finish);
        } else {
            context.confirm(reply);
            deciding = false;
        }
    }

    private static Supplier<Answer> decideOrRefuse(Task task, Decision decision) {
        try {
            return task.decide().apply(decision);
        } catch (HopmailException | IllegalArgumentException thrown) {
            return constant(decision.refuse(thrown));
        }
    }

    @Override
    public void receive(Link link, Frame frame) {
        if (link.peer().role() != Identity.Role.SERVER) {
            return;
        }
        if (frame instanceof DistrictFrame || frame instanceof HoldFrame || frame instanceof PollFrame) {
            link.send(new DistrictFrame.Noted());
        }
        if (frame instanceof RosterFrame.Watch watch) {
            watch(link, watch);
        } else if (frame instanceof RosterFrame.Fetched fetched && rollout != null) {
            rollout.heard(link.peerGroup(), fetched);
        } else if (frame instanceof RosterFrame.CanaryHealth health) {
            canaries.heard(link.peerGroup(), health);
        } else if (frame instanceof RosterFrame.TooOld(Identity who, Release release) && context.leading()) {
            // The bearer of a join token passes for a host.
            if (context.topology().server(who.name()) != null
                    || context.topology().host(who.name()) != null) {
                upgrades.reported(state, who, release);
            }
        } else if (frame instanceof GroupFrame.Meeting meeting) {
            meetings.put(link, meeting);
            answerMeetings();
        } else if (frame instanceof GroupFrame.Lagging(String why)) {
            balancer.surveyor.lags(link.peer().name(), link.peerGroup(), why);
        } else if (frame instanceof RosterFrame.Vitals vitals) {
            balancer.surveyor.heard(link.peer().name(), vitals);
        } else if (frame instanceof DistrictFrame.Moved(String host, long version) && context.leading()) {
            moved.merge(host, version, Math::max);
        } else if (frame instanceof DistrictFrame.Work report && context.leading()) {
            balancer.surveyor.heard(
                    link.peerGroup(),
                    link.peer().name(),
                    report,
                    context.topology().district(link.peerGroup()).size());
        } else if (frame instanceof DistrictFrame.Stuck stuck && context.leading() && state.founded()) {
            decideAlone(decision -> balancer.callOff(decision, watchers.working(), stuck));
        } else if (frame instanceof HoldFrame.Ask ask && context.leading() && state.founded()) {
            polls.heard(link.peerGroup(), ask);
            exchangeHolds(link, ask);
        } else if (frame instanceof PollFrame.Word word) {
            polls.heard(link.peerGroup(), word);
        } else if (frame instanceof HoldFrame.AskLocks question && context.leading() && state.founded()) {
            link.send(LockDesk.sort(state, question));
        } else if (frame instanceof HoldFrame.Locate question && context.leading() && state.founded()) {
            link.send(HoldDesk.locate(state, question));
        } else if (frame instanceof RosterFrame.Relay relay && context.leading()) {
            relayed(
                    relay.caller().name(),
                    relay.request(),
                    answer -> link.send(CallFrame.Return.of(relay.id(), answer)));
        }
    }

    private void exchangeHolds(Link link, HoldFrame.Ask ask) {
        if (holds.asked(state, link.peerGroup(), ask)) {
            enqueue(new Task(
                    SELF,
                    decision -> {
                        HoldDesk.reconcile(decision, ask);
                        return () -> DONE;
                    },
                    answer -> {
                        // A refusal comes without a quorum's word that this member still leads.
                        if (answer.equals(DONE)) {
                            link.send(HoldDesk.book(state, ask));
                        }
                    },
                    false));
        } else {
            link.send(new HoldFrame.Current(ask.version()));
        }
    }

    /** Each is kept until it can be answered, since homes and the roster start together and creations wait. */
    private void answerMeetings() {
        if (context.leading() && state.founded()) {
            meetings.forEach(this::meet);
            meetings.clear();
        }
    }

    private void meet(Link link, GroupFrame.Meeting meeting) {
        Runnable answer = () -> link.send(new GroupFrame.Met(meeting.boot(), state.version(), List.copyOf(state.met)));
        if (state.met.containsAll(meeting.depots())) {
            context.confirm(answer);
        } else {
            context.propose(new RosterRecord.DepotsMet(meeting.depots()));
            context.afterCommit(answer);
        }
    }

    /** The directory's requests depend on no decision, and a whole fleet's must not queue ahead of an operator's. */
    private void relayed(String caller, SupervisorRequest request, Consumer<Answer> reply) {
        if (request instanceof SupervisorRequest.Report && !isHost(caller)) {
            context.confirm(() -> reply.accept(
                    isHost(caller)
                            ? new RosterAnswer.Count(0)
                            : new ServerAnswer.Refused(Problem.DENIED, "there is no host named " + caller)));
            return;
        }
        if (request instanceof SupervisorRequest.Report report && !reports.admit(caller, report)) {
            reply.accept(new RosterAnswer.Count(reports.count(caller, report)));
            return;
        }
        switch (request) {
            case SupervisorRequest.Describe describe -> {
                upgrades.reported(state, new Identity(Identity.Role.HOST, caller), describe.release());
                describe(
                        new RosterRecord.Described(
                                caller,
                                StrayStations.sifted(describe.profile(), newestTopology()),
                                state.knowsSpools() ? describe.life() : SpoolLife.NONE),
                        reply);
            }
            case SupervisorRequest.CheckLocks check -> {
                // Otherwise it is asked again.
                if (state.founded() && state.map().era() != 0) {
                    LockDesk.check(context, state, caller, check, reply);
                }
            }
            // Every host says so as it starts.
            case SupervisorRequest.Stopping _
            when !reports.maybeStopping(caller) && !state.stopping.contains(caller) ->
                context.confirm(() -> reply.accept(DONE));
            case SupervisorRequest.ReadVersion _ ->
                context.confirm(() -> reply.accept(new RosterAnswer.Version(state.version())));
            case SupervisorRequest.FindHosts(List<HostFilter> filters, List<String> spools)
            when state.founded() ->
                context.confirm(() -> reply.accept(new RosterAnswer.Hosts(
                        state.directory.find(
                                filters.subList(0, Math.min(filters.size(), Limits.HOST_FILTERS)), state.map()),
                        spools.stream()
                                .limit(Limits.HOST_FILTERS)
                                .map(state.directory::firstLife)
                                .toList())));
            case SupervisorRequest.Stopping _, SupervisorRequest.Redeem _ -> {
                hostRequests.add(caller, request, reply);
                runErrands();
            }
            default -> enqueue(new Task(caller, decision -> decide(decision, request, polls.none()), reply));
        }
    }

    private void runErrands() {
        if (state.founded()
                && hostRequests.claimTurn(
                        state.map().servers().size(), context.env().nanos())) {
            // Past the queue's limit, since there is only ever one.
            queue.add(new Task(
                    SELF,
                    decision -> {
                        Runnable replies =
                                hostRequests.decide(decision, context.env().nanos());
                        return () -> {
                            replies.run();
                            return DONE;
                        };
                    },
                    _ -> {}));
            decideNext();
        }
    }

    private boolean isHost(String name) {
        return newestTopology().host(name) != null;
    }

    /** Hosts may speak before the first map has committed. */
    private Topology newestTopology() {
        return state.founded() ? state.topology() : context.topology();
    }

    private void describe(RosterRecord.Described described, Consumer<Answer> reply) {
        try {
            described.profile().checked();
        } catch (IllegalArgumentException breach) {
            reply.accept(new ServerAnswer.Refused(Problem.INVALID, String.valueOf(breach.getMessage())));
            return;
        }
        // Behind whatever an earlier run of that host said, which may not have committed yet.
        context.afterCommit(() -> {
            if (state.directory.has(described)) {
                context.confirm(() -> reply.accept(DONE));
            } else {
                context.propose(described);
                context.afterCommit(() -> reply.accept(DONE));
            }
        });
    }

    private void watch(Link link, RosterFrame.Watch watch) {
        if (!context.leading()) {
            // A follower's map is committed too, if perhaps old.
            link.send(new RosterFrame.Pulse(
                    false, state.version(), state.founded() ? state.maps().since(watch.have()) : null));
            return;
        }
        watchers.heard(link, watch);
        upgrades.reported(state, link.peer(), link.peerRelease());
        watchers.formed.addAll(watch.formed());
        link.send(new RosterFrame.Pulse(true, state.version(), null));
        List<Integer> settled = watch.settled().stream()
                .filter(id -> state.founded()
                        && Stream.ofNullable(state.topology().group(id)).noneMatch(watchers::awaitsBackup))
                .toList();
        if (!settled.isEmpty()) {
            decideAlone(decision -> new ServerChanges(decision)
                    .settle(settled, watch.have().version(), context.env().levels()));
        }
    }

    @Override
    public ServerAnswer.@Nullable RosterStatus rosterStatus() {
        if (!context.leading() || !state.founded()) {
            return null;
        }
        ServerAnswer.RosterStatus status = LockDesk.status(state);
        balancer.addTo(status);
        UpgradeDesk.addAlerts(state, status.alerts());
        canaries.addAlerts(state, status.alerts());
        HoldDesk.addAlerts(state, status.alerts());
        BridgeDesk.addAlerts(state, context.env().micros(), context.env().nanos() - ledSinceNanos, status.alerts());
        StrayStations.addAlerts(state, status.alerts());
        watchers.addAlerts(state.map(), status.alerts());
        return NewestBackup.addTo(status, state, context.env().micros());
    }

    @Override
    public void closed(Link link) {
        watchers.closed(link);
        meetings.remove(link);
    }

    private void rollOut() {
        long staged = state.stagedBundle();
        if (rollout == null || rollout.version() != staged) {
            rollout = staged == 0 ? null : new Rollout(context, staged);
        }
        RosterFrame.Fetched fleet = rollout == null ? null : rollout.tick();
        if (fleet != null) {
            decideAlone(decision -> new BundleChanges(decision).finish(fleet));
        }
    }

    @Override
    public void tick() {
        upgrades.tick(state);
        if (!context.leading() || !state.founded()) {
            return;
        }
        ClusterMap map = state.map();
        if (context.env().eras().own().none()) {
            context.env().eras().heard(map.statedEra());
        }
        answerMeetings();
        rollOut();
        holds.tick(state);
        canaries.tick(state).ifPresent(verdict -> decideAlone(decision -> new CanaryChanges(decision).follow(verdict)));
        runErrands();
        watchers.push(state.maps());
        watchers.recordChanges(map, context);
        if (!moved.isEmpty()
                && context.env().nanos() - movesEndedNanos
                        >= HostRequestBatcher.gapNanos(map.servers().size())) {
            movesEndedNanos = context.env().nanos();
            Map<String, Long> versions = Map.copyOf(moved);
            moved.clear();
            decideAlone(decision -> new HostChanges(decision, watchers.working()).finishMoves(versions));
        }
        boolean due = context.env().nanos() - reviewedNanos >= REVIEW_NANOS;
        if (!(due || balancer.alarmed()) || !watchers.complete() || deciding) {
            return;
        }
        reviewedNanos = due ? context.env().nanos() : reviewedNanos;
        if (!context.env().eras().failovers().history().alone().isEmpty()) {
            // A fenced server may run, but can neither lead nor found anything, and no group has a vote to spare.
            return;
        }
        enqueue(new Task(
                SELF,
                decision -> {
                    balancer.advise(
                            "balancing",
                            decision,
                            round -> balancer.review(round, watchers.working(), watchers.formed));
                    return () -> DONE;
                },
                _ -> {},
                false));
        if (!due) {
            return;
        }
        if (reshaping.due(map, watchers.working(), reviewedNanos)) {
            advise("reshaping", decision -> Reshaping.startMoves(decision, watchers.working(), balancer.unfit()));
        }
        if (Refounding.mayBeDue(state, watchers)) {
            decideAlone(decision -> new Refounding(decision, watchers).replaceOneFounder());
        }
        if (StrandedMoves.exist(map, watchers)) {
            advise("calling off", decision -> StrandedMoves.callOffOne(decision, watchers));
        }
        if (!state.owed.isEmpty()) {
            advise("sharing", decision -> new Shares(decision).moveOne(watchers.working()));
        }
        for (ClusterMap.Server server : map.servers()) {
            if (map.replaceAfterSeconds() > 0
                    && watchers.silentNanos(server.name()) > map.replaceAfterSeconds() * 1_000_000_000L) {
                decideAlone(
                        decision -> new ServerChanges(decision).replaceWithSpare(server.name(), watchers.working()));
            }
        }
    }
}
