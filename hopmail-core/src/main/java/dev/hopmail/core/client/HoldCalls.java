package dev.hopmail.core.client;

import dev.hopmail.api.Limits;
import dev.hopmail.client.HoldList;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.hold.HoldBook;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.node.Env;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * One call about holds. It asks the roster and every depot at once, so that none of them delays the others, and answers
 * with what it has heard when its wait is over.
 */
final class HoldCalls {
    static final Duration USUAL_WAIT = Duration.ofSeconds(5);

    /** How long groups are waited for whose word cannot change whether a hold is in force. */
    private static final long COURTESY_NANOS = 1_000_000_000;

    private static final long LISTING_NANOS = 3_000_000_000L;
    private static final long POLL_NANOS = 50_000_000;

    /** Each answer names the hosts that it waits for, so the more those are, the less often depots are asked. */
    private static final long PAUSE_NANOS_PER_HOST = 50_000;

    private final Env env;
    private final Calls calls;
    private final HoldRequest request;
    private final Predicate<HoldAnswer.Standing> settled;
    private final long beganNanos;
    private final long era;
    private final Set<Integer> asked = new TreeSet<>();
    private final Set<Integer> busy = new HashSet<>();
    private final Map<Integer, HoldAnswer.Standing> answers = new TreeMap<>();
    private final Map<Integer, HopmailException> refusals = new TreeMap<>();
    private final CompletableFuture<HoldCalls> done = new CompletableFuture<>();
    private boolean refreshing;

    /** By depot, when the question went that it has last answered. */
    private final Map<Integer, Long> askedNanos = new HashMap<>();

    /** By depot, since when that answer tells of the agents that have left it. */
    private final Map<Integer, Long> recallsNanos = new HashMap<>();

    /** By depot, when it may be asked again. */
    private final Map<Integer, Long> dueNanos = new HashMap<>();

    private long pendingNanos;

    /** A depot is asked again until its answer is {@code settled}. */
    private HoldCalls(Env env, Calls calls, HoldRequest request, Predicate<HoldAnswer.Standing> settled) {
        this.env = env;
        this.calls = calls;
        this.request = request;
        this.settled = settled;
        this.beganNanos = env.nanos();
        this.era = calls.era();
    }

    static CompletableFuture<HoldStatus> place(Env env, Calls calls, HoldRequest.Place place, Duration wait) {
        var _ = place.hold("caller", 0);
        return calls.topology().thenCompose(topology -> {
            requireHosts(topology, place.scope());
            HoldCalls call =
                    new HoldCalls(env, calls, place, standing -> HoldTally.isSettled(standing, calls.knownTopology()));
            return call.run(TimeUnit.NANOSECONDS.convert(wait), call::isPlaced).thenApply(HoldCalls::placed);
        });
    }

    /** A hold on a misspelt name would be in force at once, and protect nobody. */
    private static void requireHosts(Topology topology, HoldScope scope) {
        if (scope.namesPlace()
                && topology.map().hosts().stream().noneMatch(host -> scope.coversHost(host.region(), host.name()))) {
            throw new HopmailException(
                    Problem.UNKNOWN_HOST,
                    "no hold was placed, since there is no host"
                            + (scope.host().isEmpty() ? "" : " named " + scope.host())
                            + (scope.region().isEmpty() ? "" : " in region " + scope.region()));
        }
    }

    private boolean isPlaced() {
        if (allHeard() && !refusals.isEmpty() && answers.keySet().stream().allMatch(this::isSettled)) {
            return true;
        }
        boolean waits = answers.values().stream().anyMatch(each -> !each.holds().isEmpty() && !settled.test(each));
        if (waits || tally().statuses().stream().noneMatch(HoldStatus::inForce)) {
            pendingNanos = env.nanos();
            return false;
        }
        return (allHeard() || env.nanos() - beganNanos >= COURTESY_NANOS)
                && (outrun().isEmpty() || env.nanos() - pendingNanos >= COURTESY_NANOS);
    }

    private HoldStatus placed() {
        // A depot may still have a hold that was released, or have forgotten its id, and is about to drop it.
        HopmailException refusal = refusals.get(ClusterMap.ROSTER);
        if (refusal != null
                && refusal.problem() == Problem.CONFLICT
                && String.valueOf(refusal.getMessage()).endsWith(HoldBook.RELEASED)) {
            throw refusal;
        }
        return tally().statuses().stream()
                .findFirst()
                .orElseThrow(() -> failure("the hold may or may not be placed, and is not in force"));
    }

    static CompletableFuture<HoldList> list(Env env, Calls calls) {
        return calls.topology().thenCompose(_ -> {
            HoldCalls call = new HoldCalls(env, calls, new HoldRequest.Read(""), _ -> true);
            return call.run(
                            LISTING_NANOS,
                            () -> call.allHeard()
                                    && !call.refreshing
                                    && call.outrun().isEmpty())
                    .thenApply(HoldCalls::listed);
        });
    }

    private HoldList listed() {
        if (answers.isEmpty()) {
            throw failure("the holds are not known");
        }
        HoldTally tally = tally();
        return new HoldList(tally.statuses(), tally.heardAll());
    }

