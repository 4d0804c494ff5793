package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.route.Hints;
import dev.hopmail.core.route.Place;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Repeats each call, wherever its target now is, until it is answered or its time is up. On the client's thread only. */
final class Calls {
    private static final long TICK_NANOS = 10_000_000;
    private static final long PAUSE_NANOS = 20_000_000;
    private static final long MIN_PATIENCE_NANOS = 125_000_000;
    private static final long MAX_PATIENCE_NANOS = 2_000_000_000;
    private static final long REFRESH_NANOS = 1_000_000_000;
    private static final long MAP_NANOS = 60_000_000_000L;
    private static final long HINT_NANOS = 60_000_000_000L;

    private record Retry(long at, Attempt call) {}

    private final Env env;
    private final @Nullable Identity onBehalfOf;
    private final long timeoutNanos;
    private final Lines lines;
    private final Hints hints;
    private final Map<Long, Attempt> pending = new LinkedHashMap<>();
    private final PriorityQueue<Retry> retries = new PriorityQueue<>(
            (a, b) -> a.at() != b.at() ? Long.signum(a.at() - b.at()) : Long.compare(a.call().id, b.call().id));
    private Consumer<ClusterMap> onMap = _ -> {};
    private long ids;
    private long usualNanos;
    private long refreshedAt;
    private boolean refreshing;
    private boolean ticking;
    private boolean closed;

    Calls(Env env, List<String> seeds, @Nullable Identity onBehalfOf, long timeoutNanos) {
        this.env = env;
        this.onBehalfOf = onBehalfOf;
        this.timeoutNanos = timeoutNanos;
        this.lines = new Lines(env, seeds);
        this.hints = new Hints(HINT_NANOS, env.nanos());
        this.refreshedAt = env.nanos() - REFRESH_NANOS;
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
        call.id = ++ids;
        call.startedAt = env.nanos();
        pending.put(call.id, call);
        transmit(call, call.startedAt);
        return call.answer;
    }

    void cancel(Attempt call) {
        pending.remove(call.id);
    }

    /** Asks a steward for the map. */
    CompletableFuture<Topology> topology() {
        Topology known = lines.topology();
        return start(to(
                        new Attempt.AnySteward(),
                        new ServerRequest.GetMap(
                                known == null ? -1 : known.map().version())))
                .thenApply(answer -> {
                    if (answer instanceof ServerAnswer.CurrentMap) {
                        retryWhere(call -> call.line == null, 0);
                    }
                    return Objects.requireNonNull(lines.topology());
                });
    }

    private void refresh(long now) {
        if (!refreshing && now - refreshedAt >= REFRESH_NANOS) {
            refreshing = true;
            refreshedAt = now;
            // Another each time, since a server that has been removed or cut off still answers with its old map.
            lines.nextSteward();
            var _ = topology().whenComplete((_, _) -> refreshing = false);
        }
    }

    private void transmit(Attempt call, long now) {
        Request request = call.request;
        Lines.Line line;
        if (call.target instanceof Attempt.Near(String agent) && request instanceof AgentRequest.ToAgent toAgent) {
            // In turns, since either the hinted depot or the home may be the one that is down.
            Place hint = call.misses / 3 % 2 == 0 ? hints.get(agent) : null;
            line = hint == null ? null : lines.leader(hint.depot());
            if (hint != null && line != null) {
                request = new AgentRequest.ToAgent(agent, hint.incarnation(), toAgent.op());
            } else {
                line = home(agent);
            }
        } else {
            line = switch (call.target) {
                case Attempt.AnySteward _ -> lines.steward();
                case Attempt.OneMember one -> lines.member(one.server(), one.group());
                case Attempt.Leader leader -> lines.leader(leader.group());
                case Attempt.HomeOf of -> home(of.agent());
                case Attempt.Near near -> home(near.agent());
            };
        }
        call.line = line;
        call.sentAt = now;
        long crossedAt = line == null ? now : lines.send(line, new CallFrame.Call(call.id, request, onBehalfOf), now);
        long patience = Math.max(MIN_PATIENCE_NANOS, 4 * usualNanos) << Math.min(call.timeouts / 4, 3);
        retryAt(call, crossedAt + Math.min(patience, MAX_PATIENCE_NANOS));
        if (line == null
                || (call.misses >= 6 && !(call.target instanceof Attempt.AnySteward))
                || now - refreshedAt > MAP_NANOS) {
            refresh(now);
        }
    }

    private Lines.@Nullable Line home(String agent) {
        Topology topology = lines.topology();
        return topology == null ? null : lines.leader(topology.homeOf(agent));
    }

    private void retryAt(Attempt call, long at) {
        call.retryAt = at;
        retries.add(new Retry(at, call));
        if (!ticking) {
            ticking = true;
            env.schedule(TICK_NANOS, this::tick);
        }
    }

    private void retryWhere(Predicate<Attempt> which, long delayNanos) {
        long now = env.nanos();
        for (Attempt call : List.copyOf(pending.values())) {
            if (which.test(call) && delayNanos == 0) {
                transmit(call, now);
            } else if (which.test(call)) {
                call.misses++;
                call.line = null;
                retryAt(call, now + delayNanos * Math.min(call.misses, 5));
            }
        }
    }

