package dev.hopmail.core.client;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.ApprovalRequests;
import dev.hopmail.client.Broadcast;
import dev.hopmail.client.Client;
import dev.hopmail.client.Diagnosis;
import dev.hopmail.client.Failure;
import dev.hopmail.client.FeedInfo;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.HoldList;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Location;
import dev.hopmail.client.OpenLane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourcePosition;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.AuditPage;
import dev.hopmail.core.call.Event;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.feed.Feed;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link Client}, with the calls that operators' tools need as well. Every method hands over to the node's thread. */
public final class ClientNode implements Node, Client {
    /** The least time without an answer after which {@link #status} gives up on the rest. */
    public static final Duration STATUS_QUIET = Duration.ofMillis(1_500);

    // A pipelined message may overtake the one before it, but a skipped number deserves a quick answer.
    private static final long OVERTAKING_NANOS = 1_000_000_000;

    private final Env env;
    private final Calls calls;
    private final RosterOrders rosterOrders;
    private final SourceWriters sources;
    private final Runnable onClose;
    private final Map<String, Map<String, LaneWriter>> senders = new HashMap<>();
    private final Object closeLock = new Object();
    private boolean closed;
    private final ClientPool pool = new ClientPool();

    /**
     * Makes a client.
     *
     * @param seeds the addresses of any servers
     * @param onBehalfOf for a server's gateway: the client whose role and names apply
     */
    public ClientNode(Env env, List<String> seeds, Duration timeout, @Nullable Identity onBehalfOf, Runnable onClose) {
        this.env = env;
        this.calls = new Calls(env, pool, seeds, onBehalfOf, timeout.toNanos());
        this.rosterOrders = new RosterOrders(env, calls);
        this.sources = newSources();
        this.onClose = onClose;
    }

    /** Sets who hears, on the client's thread, of each map that it is given. Before it starts, or on that thread. */
    public void onMap(Consumer<ClusterMap> listener) {
        calls.onMap(listener);
    }

    /** Keeps its map together with other clients of its cluster. Before it starts. */
    public void share(KnownMap map) {
        calls.share(map);
    }

    /** For a tool that runs on the client's thread. */
    public Env env() {
        return env;
    }

    /** Sets how many bytes of messages it may hold. Before it is used. */
    public void limitWaitingMail(long bytes) {
        pool.limitWaiting(bytes);
    }

    @Override
    public void start() {}

    @Override
    public void receive(Link link, Frame frame) {
        calls.receive(link, frame);
    }

    @Override
    public void arriving(Link link) {
        calls.arriving(link);
    }

    @Override
    public void closed(Link link) {
        calls.closed(link);
    }

    @Override
    public boolean leaveEra() {
        List<LaneWriter> writers = senders.values().stream()
                .flatMap(each -> each.values().stream())
                .toList();
        writers.forEach(LaneWriter::leaveEra);
        calls.leaveEra();
        return true;
    }

    /** Starts a call on a lane that its caller holds, unless a restore has ended that. */
    private CompletableFuture<Answer> onLane(Lane lane, Attempt call) {
        if (lane.era() != 0 && calls.era() == 0) {
            return calls.topology().thenCompose(_ -> inLanesEra(lane, call));
        }
        return inLanesEra(lane, call);
    }

    private CompletableFuture<Answer> inLanesEra(Lane lane, Attempt call) {
        return lane.era() == 0 || lane.era() == calls.era()
                ? calls.start(call)
                : CompletableFuture.failedFuture(Calls.restored());
    }

    private CompletableFuture<Answer> ask(Lane lane, AgentRequest.Op op) {
        return submit(() -> onLane(lane, calls.toAgent(Limits.checkName("an agent's", lane.agent()), op)));
    }

