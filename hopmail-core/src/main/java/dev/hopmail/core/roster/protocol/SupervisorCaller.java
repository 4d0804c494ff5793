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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks whichever supervisor answers, without holding the cluster map. It is how a host fetches a bundle or asks to be
 * drained, and how a join token is redeemed. It keeps a link only while it has calls.
 */
public final class SupervisorCaller implements Node {
    private static final long RETRY_NANOS = 250_000_000;
    private static final long FIRST_PATIENCE_NANOS = 2_000_000_000L;
    private static final long MOST_PATIENCE_NANOS = 60_000_000_000L;

    private final Env env;
    private final List<String> seeds;
    private final long lingerNanos;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private @Nullable Link link;
    private boolean watching;
    private long heardNanos;
    // Doubles while supervisors stay silent, so that a large piece can cross a slow line.
    private long patienceNanos = FIRST_PATIENCE_NANOS;
    private long lastId;
    private int seed;

    private record Call(Request request, long deadlineNanos, CompletableFuture<Answer> result) {}

    /** The list of seeds may grow while this runs. */
    public SupervisorCaller(Env env, List<String> seeds) {
        this(env, seeds, 0);
    }

    /** Keeps its link that long after an answer, for a series of calls. */
    public SupervisorCaller(Env env, List<String> seeds, long lingerNanos) {
        this.lingerNanos = lingerNanos;
        this.env = env;
        this.seeds = seeds;
    }

    @Override
    public void start() {
        seed = env.random().nextInt(seeds.size());
    }

    /** Safe for any thread. A refusal or the timeout fails the future with a {@link HopmailException}. */
    public CompletableFuture<Answer> call(Request request, Duration timeout) {
        CompletableFuture<Answer> result = new CompletableFuture<>();
        env.execute(() -> {
            if (calls.isEmpty()) {
                heardNanos = env.nanos();
            }
            add(new Call(request, env.nanos() + timeout.toNanos(), result));
            if (!watching) {
                watch();
            }
        });
        return result;
    }

    private void add(Call call) {
        calls.put(++lastId, call);
        if (link != null) {
            link.send(new CallFrame.Call(lastId, call.request(), null));
        }
    }

    private void watch() {
        for (Long id : List.copyOf(calls.keySet())) {
            Call call = Objects.requireNonNull(calls.get(id));
            if (env.nanos() - call.deadlineNanos() > 0) {
                calls.remove(id);
                call.result()
                        .completeExceptionally(new HopmailException(
                                Problem.TIMEOUT, "no answer from the servers at " + String.join(", ", seeds)));
            }
        }
        if (link != null && link.opening() && patienceNanos > FIRST_PATIENCE_NANOS) {
            // One server that leaves a handshake waiting may be frozen. If the next does too, a crowd is dialling.
            heardNanos = env.nanos();
        }
        long silentNanos = env.nanos() - heardNanos;
        if (link != null && (calls.isEmpty() ? silentNanos >= lingerNanos : silentNanos > patienceNanos)) {
            link.close();
            link = null;
            patienceNanos = calls.isEmpty() ? FIRST_PATIENCE_NANOS : Math.min(2 * patienceNanos, MOST_PATIENCE_NANOS);
        }
        watching = !calls.isEmpty() || link != null;
        if (watching) {
            if (link == null) {
                dialNext();
            }
            env.schedule(RETRY_NANOS + env.random().nextLong(RETRY_NANOS), this::watch);
        }
    }

    private void dialNext() {
        seed = (seed + 1) % seeds.size();
        Link next = env.connect("", seeds.get(seed), Link.SUPERVISOR);
        link = next;
        heardNanos = env.nanos();
        calls.forEach((id, call) -> next.send(new CallFrame.Call(id, call.request(), null)));
    }

    @Override
    public void receive(Link from, Frame frame) {
        if (frame instanceof CallFrame.Return answer && from.equals(link)) {
            heardNanos = env.nanos();
            Call call = calls.remove(answer.id());
            if (call == null) {
                return;
            }
            if (answer.answer() instanceof ServerAnswer.Refused refused) {
                call.result().completeExceptionally(new HopmailException(refused.problem(), refused.detail()));
            } else if (answer.answer() instanceof RosterAnswer.Count(long count)
                    && call.request() instanceof SupervisorRequest.Report report) {
                add(new Call(report.following(count), call.deadlineNanos(), call.result()));
            } else {
                call.result().complete(answer.answer());
            }
        }
    }

    /** To dial again would send the whole answer again, behind the rest of this one. */
    @Override
    public void arriving(Link from) {
        if (from.equals(link)) {
            heardNanos = env.nanos();
        }
    }

    @Override
    public void closed(Link ended) {
        if (ended.equals(link)) {
            link = null;
        }
    }
}
