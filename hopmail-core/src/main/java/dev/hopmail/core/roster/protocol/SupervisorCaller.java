package dev.hopmail.core.roster.protocol;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Asks whichever supervisor answers, without holding the cluster map. It is how a host fetches a bundle or asks to be
 * drained, and how a join token is redeemed. It keeps a link only while it has calls.
 *
 * <p>A server that leaves a handshake waiting may be frozen, or a crowd may be dialling it. So the caller keeps its place
 * there and dials the next one too. The first to answer is kept.
 *
 * <p>A long request or answer may need minutes of a thin line. No call is given up while such a frame is crossing.
 */
public final class SupervisorCaller implements Node {
    private static final long RETRY_NANOS = 250_000_000;
    private static final long FIRST_PATIENCE_NANOS = 2_000_000_000L;
    private static final long MOST_PATIENCE_NANOS = 60_000_000_000L;
    /** A thin line's queue and one lost packet can stop a frame for many seconds. */
    private static final long STALL_NANOS = 15_000_000_000L;

    private static final int MOST_LINES = 3;

    private static final class Line {
        final String seed;
        final Link link;
        boolean opening = true;

        Line(String seed, Link link) {
            this.seed = seed;
            this.link = link;
        }
    }

    private final Env env;
    private final List<String> seeds;
    private final long lingerNanos;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final List<Line> lines = new ArrayList<>();

    private boolean dialDue;
    private int silences;
    private boolean watching;
    private long heardNanos;
    // Doubles with each round of silent supervisors, so that callers do not add to an overload.
    private long patienceNanos = FIRST_PATIENCE_NANOS;
    private boolean crossing;
    /** When a part of a long frame last got through. */
    private long crossedNanos;

    private long lastId;
    private int seed;

    private record Call(
            Request request,
            long startNanos,
            long timeoutNanos,
            BooleanSupplier wanted,
            CompletableFuture<Answer> result) {}

    /** The list of seeds may grow while this runs. */
    public SupervisorCaller(Env env, List<String> seeds) {
        this(env, seeds, 0);
    }

    /** Keeps its link that long after an answer, for a series of calls. */
    public SupervisorCaller(Env env, List<String> seeds, long lingerNanos) {
        this.lingerNanos = lingerNanos;
        this.env = env;
        this.seeds = seeds;
        crossedNanos = env.nanos();
    }

    @Override
    public void start() {
        seed = env.random().nextInt(seeds.size());
    }

    /** Safe for any thread. A refusal or the timeout fails the future with a {@link HopmailException}. */
    public CompletableFuture<Answer> call(Request request, Duration timeout) {
        return call(request, timeout, () -> true);
    }

    /** One that is no longer {@code wanted} ends at its timeout, whatever is crossing. That is asked on this node's thread. */
    public CompletableFuture<Answer> call(Request request, Duration timeout, BooleanSupplier wanted) {
        CompletableFuture<Answer> result = new CompletableFuture<>();
        env.execute(() -> {
            if (calls.isEmpty()) {
                // A caller that tries again keeps its patience, or a slow line would never get the time that it needs.
                if (env.nanos() - heardNanos > MOST_PATIENCE_NANOS) {
                    resetPatience();
                }
                heardNanos = env.nanos();
                crossing = false;
            }
            add(new Call(request, env.nanos(), timeout.toNanos(), wanted, result));
            if (!watching) {
                watch();
            }
        });
        return result;
    }

    private void add(Call call) {
        calls.put(++lastId, call);
        lines.forEach(line -> line.link.send(new CallFrame.Call(lastId, call.request(), null)));
    }

    private void resetPatience() {
        patienceNanos = FIRST_PATIENCE_NANOS;
        silences = 0;
    }