    /** Runs on the node's thread, and turns a rejected argument into a refusal. */
    private <T extends @Nullable Object> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> work) {
        CompletableFuture<Supplier<CompletableFuture<T>>> handed = new CompletableFuture<>();
        CompletableFuture<T> result = handed.thenCompose(task -> checked(task));
        // The caller gets a copy, so that the work is done even if it cancels that.
        return handOver(() -> handed.complete(work)) ? result.copy() : CompletableFuture.failedFuture(wasClosed());
    }

    /** The same for work that holds a message. */
    private <T extends @Nullable Object> CompletableFuture<T> submit(
            Payload message, Supplier<CompletableFuture<T>> work) {
        if (!pool.admit(message)) {
            CompletableFuture<T> refused = new CompletableFuture<>();
            refuseForRoom(refused::completeExceptionally);
            return refused;
        }
        return submit(work).whenComplete((_, _) -> pool.release(message)).copy();
    }

    /** At once, unless a callback that calls again at each refusal would so recurse until its stack overflowed. */
    private void refuseForRoom(Consumer<HopmailException> refuse) {
        if (!Callbacks.runsInline()) {
            refuse.accept(pool.refusal());
        } else if (!handOver(() -> refuse.accept(pool.refusal()))) {
            refuse.accept(wasClosed());
        }
    }

    /** Says whether the task will run. One that does runs before the closing, which ends every call. */
    private boolean handOver(Runnable task) {
        synchronized (closeLock) {
            if (!closed) {
                env.execute(task);
            }
            return !closed;
        }
    }

    private static HopmailException wasClosed() {
        return new HopmailException(Problem.INVALID, "the client is closed");
    }

    private static <T extends @Nullable Object> CompletableFuture<T> checked(Supplier<CompletableFuture<T>> work) {
        try {
            return work.get();
        } catch (IllegalArgumentException | NullPointerException e) {
            return CompletableFuture.failedFuture(invalid(e));
        }
    }

    private static HopmailException invalid(RuntimeException slip) {
        return new HopmailException(
                Problem.INVALID,
                slip instanceof NullPointerException ? "an argument is null" : String.valueOf(slip.getMessage()));
    }

    <A extends Answer> CompletableFuture<A> ask(String agent, AgentRequest.Op op, Class<A> type) {
        return submit(() -> calls.start(calls.toAgent(Limits.checkName("an agent's", agent), op)))
                .thenApply(type::cast);
    }

    private CompletableFuture<Answer> order(String agent, AgentRequest.Verb verb, String argument) {
        return order(agent, verb, () -> argument);
    }

    /** {@code argument} may refuse, on the node's thread. */
    private CompletableFuture<Answer> order(String agent, AgentRequest.Verb verb, Supplier<String> argument) {
        return submit(() -> BroadcastStop.after(
                this,
                agent,
                verb,
                newOrder(agent, verb, argument.get(), env.random().nextLong()).give()));
    }

    /** Gives an order that is judged only at that count. It fails with {@link Precondition.Failed} at any other. */
    public CompletableFuture<Answer> order(String agent, AgentRequest.Verb verb, String argument, Precondition given) {
        return inEra(
                given.era(),
                () -> BroadcastStop.after(
                        this,
                        agent,
                        verb,
                        newOrder(agent, verb, argument, given.token()).giveAfter(given.after())));
    }

    /** The same for the roster. */
    public CompletableFuture<Answer> order(RosterRequest.Change change, Precondition given) {
        return inEra(given.era(), () -> rosterOrders.give(change, given));
    }

    /** A count means nothing in another era. */
    private CompletableFuture<Answer> inEra(long era, Supplier<CompletableFuture<Answer>> order) {
        return submit(
                () -> era == calls.era() ? order.get() : CompletableFuture.failedFuture(new Precondition.Failed(true)));
    }

    /** How many orders the roster has decided. */
    public CompletableFuture<Long> rosterOrders() {
        return submit(rosterOrders::count);
    }

    private AgentOrder newOrder(String agent, AgentRequest.Verb verb, String argument, long token) {
        return new AgentOrder(env, calls, Limits.checkName("an agent's", agent), verb, argument, token);
    }

    private static CompletableFuture<Void> done(CompletableFuture<? extends Answer> answer) {
        return answer.thenAccept(_ -> {});
    }

    /** The cluster's map, fresh from a server. */
    public CompletableFuture<Topology> topology() {
        return submit(calls::topology);
    }

    /** The era that its calls go to. It asks a server only if it knows none yet. */
    @Override
    public CompletableFuture<Long> era() {
        return submit(() -> calls.era() == 0
                ? calls.topology().thenApply(_ -> calls.era())
                : CompletableFuture.completedFuture(calls.era()));
    }

    /** The roster's map, which unlike one server's is never behind. It needs the roster to have a majority. */
    public CompletableFuture<Topology> confirmedTopology() {
        return submit(() -> calls.start(calls.toConfirmMap()).thenApply(_ -> calls.knownTopology()));
    }

    /** Calls a group's leader. */
    public CompletableFuture<Answer> call(int group, Request request) {
        if (request instanceof RosterRequest.Change change) {
            return submit(() -> rosterOrders.give(change));
        }
        return submit(() -> calls.start(calls.to(new Attempt.Leader(group), request)));
    }

    /** Calls one server's member of a group, or its {@link Link#SUPERVISOR}. */
    public CompletableFuture<Answer> callMember(String server, int group, Request request) {
        return submit(() -> calls.start(calls.to(new Attempt.OneMember(server, group), request)));
    }

    /** Whether a large frame is crossing the line to that member. Only on the client's thread. */
    public boolean busyWith(String server, int group) {
        return calls.busyWith(server, group);
    }

    /** As {@link #callMember}, whatever map it has. */
    public CompletableFuture<Answer> callServer(ClusterMap.Server server, int group, Request request) {
        return submit(() -> calls.start(calls.to(new Attempt.AtAddress(server, group), request)));
    }

    /** The status of every member that answers soon. */
    public CompletableFuture<List<ServerAnswer.MemberStatus>> status() {
        return topology().thenCompose(topology -> status(topology.map()));
    }

    /** As {@link #status()}, for the members in that map. */
    public CompletableFuture<List<ServerAnswer.MemberStatus>> status(ClusterMap map) {
        return submit(() -> RollCall.take(env, calls, map));
    }

    /** One page of agents from all depots, in name order. */
    public CompletableFuture<List<AgentInfo>> agents(ServerRequest.ListAgents query) {
        return submit(() -> new Listing(this, query).agents());
    }

    /** One page of what {@link #find} names. */
    public CompletableFuture<List<String>> find(AgentFilter filter, String after, int limit) {
        return submit(() -> new Listing(this, ServerRequest.ListAgents.names(after, limit, filter)).names());
    }

    @Override
    public CompletableFuture<List<String>> find(AgentFilter filter) {
        return find(filter, "", Integer.MAX_VALUE);
    }

    @Override
    public CompletableFuture<Broadcast> broadcast(String id, AgentFilter filter, Object message) {
        Payload own = ownPayload(message);
        return submit(own, () -> new Broadcaster(this, id, filter, own).send());
    }

    @Override
    public CompletableFuture<Broadcast> broadcastStatus(String id) {
        return submit(() -> Broadcaster.progress(this, id));
    }

    @Override
    public CompletableFuture<HoldStatus> hold(HoldScope scope, String person, String reason) {
        return hold(null, scope, person, reason, HoldCalls.USUAL_WAIT);
    }

    /** The same, with another wait. A repeat with the same key and words is the same hold, and null makes a new one. */
    public CompletableFuture<HoldStatus> hold(
            @Nullable String key, HoldScope scope, String person, String reason, Duration wait) {
        return submit(() -> HoldCalls.place(
                env,
                calls,
                new HoldRequest.Place(
                        key == null ? Long.toHexString(env.random().nextLong()) : Limits.checkText("a key's", key),
                        scope,
                        person,
                        reason),
                wait));
    }

    @Override
    public CompletableFuture<HoldList> knownHolds() {
        return submit(() -> HoldCalls.list(env, calls));
    }

    @Override
    public CompletableFuture<List<Integer>> releaseHold(String id) {
        return submit(() -> HoldCalls.release(env, calls, id));
    }

    /** Operators' latest actions, oldest first. */
    public CompletableFuture<List<AuditEntry>> audit() {
        return auditTrail().thenApply(ServerAnswer.Audit::entries);
    }

    /** The same, with the number of older ones that are no longer kept. */
    public CompletableFuture<ServerAnswer.Audit> auditTrail() {
        return confirmedTopology()
                .thenCompose(topology ->
                        gather(Stream.concat(Stream.of(ClusterMap.ROSTER), topology.usedDepots().stream())
                                .map(group -> call(group, new ServerRequest.GetAudit())
                                        .thenApply(answer -> List.of((ServerAnswer.Audit) answer)))))
                .thenApply(parts -> new ServerAnswer.Audit(
                        parts.stream()
                                .flatMap(part -> part.entries().stream())
                                .sorted(Comparator.comparingLong(AuditEntry::micros))
                                .toList(),
                        parts.stream().mapToLong(ServerAnswer.Audit::dropped).sum()));
    }

    /** The audit entries after that cursor, and any gaps. The first cursor is {@link FeedPage#START}. */
    public CompletableFuture<AuditPage> auditFeed(String cursor, int limit) {
        return submit(() -> AuditFeed.read(this, cursor, limit));
    }

    /** The events that members remember, oldest first. The last is {@link Event#INCOMPLETE} if some may be missing. */
    public CompletableFuture<List<Event>> events() {
        return topology().thenCompose(_ -> submit(() -> EventList.take(env, calls)));
    }

    private static <T> CompletableFuture<List<T>> gather(Stream<CompletableFuture<List<T>>> parts) {
        List<CompletableFuture<List<T>>> started = parts.toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ ->
                        started.stream().flatMap(part -> part.join().stream()).toList());
    }

    @Override
    public CompletableFuture<Void> create(
            String name, String type, @Nullable String host, @Nullable Object firstMessage) {
        return create(name, type, host, firstMessage, () -> env.random().nextLong());
    }

    /** The same, where a repeat by the same identity with the same token succeeds too. That is drawn on the node's thread. */
    public CompletableFuture<Void> create(
            String name, String type, @Nullable String host, @Nullable Object firstMessage, LongSupplier token) {
        Payload first = firstMessage == null ? null : ownPayload(firstMessage);
        Payload held = Objects.requireNonNullElse(first, Payload.EMPTY);
        return done(submit(held, () -> {
            Limits.checkName("an agent's", name);
            Limits.checkSize(held);
            Request create =
                    new AgentRequest.Create(name, type, Objects.requireNonNullElse(host, ""), first, token.getAsLong());
            return calls.start(
                    calls.to(new Attempt.HomeOf(name), create).outlasting(Problem.OVERLOADED, Long.MAX_VALUE));
        }));
    }

    /** A message is encoded later, and again for each repeat, when its caller may have used the array for another. */
    private static Payload ownPayload(Object message) {
        return message instanceof Payload(String kind, byte[] bytes)
                ? new Payload(kind, bytes.clone())
                : Payload.of(message);
    }

    @Override
    public Sender sender(String name) {
        return new NamedSender(Limits.checkName("a sender's", name));
    }

    @Override
    public Source source(String name, long era) {
        return sources.open(name, era);
    }

    /** Those that {@link #source} opens. */
    public SourceWriters ownSources() {
        return sources;
    }

    /** Sources that keep no order with this client's others, as for one request to a gateway. They must not be told to retry. */
    public SourceWriters separateSources() {
        return newSources();
    }

    private SourceWriters newSources() {
        return new SourceWriters(env, new ClientCarrier(calls), pool, this::handOver);
    }

    @Override
    public CompletableFuture<List<SourcePosition>> sources(String agent) {
        return ask(agent, new AgentRequest.Look(AgentRequest.View.SOURCES), AgentAnswer.Sources.class)
                .thenApply(AgentAnswer.Sources::sources);
    }

    @Override
    public CompletableFuture<Void> forgetSources(String agent, String source) {
        return done(order(agent, AgentRequest.Verb.RESTART_SOURCES, () -> Limits.checkName("a source's", source)));
    }

    @Override
    public CompletableFuture<Void> forgetSourcesAcceptingRepeats(String agent, String source) {
        return done(order(agent, AgentRequest.Verb.FORGET_SOURCES, () -> Limits.checkName("a source's", source)));
    }

    @Override
    public CompletableFuture<Lane> openLane(String sender, String agent) {
        return submit(() -> calls.open(sender, agent, env.random().nextLong(), AgentRequest.Open.VACANT))
                .thenApply(AgentAnswer.Opened.class::cast)
                .thenApply(opened -> new Lane(sender, agent, opened.epoch(), opened.last(), calls.era()));
    }

    /**
     * Opens a lane only if its epoch is still that one, so that a late request fences nobody. The answer is otherwise
     * {@link AgentAnswer.Held}. A copy with the token of the lane's last opening gets that one's epoch.
     */
    public CompletableFuture<Answer> replaceLane(String sender, String agent, long epoch, long token) {
        return submit(() -> {
            Attempt call = calls.toAgent(agent, new AgentRequest.Open(sender, token, epoch));
            call.reportsHolder = true;
            return calls.start(call);
        });
    }

    @Override
    public CompletableFuture<Receipt> post(Lane lane, long number, Payload payload, @Nullable String traceparent) {
        Payload own = ownPayload(payload);
        CompletableFuture<Receipt> sent = new CompletableFuture<>();
        var _ = submit(own, () -> {
                    AgentRequest.Post post = new AgentRequest.Post(
                            lane.sender(), lane.epoch(), number, Limits.checkSize(own), traceparent);
                    return onLane(
                            lane, calls.toAgent(lane.agent(), post).outlasting(Problem.OUT_OF_ORDER, OVERTAKING_NANOS));
                })
                .whenComplete((answer, thrown) -> Futures.settle(sent, Calls.receipt(number, answer, thrown)));
        return sent;
    }

    @Override
    public CompletableFuture<Optional<Payload>> awaitReply(Lane lane, long number) {
        return ask(lane, new AgentRequest.AwaitReply(lane.sender(), lane.epoch(), number))
                .thenApply(AgentAnswer.Replied.class::cast)
                .thenApply(replied -> Optional.ofNullable(replied.reply()));
    }

    @Override
    public CompletableFuture<Void> closeLane(Lane lane) {
        return done(ask(lane, new AgentRequest.Close(lane.sender(), lane.epoch(), true)));
    }

    /** Closes a lane and keeps nothing of it, for a caller that knows the fate of all its mail. */
    public CompletableFuture<Void> forgetLane(Lane lane) {
        return done(ask(lane, new AgentRequest.Close(lane.sender(), lane.epoch(), false)));
    }

    @Override
    public CompletableFuture<FeedPage> feed(FeedQuery query, String cursor) {
        return submit(() -> new FeedRead(env, calls, query, cursor).read());
    }

    @Override
    public CompletableFuture<List<FeedInfo>> feeds() {
        return feedsAt("");
    }

    /** As {@link #feeds}, of only the partitions at that agent's home unless the name is empty. */
    public CompletableFuture<List<FeedInfo>> feedsAt(String agent) {
        return submit(() -> FeedSizes.describe(calls, agent));
    }

    /** Sets what each partition of a feed keeps. */
    public CompletableFuture<Void> keepFeed(String feed, long partitionBytes) {
        return submit(() -> FeedSizes.keep(calls, Feed.named(feed), partitionBytes));
    }

    @Override
    public CompletableFuture<Location> locate(String agent) {
        return ask(agent, new AgentRequest.Look(AgentRequest.View.LOCATION), AgentAnswer.Located.class)
                .thenApply(AgentAnswer.Located::location);
    }

    @Override
    public CompletableFuture<AgentState> read(String agent) {
        return state(agent, true, _ -> {});
    }

    /** As {@link #read} or {@link #peek}. {@code beforeLarge} hears a large state's size before it is fetched, and may throw. */
    public CompletableFuture<AgentState> state(String agent, boolean settled, LongConsumer beforeLarge) {
        AgentRequest.View view = settled ? AgentRequest.View.SETTLED_STATE : AgentRequest.View.STATE;
        return submit(() -> new PagedRead(calls, Limits.checkName("an agent's", agent), view, beforeLarge).read());
    }

    @Override
    public CompletableFuture<AgentState> peek(String agent) {
        return state(agent, false, _ -> {});
    }

    @Override
    public CompletableFuture<AgentInfo> inspect(String agent) {
        return ask(agent, new AgentRequest.Look(AgentRequest.View.INFO), AgentAnswer.Info.class)
                .thenApply(AgentAnswer.Info::info);
    }

    @Override
    public CompletableFuture<Location> move(String agent, String host) {
        return order(agent, AgentRequest.Verb.MOVE, host)
                .thenApply(answer -> ((AgentAnswer.Located) answer).location());
    }

    @Override
    public CompletableFuture<Void> pause(String agent) {
        return done(order(agent, AgentRequest.Verb.PAUSE, ""));
    }

    @Override
    public CompletableFuture<Void> resume(String agent) {
        return done(order(agent, AgentRequest.Verb.RESUME, ""));
    }

    @Override
    public CompletableFuture<Void> retry(String agent) {
        return retryTurn(agent).thenAccept(_ -> {});
    }

    /** As {@link #retry}. False if the turn did not run, since other mail first cancelled its timer or set it again. */
    public CompletableFuture<Boolean> retryTurn(String agent) {
        return order(agent, AgentRequest.Verb.RETRY, "")
                .thenApply(answer -> !(answer instanceof AgentAnswer.Overtaken));
    }

    @Override
    public CompletableFuture<Diagnosis> diagnose(String agent) {
        return ask(agent, new AgentRequest.Look(AgentRequest.View.DIAGNOSIS), AgentAnswer.Diagnosed.class)
                .thenApply(AgentAnswer.Diagnosed::diagnosis);
    }

    @Override
    public CompletableFuture<Failure> failure(String agent, String failureId) {
        return ask(agent, new AgentRequest.ReadFailure(failureId), AgentAnswer.Failed.class)
                .thenApply(AgentAnswer.Failed::failure);
    }

    @Override
    public CompletableFuture<Void> skip(String agent, String failureId) {
        return done(order(agent, AgentRequest.Verb.SKIP, failureId));
    }

    @Override
    public CompletableFuture<Void> resend(String agent, String failureId) {
        return done(order(agent, AgentRequest.Verb.RESEND, failureId));
    }

    @Override
    public CompletableFuture<List<OpenLane>> lanes(String agent) {
        return ask(agent, new AgentRequest.Look(AgentRequest.View.LANES), AgentAnswer.OpenLanes.class)
                .thenApply(AgentAnswer.OpenLanes::lanes);
    }

    @Override
    public CompletableFuture<Void> closeLanes(String agent, String sender) {
        return done(order(agent, AgentRequest.Verb.CLOSE_LANES, () -> Limits.checkName("a sender's", sender)));
    }

    /** Makes room for new names. The closed lanes of that sender, and of those under it, start from 1 again. */
    public CompletableFuture<Void> forgetClosedLanes(String agent, String sender) {
        return done(order(agent, AgentRequest.Verb.FORGET_LANES, () -> Limits.checkName("a sender's", sender)));
    }

    @Override
    public CompletableFuture<Void> recall(String agent, @Nullable String receiver, boolean discard) {
        AgentRequest.Verb verb = discard ? AgentRequest.Verb.DISCARD : AgentRequest.Verb.RECALL;
        return done(order(agent, verb, () -> receiver == null ? "" : Limits.checkName("an agent's", receiver)));
    }

    @Override
    public CompletableFuture<Void> purge(String agent) {
        return done(order(agent, AgentRequest.Verb.PURGE, ""));
    }

    @Override
    public CompletableFuture<Void> retire(String agent) {
        return done(order(agent, AgentRequest.Verb.RETIRE, ""));
    }

    @Override
    public CompletableFuture<Void> resolveWithHostOff(String agent, String effectId) {
        return done(order(agent, AgentRequest.Verb.RESOLVE_HOST_IS_OFF, effectId));
    }

    @Override
    public CompletableFuture<Void> resolveWithPathClear(String agent, String effectId, boolean hostIsOff) {
        return done(order(agent, AgentRequest.Verb.notActed(hostIsOff, true), effectId));
    }

    @Override
    public CompletableFuture<Void> resolve(String agent, String effectId, boolean acted) {
        return done(
                order(agent, acted ? AgentRequest.Verb.RESOLVE_ACTED : AgentRequest.Verb.RESOLVE_NOT_ACTED, effectId));
    }

    @Override
    public CompletableFuture<Void> withdraw(String agent, String effectId) {
        return done(order(agent, AgentRequest.Verb.WITHDRAW, effectId));
    }

    @Override
    public CompletableFuture<ApprovalRequests> approvals() {
        return submit(() -> ApprovalListing.take(calls));
    }

    @Override
    public CompletableFuture<Void> approve(String agent, String effectId) {
        return done(order(agent, AgentRequest.Verb.APPROVE, effectId));
    }

    @Override
    public void close() {
        synchronized (closeLock) {
            if (!handOver(sources::close) || !handOver(calls::close)) {
                return;
            }
            closed = true;
        }
        onClose.run();
    }

    private final class NamedSender implements Sender {
        private final String name;

        NamedSender(String name) {
            this.name = name;
        }

        @Override
        public CompletableFuture<Receipt> send(String agent, Object message) {
            return enqueue(agent, new LaneWriter.Item(ownPayload(message), null)).receipt;
        }

        @Override
        public CompletableFuture<Optional<Payload>> ask(String agent, Object message) {
            CompletableFuture<Optional<Payload>> reply = new CompletableFuture<>();
            enqueue(agent, new LaneWriter.Item(ownPayload(message), reply));
            return reply;
        }

        private LaneWriter.Item enqueue(String agent, LaneWriter.Item item) {
            try {
                Limits.checkName("an agent's", agent);
                Limits.checkSize(item.payload);
            } catch (IllegalArgumentException e) {
                item.end(Receipt.Status.REFUSED, invalid(e));
                return item;
            }
            if (!pool.admit(item.payload)) {
                LaneWriter.Item refused = item.withoutPayload();
                refuseForRoom(refusal -> refused.end(Receipt.Status.REFUSED, refusal));
                return refused;
            }
            item.onDone = () -> pool.release(item.payload);
            if (!handOver(() -> writer(agent).add(item))) {
                item.end(Receipt.Status.REFUSED, wasClosed());
            }
            return item;
        }

        private LaneWriter writer(String agent) {
            return senders.computeIfAbsent(name, _ -> new LinkedHashMap<>())
                    .computeIfAbsent(agent, _ -> new LaneWriter(env, calls, name, agent, () -> forget(agent)));
        }

        private void forget(String agent) {
            senders.computeIfPresent(name, (_, writers) -> {
                writers.remove(agent);
                return writers.isEmpty() ? null : writers;
            });
        }

        @Override
        public CompletableFuture<Void> close() {
            return submit(() -> CompletableFuture.allOf(
                    List.copyOf(senders.getOrDefault(name, Map.of()).values()).stream()
                            .map(LaneWriter::close)
                            .toArray(CompletableFuture<?>[]::new)));
        }
    }
}
