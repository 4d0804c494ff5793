package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.MapStamp;
import dev.hopmail.core.cluster.MapUpdate;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.route.Hints;
import dev.hopmail.core.route.Place;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes each call to wherever its target now is, until it is answered or its time is up. A payload is sent again only
 * when a member has turned it away or the depot asks for it. On the client's thread only.
 */
final class Calls {
    private static final long TICK_NANOS = 10_000_000;
    /** How many waiting calls a tick should look at. */
    private static final int CALLS_A_TICK = 500;

    private static final long PAUSE_NANOS = 20_000_000;
    /** How long a refusal waits for the answers to other copies. */
    private static final long DOUBT_NANOS = 2_000_000_000;

    private static final long REFRESH_NANOS = 1_000_000_000;
    private static final long MAP_NANOS = 60_000_000_000L;
    private static final long HINT_NANOS = 60_000_000_000L;

    private static final Codec<Request> REQUESTS = Codec.of(Request.class);

    private record Retry(long at, long id, Attempt call) {}

    private final Env env;
    private final ClientPool pool;
    private final @Nullable Identity onBehalfOf;
    private final long timeoutNanos;
    private final Lines lines;
    private Hints hints;
    private final RepeatPolicy backstop;
    private final RepeatRounds repeatRounds;
    private final HeldPosts held = new HeldPosts();
    private final SequencedMap<Integer, Window> windows = new LinkedHashMap<>();
    private final PendingCalls pending = new PendingCalls();
    private final Lag lag = new Lag();
    private final PriorityQueue<Retry> retries = new PriorityQueue<>(
            (a, b) -> a.at() != b.at() ? Long.signum(a.at() - b.at()) : Long.compare(a.id(), b.id()));
    private Consumer<ClusterMap> onMap = _ -> {};
    private long era;
    private long ids;
    private long transmissions;
    private long refreshedAt;
    private boolean refreshing;
    private boolean ticking;
    private boolean linksFull;
    private final Set<Runnable> sleepers = new LinkedHashSet<>();
    private boolean closed;

    Calls(Env env, ClientPool pool, List<String> seeds, @Nullable Identity onBehalfOf, long timeoutNanos) {
        this.env = env;
        this.pool = pool;
        this.onBehalfOf = onBehalfOf;
        this.timeoutNanos = timeoutNanos;
        this.lines = new Lines(env, seeds);
        this.hints = new Hints(HINT_NANOS, env.nanos());
        this.backstop = new RepeatPolicy(env.nanos());
        this.repeatRounds = new RepeatRounds(env, pending::size, lag);
        this.refreshedAt = env.nanos() - REFRESH_NANOS;
    }

    void share(KnownMap map) {
        lines.share(map);
    }

    void onMap(Consumer<ClusterMap> listener) {
        onMap = listener;
    }

    Attempt to(Attempt.Target target, Request request) {
        return new Attempt(target, request, timeoutNanos);
    }

    Attempt toAgent(String agent, AgentRequest.Op op) {
        return to(new Attempt.Near(agent), new AgentRequest.ToAgent(agent, 0, op));
    }

    /** Opens a lane and fences its holder. {@code after} is the caller's own epoch, or {@code VACANT} if it has none. */
    CompletableFuture<Answer> open(String sender, String agent, long token, long after) {
        Attempt call = toAgent(agent, new AgentRequest.Open(sender, token, after));
        call.takesOver = after == AgentRequest.Open.VACANT;
        return start(call);
    }