    /** Gives the depots that may still have it, or may yet refuse a new command for it. */
    static CompletableFuture<List<Integer>> release(Env env, Calls calls, String id) {
        HoldRequest release = new HoldRequest.Release(Limits.checkText("a hold's", id));
        return calls.start(calls.to(new Attempt.Leader(ClusterMap.ROSTER), release))
                .thenCompose(answer -> {
                    long book = ((HoldAnswer.Standing) answer).book();
                    HoldCalls call = new HoldCalls(
                            env,
                            calls,
                            new HoldRequest.Read(id),
                            standing -> standing.holds().isEmpty() && standing.book() >= book);
                    return call.run(LISTING_NANOS, () -> call.unsettledDepots().isEmpty());
                })
                .thenApply(HoldCalls::unsettledDepots);
    }

    private CompletableFuture<HoldCalls> run(long waitNanos, BooleanSupplier finished) {
        asked.add(ClusterMap.ROSTER);
        asked.addAll(calls.knownTopology().usedDepots());
        poll(waitNanos, finished);
        return done;
    }

    private void poll(long waitNanos, BooleanSupplier finished) {
        if (calls.era() != era) {
            done.completeExceptionally(Calls.restored());
            return;
        }
        boolean late = env.nanos() - beganNanos >= Math.max(waitNanos, COURTESY_NANOS);
        if (late || finished.getAsBoolean() || calls.isClosed()) {
            done.complete(this);
            return;
        }
        Set<Integer> outrun = outrun();
        List.copyOf(asked).stream()
                .filter(group -> !busy.contains(group) && !refusals.containsKey(group))
                .filter(group -> outrun.contains(group) || (isDue(group) && !isSettled(group)))
                .forEach(this::ask);
        if (!refreshing && !tally().mapIsCurrent()) {
            refreshing = true;
            var _ = calls.topology().whenComplete((_, _) -> refreshing = false);
        }
        calls.sleep(POLL_NANOS, () -> poll(waitNanos, finished));
    }

    private boolean isDue(int group) {
        return env.nanos() - dueNanos.getOrDefault(group, beganNanos) >= 0;
    }

    /** Never past the end of a host's wait, so that the pause delays no hold on hosts that are down. */
    private long pauseNanos(HoldAnswer.Standing standing) {
        long hosts = answers.values().stream()
                .mapToLong(each -> each.waitMicros().size())
                .sum();
        long age = standing.holds().stream()
                .mapToLong(HoldAnswer.Aged::ageMicros)
                .max()
                .orElse(0);
        long leftMicros = standing.waitMicros().values().stream()
                .mapToLong(wait -> wait - age)
                .min()
                .orElse(0);
        long pause = Math.min(hosts * PAUSE_NANOS_PER_HOST, TimeUnit.MICROSECONDS.toNanos(leftMicros));
        return pause > POLL_NANOS ? pause : 0;
    }

    private void ask(int group) {
        busy.add(group);
        long sentNanos = env.nanos();
        var _ = calls.start(calls.to(new Attempt.Leader(group), request)).whenComplete((answer, thrown) -> {
            busy.remove(group);
            if (answer instanceof HoldAnswer.Standing standing) {
                answers.put(group, standing);
                asked.addAll(standing.depots());
                dueNanos.put(group, env.nanos() + pauseNanos(standing));
                if (group != ClusterMap.ROSTER && !standing.holds().isEmpty()) {
                    askedNanos.put(group, sentNanos);
                    recallsNanos.put(group, env.nanos() - standing.recallNanos());
                }
            } else if (Calls.cause(thrown).problem() != Problem.TIMEOUT) {
                answers.remove(group);
                refusals.put(group, Calls.cause(thrown));
            }
        });
    }

    /**
     * The depots whose answers are too old to go with another's. An agent may have come to one of them since, from a depot
     * whose leader cannot tell of it, because it is new or has forgotten.
     */
    private Set<Integer> outrun() {
        Set<Integer> outrun = new TreeSet<>();
        recallsNanos.values().stream()
                .max(Comparator.comparingLong(nanos -> nanos - beganNanos))
                .filter(_ -> askedNanos.size() > 1)
                .ifPresent(latest -> askedNanos.forEach((depot, nanos) -> {
                    if (nanos - latest < 0 && !refusals.containsKey(depot)) {
                        outrun.add(depot);
                    }
                }));
        return outrun;
    }

    private boolean isSettled(int group) {
        HoldAnswer.Standing standing = answers.get(group);
        return standing != null && settled.test(standing);
    }

    private List<Integer> unsettledDepots() {
        return asked.stream()
                .filter(group -> group != ClusterMap.ROSTER && !isSettled(group))
                .toList();
    }

    private boolean allHeard() {
        return answers.size() + refusals.size() == asked.size();
    }

    private HoldTally tally() {
        return new HoldTally(calls.knownTopology(), asked, answers, outrun());
    }

    private HopmailException failure(String consequence) {
        // Each group goes by its own map and book, so a refusal says nothing of what the silent ones have done.
        HopmailException refusal = refusals.values().stream()
                .min(Comparator.comparing(each -> each.problem() == Problem.HALTED))
                .orElse(null);
        if (refusal == null || (!allHeard() && refusal.problem() == Problem.HALTED)) {
            return new HopmailException(
                    Problem.TIMEOUT, "neither the roster nor any depot answered, so " + consequence);
        }
        return allHeard() || !(request instanceof HoldRequest.Place)
                ? refusal
                : new HopmailException(
                        Problem.TIMEOUT, refusal.getMessage() + ". But some groups did not answer, so " + consequence);
    }
}