    private void tick() {
        long now = env.nanos();
        hints.tick(now);
        for (Retry next = retries.peek();
                next != null && (now - next.at() >= 0 || stale(next));
                next = retries.peek()) {
            retries.remove();
            if (!stale(next)) {
                retry(next.call(), now);
            }
        }
        ticking = !retries.isEmpty();
        if (ticking) {
            env.schedule(TICK_NANOS, this::tick);
        }
    }

    private boolean stale(Retry retry) {
        return retry.call().retryAt != retry.at() || !pending.containsKey(retry.call().id);
    }

    private void retry(Attempt call, long now) {
        if (call.line != null && call.line.busy(now) && now - call.startedAt < call.timeoutNanos) {
            retryAt(call, now + MIN_PATIENCE_NANOS);
            return;
        }
        if (call.line != null) {
            call.misses++;
            call.timeouts++;
            lines.unanswered(call.line, call.sentAt, now);
        }
        if (now - call.startedAt < call.timeoutNanos) {
            transmit(call, now);
        } else {
            String why = lines.topology() == null
                    ? "no server answered; check that the cluster runs, and the addresses and credentials"
                    : "it may or may not have taken effect";
            fail(call, Problem.TIMEOUT, "no answer in " + call.timeoutNanos / 1_000_000 + " ms: " + why);
        }
    }

    void receive(Link link, Frame frame) {
        long now = env.nanos();
        lines.heard(link, now, false);
        Attempt call = frame instanceof CallFrame.Return answer
                ? pending.get(answer.id())
                : frame instanceof CallFrame.NotLeader other ? pending.get(other.id()) : null;
        if (call == null) {
            return;
        }
        if (frame instanceof CallFrame.Return answer) {
            answered(call, answer, now);
        } else if (frame instanceof CallFrame.NotLeader other && call.line != null && call.line.link.equals(link)) {
            lines.redirect(call.line, other.leader());
            call.line = null;
            if (++call.misses <= 2 && !other.leader().isEmpty()) {
                transmit(call, now);
            } else {
                retryAt(call, now + PAUSE_NANOS * Math.min(call.misses, 4));
            }
        }
    }

    private void answered(Attempt call, CallFrame.Return answer, long now) {
        if (call.target instanceof Attempt.Near(String agent)) {
            hints.learn(agent, answer.depot(), answer.incarnation());
        } else if (call.target instanceof Attempt.HomeOf(String agent)) {
            hints.learn(agent, answer.depot(), answer.incarnation());
        }
        switch (answer.answer()) {
            case AgentAnswer.Held(long epoch) -> laneHeld(call, epoch, now);
            case ServerAnswer.Refused(Problem problem, String detail) -> refused(call, problem, detail, now);
            case AgentAnswer.CopyRefused copy ->
                refused(call, copy.refusal().problem(), copy.refusal().detail(), now);
            case Answer result -> succeed(call, result, now);
        }
    }

    private void succeed(Attempt call, Answer answer, long now) {
        usualNanos += (Math.min(now - call.sentAt, MAX_PATIENCE_NANOS) - usualNanos) / 64;
        pending.remove(call.id);
        if (answer instanceof ServerAnswer.CurrentMap(ClusterMap map)) {
            onMap.accept(map);
            lines.update(map);
        }
        call.answer.complete(answer);
    }

    private void laneHeld(Attempt call, long epoch, long now) {
        if (call.request instanceof AgentRequest.ToAgent(String agent, long _, AgentRequest.Open open)) {
            if (!call.takesOver) {
                fail(call, Problem.FENCED, "the lane of " + open.sender() + " was closed, or opened by another client");
            } else if (epoch != open.after()) {
                call.request =
                        new AgentRequest.ToAgent(agent, 0, new AgentRequest.Open(open.sender(), open.token(), epoch));
                transmit(call, now);
            }
        }
    }

    private void refused(Attempt call, Problem problem, String detail, long now) {
        if (problem == call.passing
                && now - call.startedAt < Math.min(call.passingNanos, call.timeoutNanos - 2 * MIN_PATIENCE_NANOS)) {
            call.line = null;
            retryAt(call, now + PAUSE_NANOS);
        } else {
            fail(call, problem, detail);
        }
    }

    private void fail(Attempt call, Problem problem, String detail) {
        pending.remove(call.id);
        call.answer.completeExceptionally(new HopmailException(problem, detail));
    }

    void arriving(Link link) {
        lines.heard(link, env.nanos(), true);
    }

    void closed(Link link) {
        Lines.Line line = lines.closed(link);
        if (line != null) {
            retryWhere(call -> call.line == line, PAUSE_NANOS);
        }
    }

    void close() {
        closed = true;
        lines.closeAll();
        List.copyOf(pending.values())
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
        }
        HopmailException failure = cause(Objects.requireNonNull(thrown));
        Receipt.Status status = switch (failure.problem()) {
            case TIMEOUT, FENCED, TOO_OLD -> Receipt.Status.UNKNOWN;
            default -> Receipt.Status.REFUSED;
        };
        return new Receipt(status, number, failure.problem(), String.valueOf(failure.getMessage()));
    }
}