    /** The future fails with a {@link HopmailException} on a refusal or a timeout. */
    CompletableFuture<Answer> start(Attempt call) {
        if (closed) {
            fail(call, Problem.TIMEOUT, "the client is closed");
            return call.answer;
        }
        checkEncodable(call.request);
        call.id = ++ids;
        call.startedAt = env.nanos() - call.spentNanos;
        if (call.spentNanos >= call.timeoutNanos) {
            fail(call, Problem.TIMEOUT, "other orders came first for " + call.timeoutNanos / 1_000_000 + " ms");
            return call.answer;
        }
        pending.add(call);
        boolean offersFirst = call.request instanceof AgentRequest.ToAgent(String agent, long _, AgentRequest.Post _)
                && held.isFull(agent);
        call.enter(new Attempt.BackingOff(offersFirst));
        transmit(call, env.nanos());
        return call.answer;
    }

    /** Throws to the caller now. A later transmission would throw on the client's thread, and leave its link torn. */
    private static void checkEncodable(Request request) {
        if (request instanceof AgentRequest.ToAgent(String agent, long _, AgentRequest.Post post)) {
            Objects.requireNonNull(agent);
            Objects.requireNonNull(post.sender());
        } else if (!(request instanceof AgentRequest.ToAgent(String _, long _, AgentRequest.Ingest _))) {
            var _ = REQUESTS.encode(request);
        }
    }

    void cancel(Attempt call) {
        pending.remove(call);
        held.forget(call);
        call.enter(new Attempt.BackingOff(false));
    }

    MapStamp mapStamp() {
        Topology known = lines.topology();
        return known == null ? MapStamp.NONE : known.stamp();
    }

    /** A call whose answer brings this client's map up to the roster's. */
    Attempt toConfirmMap() {
        return to(new Attempt.Leader(ClusterMap.ROSTER), new RosterRequest.ReadMapUpdate(mapStamp()));
    }

    /** Asks a supervisor for the map. */
    CompletableFuture<Topology> topology() {
        return start(to(new Attempt.AnySteward(), new ServerRequest.GetMapUpdate(mapStamp())))
                .thenApply(answer -> {
                    if (answer instanceof ServerAnswer.MapNews news && news.update() != null) {
                        repeatNow(pending.all().stream()
                                .filter(call -> call.line() == null)
                                .toList());
                    }
                    return knownTopology();
                });
    }

    /** Any map, for what no map changes. */
    CompletableFuture<Topology> anyTopology() {
        return lines.topology() == null ? topology() : CompletableFuture.completedFuture(knownTopology());
    }

    /** The number of the era that its calls go to, or 0 until a server has named one. */
    long era() {
        era = era != 0 ? era : env.eras().own().number();
        return era;
    }

    boolean isClosed() {
        return closed;
    }

    /** Only once a server has answered. */
    Topology knownTopology() {
        return Objects.requireNonNull(lines.topology());
    }

    private void refresh(long now) {
        if (!refreshing && now - refreshedAt >= REFRESH_NANOS) {
            refreshing = true;
            refreshedAt = now;
            // Another each time, since a server that has been removed or cut off still answers with its old map.
            lines.nextSteward();
            var _ = topology().whenComplete((_, thrown) -> {
                refreshing = false;
                if (thrown != null && lines.topology() == null && cause(thrown).problem() == Problem.DENIED) {
                    refuseUnsent(cause(thrown));
                }
            });
        }
    }

    /** They wait for a map that this caller may not have, and would otherwise report that no server answers. */
    private void refuseUnsent(HopmailException refusal) {
        List.copyOf(pending.all()).stream()
                .filter(call -> call.seeksLeader() && !call.sent())
                .forEach(call -> fail(call, refusal.problem(), String.valueOf(refusal.getMessage())));
    }

    private void transmit(Attempt call, long now) {
        transmit(call, false, now);
    }

    /** A post takes with it those that were refused for coming before it. */
    private void transmit(Attempt first, boolean itsTurn, long now) {
        Attempt call = first;
        while (call != null && send(call, itsTurn && call.equals(first), now)) {
            call = wantedSuccessor(call);
        }
    }

    private @Nullable Attempt wantedSuccessor(Attempt call) {
        Attempt next = held.takeSuccessor(call);
        if (next != null) {
            next.enter(new Attempt.BackingOff(false));
        }
        return next;
    }

