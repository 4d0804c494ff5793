package dev.hopmail.core.roster.protocol;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader from giving a final "no" by a map that may be old. A question waits until this member's map is as new as
 * the roster's was after the question came. Those that wait together share one call to the roster.
 */
public final class MapCheck {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    /** A supervisor drops a call while it is looking for the roster's leader. */
    private static final long REPEAT_NANOS = 250_000_000;

    private static final int MOST_WAITING = 10_000;

    private static final class Question {
        final long askedNanos;
        final Consumer<Boolean> then;
        /** That of the roster's map, once it is known. */
        long version = Long.MAX_VALUE;

        Question(long askedNanos, Consumer<Boolean> then) {
            this.askedNanos = askedNanos;
            this.then = then;
        }
    }

    private final GroupContext<?> context;
    private final ArrayDeque<Question> waiting = new ArrayDeque<>();
    private @Nullable SupervisorCaller caller;
    private final List<String> servers = new ArrayList<>();
    private long calls;
    private boolean calling;
    private long calledNanos;

    public MapCheck(GroupContext<?> context) {
        this.context = context;
    }

    /** Says on a later tick whether the map is now that new, or else that this could not be found out in time. */
    public void ask(Consumer<Boolean> then) {
        waiting.add(new Question(context.env().nanos(), then));
    }

    /** Drops the questions, when leadership ends. */
    public void forget() {
        waiting.clear();
    }

    public void tick() {
        long now = context.env().nanos();
        for (int left = waiting.size(); left > 0; left--) {
            Question oldest = waiting.element();
            boolean current = context.topology().map().version() >= oldest.version;
            if (!current && now - oldest.askedNanos < PATIENCE.toNanos() && waiting.size() <= MOST_WAITING) {
                break;
            }
            waiting.remove().then.accept(current);
        }
        boolean mayCall = !calling || now - calledNanos > REPEAT_NANOS;
        if (mayCall && !waiting.isEmpty() && waiting.getLast().version == Long.MAX_VALUE) {
            call(List.copyOf(waiting));
        }
    }

    private void call(List<Question> served) {
        calling = true;
        calledNanos = context.env().nanos();
        long call = ++calls;
        var _ = askRoster(new SupervisorRequest.ReadVersion()).whenComplete((answer, _) -> {
            calling &= call != calls;
            if (answer instanceof RosterAnswer.Version(long version)) {
                served.forEach(question -> question.version = Math.min(question.version, version));
            }
        });
    }

    /** Asks through this server's supervisor, since that is where its map comes from. */
    public CompletableFuture<Answer> askRoster(SupervisorRequest request) {
        if (caller == null) {
            caller = new SupervisorCaller(context.env(), servers);
        }
        ClusterMap.Server own = context.topology().server(context.server());
        if (own == null) {
            return CompletableFuture.failedFuture(
                    new HopmailException(Problem.TIMEOUT, "this server is not in the map"));
        }
        servers.clear();
        servers.add(own.address());
        return caller.call(request, PATIENCE);
    }

    /** Says whether the frame was the answer to a call, of which a member makes no others. */
    public boolean takes(Link link, Frame frame) {
        if (caller == null || !(frame instanceof CallFrame.Return)) {
            return false;
        }
        caller.receive(link, frame);
        return true;
    }

    public void closed(Link link) {
        if (caller != null) {
            caller.closed(link);
        }
    }
}