    private void watch() {
        crossing &= !lines.isEmpty() && env.nanos() - heardNanos < STALL_NANOS;
        for (Long id : List.copyOf(calls.keySet())) {
            Call call = Objects.requireNonNull(calls.get(id));
            if (isLate(call)) {
                calls.remove(id);
                call.result()
                        .completeExceptionally(new HopmailException(
                                Problem.TIMEOUT, "no answer from the servers at " + String.join(", ", seeds)));
            }
        }
        if (calls.isEmpty()) {
            closeIf(line -> line.link.opening() || env.nanos() - heardNanos >= lingerNanos);
        } else if (!crossing) {
            seekAnswer();
        }
        watching = !calls.isEmpty() || !lines.isEmpty();
        if (watching) {
            env.schedule(RETRY_NANOS + env.random().nextLong(RETRY_NANOS), this::watch);
        }
    }

    private boolean isLate(Call call) {
        long now = env.nanos();
        boolean progresses = crossing || now - crossedNanos < call.timeoutNanos();
        return now - call.startNanos() > call.timeoutNanos()
                && !(progresses && call.wanted().getAsBoolean());
    }

    private void seekAnswer() {
        for (Line line : lines) {
            if (line.opening && !line.link.opening()) {
                line.opening = false;
                heardNanos = silences > 0 ? env.nanos() : heardNanos;
            }
        }
        if (lines.isEmpty() || dialDue) {
            dialNext();
        } else if (env.nanos() - heardNanos > patienceNanos) {
            if (++silences % Math.min(MOST_LINES, seeds.size()) == 0) {
                patienceNanos = Math.min(2 * patienceNanos, MOST_PATIENCE_NANOS);
            }
            closeIf(line -> !line.opening);
            dialNext();
        }
    }

    private boolean has(Link link) {
        return lines.stream().anyMatch(line -> line.link.equals(link));
    }

    private void closeIf(Predicate<Line> which) {
        List<Line> ended = lines.stream().filter(which).toList();
        lines.removeAll(ended);
        ended.forEach(line -> line.link.close());
    }

    private void dialNext() {
        dialDue = false;
        heardNanos = env.nanos();
        for (int tried = 0; tried < seeds.size() && lines.size() < MOST_LINES; tried++) {
            seed = (seed + 1) % seeds.size();
            String address = seeds.get(seed);
            if (lines.stream().noneMatch(line -> line.seed.equals(address))) {
                Link next = env.connect("", address, Link.SUPERVISOR);
                lines.add(new Line(address, next));
                calls.forEach((id, call) -> next.send(new CallFrame.Call(id, call.request(), null)));
                return;
            }
        }
    }

    @Override
    public void receive(Link from, Frame frame) {
        if (frame instanceof CallFrame.Return answer && has(from)) {
            keepOnly(from);
            crossing = false;
            Call call = calls.remove(answer.id());
            if (calls.isEmpty()) {
                resetPatience();
            }
            if (call == null) {
                return;
            }
            if (answer.answer() instanceof ServerAnswer.Refused refused) {
                call.result().completeExceptionally(new HopmailException(refused.problem(), refused.detail()));
            } else if (answer.answer() instanceof RosterAnswer.Count(long count)
                    && call.request() instanceof SupervisorRequest.Report report) {
                add(new Call(
                        report.following(count), call.startNanos(), call.timeoutNanos(), call.wanted(), call.result()));
            } else {
                call.result().complete(answer.answer());
            }
        }
    }

    private void keepOnly(Link heard) {
        closeIf(line -> !line.link.equals(heard));
        dialDue = false;
        heardNanos = env.nanos();
    }

    /** To dial again would send the whole frame again, behind the rest of this one. */
    @Override
    public void arriving(Link from) {
        if (has(from)) {
            keepOnly(from);
            crossing = true;
            crossedNanos = env.nanos();
        }
    }

    @Override
    public void closed(Link ended) {
        if (lines.removeIf(line -> line.link.equals(ended))) {
            dialDue |= lines.stream().allMatch(line -> line.opening);
        }
    }
}