    /** Says whether a copy went that can take effect. */
    private boolean send(Attempt call, boolean itsTurn, long now) {
        boolean probes = call.probes();
        held.forget(call);
        call.enter(new Attempt.BackingOff(probes));
        Place hint = hint(call);
        Lines.Line line = hint != null ? lines.leader(hint.depot()) : lineTo(call.target);
        if (probes && line != null && call.seeksLeader()) {
            line = lines.toProbe(line.group);
        }
        if (line == null
                || (call.misses >= 6 && !(call.target instanceof Attempt.AnySteward))
                || now - refreshedAt > MAP_NANOS) {
            refresh(now);
        }
        if (line == null) {
            retryAt(call, now + backstop.patienceNanos(call));
            return false;
        }
        pending.goesTo(call, line.group);
        boolean copy = !(probes && call.op() instanceof AgentRequest.Post);
        // A creation is asked after with its whole message, so that needs room too.
        boolean fits = !copy || mayCopy(line, call);
        Window window = (probes && fits) || call.weight() == 0
                ? null
                : windows.computeIfAbsent(line.group, group -> new Window(group, now));
        if (window != null && !window.admit(call, itsTurn, fits)) {
            // A call that leaves any later might be applied with nobody left to hear of it.
            retryAt(call, now + (call.timeoutNanos - (now - call.startedAt)) / 2);
            return false;
        }
        call.enter(probes ? new Attempt.Probing(line) : new Attempt.Sent(line, window));
        call.sentAt = now;
        call.askedSerial = ++transmissions;
        call.sentSerial = probes ? call.sentSerial : call.askedSerial;
        if (copy) {
            call.copies++;
            pool.copied(call.payloadBytes());
        }
        Frame frame = new CallFrame.Call(probes ? -call.id : call.id, request(call, hint), onBehalfOf);
        retryAt(call, lines.send(line, frame, now) + backstop.patienceNanos(call));
        return copy;
    }

    private boolean mayCopy(Lines.@Nullable Line line, Attempt call) {
        boolean fits = line == null || pool.mayCopy(line.link, call.payloadBytes(), lines::leasedBytes);
        linksFull |= !fits;
        return fits;
    }

    private static Request request(Attempt call, @Nullable Place hint) {
        if (!(call.request instanceof AgentRequest.ToAgent(String agent, long _, AgentRequest.Op op))) {
            return call.request;
        }
        return new AgentRequest.ToAgent(
                agent,
                hint == null ? 0 : hint.incarnation(),
                call.probes() && op instanceof AgentRequest.Post post
                        ? new AgentRequest.Offer(post.sender(), post.epoch(), post.number())
                        : op);
    }

    /** In turns, since either the hinted depot or the home may be the one that is down. */
    private @Nullable Place hint(Attempt call) {
        Place hint =
                call.target instanceof Attempt.Near(String agent) && call.misses / 3 % 2 == 0 ? hints.get(agent) : null;
        return hint == null || lines.leader(hint.depot()) == null ? null : hint;
    }

    private Lines.@Nullable Line lineTo(Attempt.Target target) {
        return switch (target) {
            case Attempt.AnySteward _ -> lines.steward();
            case Attempt.OneMember one -> lines.member(one.server(), one.group());
            case Attempt.AtAddress at -> lines.member(at.server(), at.group());
            case Attempt.Leader leader -> lines.leader(leader.group());
            case Attempt.HomeOf of -> home(of.agent());
            case Attempt.Near near -> home(near.agent());
        };
    }

    private void sendQueued(@Nullable Window window, long now) {
        if (window == null || !window.hasWaiting()) {
            return;
        }
        Predicate<Attempt> fits = call -> mayCopy(lines.leader(window.group), call);
        for (Attempt call = window.next(fits); call != null; call = window.next(fits)) {
            // Groups take turns at the room in links.
            windows.putLast(window.group, window);
            transmit(call, true, now);
        }
    }

    private void sendAllQueued(long now) {
        linksFull = false;
        List.copyOf(windows.values()).forEach(window -> sendQueued(window, now));
    }

    private void drop(Lines.Line dead) {
        dead.link.close();
        closed(dead.link);
    }

    private Lines.@Nullable Line home(String agent) {
        Topology topology = lines.topology();
        return topology == null ? null : lines.leader(topology.homeOf(agent));
    }

    private void retryAt(Attempt call, long wanted) {
        long at = wanted - call.startedAt < call.timeoutNanos ? wanted : call.startedAt + call.timeoutNanos;
        call.retryAt = at;
        retries.add(new Retry(at, call.id, call));
        if (!ticking) {
            scheduleTick(env.nanos());
        }
    }

    private void scheduleTick(long now) {
        ticking = true;
        lag.tickScheduled(now);
        env.schedule(TICK_NANOS, this::tick);
    }

    /** Takes a call off its line, to be asked after. */
    private void pause(Attempt call, long until) {
        call.enter(new Attempt.BackingOff(true));
        retryAt(call, until);
    }

    private void repeatNow(List<Attempt> calls) {
        for (Attempt call : calls.stream()
                .filter(call -> !(call.phase() instanceof Attempt.Queued))
                .toList()) {
            call.enter(new Attempt.BackingOff(call.probes() || call.line() != null));
            transmit(call, env.nanos());
        }
    }

    private void tick() {
        long now = env.nanos();
        hints.tick(now);
        lines.excuse(lag.ticked(now), now);
        for (Retry next = retries.peek();
                next != null && (now - next.at() >= 0 || stale(next));
                next = retries.peek()) {
            retries.remove();
            if (!stale(next)) {
                retry(next.call(), now);
            }
        }
        if (linksFull) {
            // Their calls may have gone elsewhere, and left nobody to notice.
            lines.deadWithBacklog(now).forEach(this::drop);
        }
        sendAllQueued(now);
        lines.closeSurplus(() -> pending.all().stream().flatMap(call -> Stream.ofNullable(call.line())));
        ticking = !retries.isEmpty();
        if (ticking) {
            scheduleTick(now);
        }
    }

    private boolean stale(Retry retry) {
        return retry.call().retryAt != retry.at() || pending.get(retry.call().id) == null;
    }

    private static boolean rationed(Attempt call) {
        return (call.waits > 0 || call.misses > 2) && (call.probes() || !isRefusedCreation(call));
    }

    private static boolean isRefusedCreation(Attempt call) {
        return call.request instanceof AgentRequest.Create && call.waits > 0 && !call.inDoubt();
    }

    private void retry(Attempt call, long now) {
        Lines.Line line = call.line();
        if (call.request instanceof BackupRequest && line != null && line.busy(now)) {
            // One entry of a log may take minutes on a thin line, so only silence counts.
            call.startedAt = now;
        }
        if (call.phase() instanceof Attempt.Queued) {
            String why = "too many of this client's calls wait for the cluster";
            if (call.taken) {
                fail(
                        call,
                        Problem.TIMEOUT,
                        why + ", but an earlier copy of this call may have taken effect, or may yet");
            } else {
                refuse(call, Problem.OVERLOADED, why);
            }
        } else if (line != null && !line.busy(now) && lines.unanswered(line, call.sentAt, now)) {
            drop(line);
        } else if (now - call.startedAt >= call.timeoutNanos) {
            String why = lines.topology() == null
                    ? "no server answered; check that the cluster runs, and the addresses and credentials"
                    : call.onlyReads()
                            ? "part of the cluster may be down or busy"
                            : "it may or may not have taken effect";
            fail(call, Problem.TIMEOUT, "no answer in " + call.timeoutNanos / 1_000_000 + " ms: " + why);
        } else if (line != null && !line.busy(now) && backstop.mayAskAfter(call, line, now)) {
            call.misses++;
            call.waits++;
            call.enter(new Attempt.BackingOff(true));
            transmit(call, now);
        } else if (line == null && (!rationed(call) || backstop.spend(now))) {
            transmit(call, now);
        } else if (line == null && isRefusedCreation(call)) {
            // The ration could pass it over until its time is up. So it next goes as a new call does, through the
            // window.
            call.enter(new Attempt.BackingOff(false));
            retryAt(call, now + env.random().nextLong(backstop.patienceNanos(call)));
        } else {
            // Calls that were lost together would otherwise all come up at one tick, and find one tick's ration.
            long ticks = call.id % Math.max(1, pending.size() / CALLS_A_TICK);
            retryAt(call, now + backstop.patienceNanos(call) + ticks * TICK_NANOS);
        }
    }

    void receive(Link link, Frame frame) {
        long now = env.nanos();
        lines.heard(link, now, false);
        if (frame instanceof CallFrame.AskAgain(long lastCall)) {
            // What the home had yet to read is not lost, and thousands of copies would only queue behind it.
            Attempt last = pending.get(Math.abs(lastCall));
            long readThrough = last == null ? transmissions : last.askedSerial;
            Lines.Line asking = lines.of(link);
            // However new it is, since an election may take less than a call's patience, and later questions are
            // rationed.
            repeatRounds.ask(
                    link.peerGroup(),
                    () -> repeatNow(pending.at(
                            link.peerGroup(),
                            call -> call.target instanceof Attempt.Near
                                    && (call.askedSerial <= readThrough || !Objects.equals(call.line(), asking)))));
            return;
        }
        long id = frame instanceof CallFrame.Return answer
                ? answer.id()
                : frame instanceof CallFrame.NotLeader other ? other.id() : 0;
        Attempt call = pending.get(Math.abs(id));
        Lines.Line line = lines.of(link);
        if (call == null || line == null) {
            return;
        }
        Window window = call.window();
        boolean toOffer = id < 0 && call.op() instanceof AgentRequest.Post;
        call.copies -= toOffer ? 0 : 1;
        if (frame instanceof CallFrame.Return answer) {
            line.answeredSerial = Math.max(line.answeredSerial, id < 0 ? call.askedSerial : call.sentSerial);
            boolean newLeader = call.seeksLeader() && lines.serves(line);
            answered(call, answer, toOffer, now);
            if (newLeader) {
                repeatNow(pending.at(
                        line.group,
                        other -> !line.equals(other.line())
                                && !other.equals(call)
                                && !(other.target instanceof Attempt.OneMember)));
            }
        } else if (frame instanceof CallFrame.NotLeader other && line.equals(call.line())) {
            lines.redirect(line, other.leader());
            if (++call.misses <= 2 && !other.leader().isEmpty()) {
                send(call, window != null, now);
            } else {
                pause(call, now + PAUSE_NANOS * Math.min(call.misses, 4));
            }
        }
        if (linksFull) {
            sendAllQueued(now);
        } else {
            sendQueued(window, now);
        }
    }

    private void answered(Attempt call, CallFrame.Return answer, boolean toOffer, long now) {
        if (call.target instanceof Attempt.Near(String agent)) {
            hints.learn(agent, answer.depot(), answer.incarnation());
        } else if (call.target instanceof Attempt.HomeOf(String agent)) {
            hints.learn(agent, answer.depot(), answer.incarnation());
        }
        if (toOffer && !call.probes()) {
            // The payload has gone since, and will have an answer of its own.
            return;
        }
        switch (answer.answer()) {
            case AgentAnswer.Held(long epoch) when !call.reportsHolder -> laneHeld(call, epoch, now);
            case AgentAnswer.Wanted _ -> wanted(call, now);
            case AgentAnswer.Pending _ -> {
                // It has been taken, and all its copies share one fate.
                call.taken = true;
                call.copies = 0;
                call.misses = 0;
                backstop.refund();
            }
            case AgentAnswer.CopyRefused copy -> {
                call.copied |= !toOffer;
                refused(call, copy.refusal(), toOffer, now);
            }
            case AgentAnswer.NoRoom(String detail) -> {
                call.passing = null;
                refused(call, new ServerAnswer.Refused(Problem.OVERLOADED, detail), toOffer, now);
            }
            case ServerAnswer.Refused refusal -> refused(call, refusal, toOffer, now);
            case Answer result -> {
                if (answer.id() < 0) {
                    backstop.foundLost();
                }
                succeed(call, result, now);
            }
        }
    }

    private void wanted(Attempt call, long now) {
        setFull(call, false);
        backstop.refund();
        call.enter(new Attempt.BackingOff(false));
        call.misses = 0;
        transmit(call, now);
    }

    private void setFull(Attempt call, boolean full) {
        if (call.request instanceof AgentRequest.ToAgent(String agent, long _, AgentRequest.Post _)) {
            held.setFull(agent, full);
        }
    }

    private void succeed(Attempt call, Answer answer, long now) {
        backstop.answeredIn(now - call.sentAt);
        if (call.phase() instanceof Attempt.Sent sent
                && sent.window() != null
                && answer instanceof AgentAnswer.Posted) {
            sent.window().saved(call, now);
        }
        cancel(call);
        if (answer instanceof ServerAnswer.CurrentMap(ClusterMap map)) {
            take(new MapUpdate(map, List.of()));
        } else if (answer instanceof ServerAnswer.MapNews news && news.update() != null) {
            take(news.update());
        }
        Attempt next = wantedSuccessor(call);
        if (next != null) {
            transmit(next, now);
        }
        call.answer.complete(answer);
    }

    private void take(MapUpdate update) {
        if (lines.update(update)) {
            onMap.accept(knownTopology().map());
        }
    }

    private void laneHeld(Attempt call, long epoch, long now) {
        if (call.request instanceof AgentRequest.ToAgent(String agent, long _, AgentRequest.Open open)) {
            if (!call.takesOver) {
                fail(call, Problem.FENCED, "the lane of " + open.sender() + " was closed, or opened by another client");
            } else if (epoch != open.after()) {
                call.request =
                        new AgentRequest.ToAgent(agent, 0, new AgentRequest.Open(open.sender(), open.token(), epoch));
                call.enter(new Attempt.BackingOff(false));
                transmit(call, now);
            }
        }
    }

    private void refused(Attempt call, ServerAnswer.Refused refusal, boolean toOffer, long now) {
        Problem problem = refusal.problem();
        if (toOffer && problem != Problem.OVERLOADED && problem != Problem.OUT_OF_ORDER && problem != Problem.HALTED) {
            // Only the message itself can tell whether it was saved before.
            wanted(call, now);
            return;
        }
        if (problem == Problem.OVERLOADED) {
            setFull(call, true);
        }
        boolean doubtful = call.doubts(problem);
        if (doubtful && call.doubtedAt == null) {
            call.doubtedAt = now;
        }
        long wait = RepeatPolicy.backedOff(PAUSE_NANOS, call);
        long age = now - call.startedAt;
        boolean waits = (problem == call.passing && age < call.passingNanos)
                || (doubtful && now - Objects.requireNonNull(call.doubtedAt) < DOUBT_NANOS);
        if (waits && age + wait < call.timeoutNanos - 2 * RepeatPolicy.MIN_PATIENCE_NANOS) {
            call.waits++;
            pause(call, now + wait);
            if (problem == Problem.OUT_OF_ORDER) {
                held.hold(call);
            }
        } else {
            refuse(call, problem, refusal.detail());
        }
    }

    /** A refusal says that the call took no effect, so it is passed on only if that holds for every copy. */
    private void refuse(Attempt call, Problem problem, String detail) {
        if (call.doubts(problem)) {
            fail(
                    call,
                    Problem.TIMEOUT,
                    detail + ", but an unanswered copy of this call may have taken effect, or may yet");
        } else {
            fail(call, problem, detail);
        }
    }

    private void fail(Attempt call, Problem problem, String detail) {
        cancel(call);
        call.answer.completeExceptionally(new HopmailException(problem, detail));
    }

    boolean busyWith(String server, int group) {
        Lines.Line line = lines.member(server, group);
        return line != null && line.busy(env.nanos());
    }

    void arriving(Link link) {
        lines.heard(link, env.nanos(), true);
    }

    void closed(Link link) {
        Lines.Line line = lines.closed(link);
        if (line != null) {
            for (Attempt call : pending.at(line.group, call -> line.equals(call.line()))) {
                pause(call, env.nanos() + PAUSE_NANOS * Math.min(++call.misses, 5));
            }
        }
    }

    /** Nothing that was asked of one era may be repeated in the next, where its numbers mean something else. */
    void leaveEra() {
        era = env.eras().own().number();
        lines.forgetCluster();
        hints = new Hints(HINT_NANOS, env.nanos());
        refreshedAt = env.nanos() - REFRESH_NANOS;
        List<Attempt> unanswered = List.copyOf(pending.all());
        unanswered.forEach(this::cancel);
        for (Attempt call : unanswered) {
            if (call.target instanceof Attempt.AnySteward && call.request instanceof ServerRequest.GetMapUpdate) {
                call.request = new ServerRequest.GetMapUpdate(MapStamp.NONE);
                env.execute(() -> {
                    var _ = start(call);
                });
            } else {
                HopmailException failure = call.op() instanceof AgentRequest.LaneOp
                        ? restored()
                        : new HopmailException(Problem.TIMEOUT, "the cluster was restored before the answer came");
                call.answer.completeExceptionally(failure);
            }
        }
    }

    static HopmailException restored() {
        return new HopmailException(
                Problem.FENCED,
                "the cluster has been restored since this lane was opened, and may lack its last messages");
    }

    /** Runs that after a pause, or at the closing, since the client's thread stops then. */
    void sleep(long nanos, Runnable wake) {
        sleepers.add(wake);
        env.schedule(nanos, () -> {
            if (sleepers.remove(wake) && !closed) {
                wake.run();
            }
        });
    }

    void close() {
        closed = true;
        // Their next calls fail at once.
        List.copyOf(sleepers).forEach(Runnable::run);
        lines.closeAll();
        List.copyOf(pending.all())
                .forEach(call -> fail(call, Problem.TIMEOUT, "the client was closed before the answer came"));
    }

    /** The refusal or timeout behind a failed future of this class. */
    static HopmailException cause(Throwable thrown) {
        Throwable cause =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        return cause instanceof HopmailException known
                ? known
                : new HopmailException(Problem.TIMEOUT, cause.toString());
    }

    /** What one numbered send's answer, or its failure, says of the message. */
    static Receipt receipt(long number, @Nullable Answer answer, @Nullable Throwable thrown) {
        if (answer instanceof AgentAnswer.Posted(boolean duplicate)) {
            return new Receipt(duplicate ? Receipt.Status.DUPLICATE : Receipt.Status.SAVED, number, null, "");
        } else if (answer instanceof AgentAnswer.Unmatched(String detail)) {
            return new Receipt(Receipt.Status.UNKNOWN, number, Problem.NUMBER_REUSED, detail);
        }
        HopmailException failure = cause(Objects.requireNonNull(thrown));
        Receipt.Status status = switch (failure.problem()) {
            case TIMEOUT, FENCED, TOO_OLD -> Receipt.Status.UNKNOWN;
            default -> Receipt.Status.REFUSED;
        };
        return new Receipt(status, number, failure.problem(), String.valueOf(failure.getMessage()));
    }
}
