package dev.hopmail.core.client;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call, from its first transmission to its answer. */
final class Attempt {
    static final int NO_GROUP = Integer.MIN_VALUE;

    /** Where a call goes. */
    sealed interface Target {}

    record AnySteward() implements Target {}

    record OneMember(String server, int group) implements Target {}

    /** The same, for a server that the map may not have. */
    record AtAddress(ClusterMap.Server server, int group) implements Target {}

    record Leader(int group) implements Target {}

    record HomeOf(String agent) implements Target {}

    /** The depot that a hint names, or else the agent's home. The request must be a {@code ToAgent}. */
    record Near(String agent) implements Target {}

    /** What a call is waiting for. */
    sealed interface Phase {}

    /** Its time to be sent. If it {@code probes}, it will only be asked after. */
    record BackingOff(boolean probes) implements Phase {}

    /** Room in that window. */
    record Queued(Window window) implements Phase {}

    /** The answer to a whole copy, which holds room in the window unless it weighs nothing. */
    record Sent(Lines.Line line, @Nullable Window window) implements Phase {}

    /** The answer to a probe, which asks after it: for a post, without the payload. */
    record Probing(Lines.Line line) implements Phase {}

    final Target target;
    final CompletableFuture<Answer> answer = new CompletableFuture<>();

    /** A refusal that passes by itself, so the call is repeated for up to {@link #passingNanos}. */
    @Nullable
    Problem passing;

    Request request;
    /** The request opens a lane from whoever holds it, and so is repeated with each epoch that it is told. */
    boolean takesOver;

    /** The request opens a lane, and its caller hears of another holder as an answer. */
    boolean reportsHolder;

    long passingNanos = Long.MAX_VALUE;
    long timeoutNanos;

    /** How much of its time earlier calls for the same purpose have used. */
    long spentNanos;

    long id;
    long startedAt;
    long sentAt;
    long retryAt;

    /** The client's count of transmissions when it was last sent, and when it was last sent or asked after. */
    long sentSerial;

    long askedSerial;

    /** Transmissions that brought no answer, or one from a member that does not lead. */
    int misses;

    /** How often it has been asked after, or has waited out a refusal. */
    int waits;

    /** Copies that could take effect and have not been answered. */
    int copies;

    /** A leader has said that it is at work on it. */
    boolean taken;

    /** A home may have made a copy of its own. */
    boolean copied;

    /** When a refusal first came while it was {@link #inDoubt}. */
    @Nullable
    Long doubtedAt;

    /** Its caller fences stray copies itself, and so is told of a refusal even in doubt. */
    boolean fences;

    /** The group that it last went to. {@link PendingCalls} sets it. */
    int group = NO_GROUP;

    private Phase phase = new BackingOff(false);

    Attempt(Target target, Request request, long timeoutNanos) {
        this.target = target;
        this.request = request;
        this.timeoutNanos = timeoutNanos;
    }

    Phase phase() {
        return phase;
    }

    /** Gives up the room that it held, if any. */
    void enter(Phase next) {
        if (phase instanceof Sent sent && sent.window() != null) {
            sent.window().release(weight());
        }
        phase = next;
    }

    /** The line on which it awaits an answer, if it does. */
    Lines.@Nullable Line line() {
        return switch (phase) {
            case Sent sent -> sent.line();
            case Probing probing -> probing.line();
            case BackingOff _, Queued _ -> null;
        };
    }

    /** Where it holds room or waits for it, if anywhere. */
    @Nullable
    Window window() {
        return switch (phase) {
            case Sent sent -> sent.window();
            case Queued queued -> queued.window();
            case BackingOff _, Probing _ -> null;
        };
    }

    /** Whether it is only being asked after, until a member wants it whole. */
    boolean probes() {
        return phase instanceof Probing || (phase instanceof BackingOff(boolean probes) && probes);
    }

    boolean seeksLeader() {
        return target instanceof Leader || target instanceof HomeOf || target instanceof Near;
    }

    Attempt outlasting(Problem problem, long nanos) {
        passing = problem;
        passingNanos = nanos;
        return this;
    }

    AgentRequest.@Nullable Op op() {
        return request instanceof AgentRequest.ToAgent toAgent ? toAgent.op() : null;
    }

    /** Whose turn it waits for in a {@link Window}. */
    String sender() {
        return op() instanceof AgentRequest.LaneOp op
                ? op.sender()
                : op() instanceof AgentRequest.Ingest ingest ? ingest.source() : "";
    }

    boolean onlyReads() {
        return request.right().leastRole() == Identity.Role.READ || op() instanceof AgentRequest.AwaitReply;
    }

    /** Whether it has ever left in a form that can take effect. */
    boolean sent() {
        return sentSerial != 0;
    }

    /** Whether some copy could still take effect, or could have done so unheard. */
    boolean inDoubt() {
        return copies > 0 || copied;
    }

    /** Whether that refusal may be untrue of the call as a whole. An order that was taken may be denied as it is asked after. */
    boolean doubts(Problem problem) {
        return (inDoubt() || (taken && problem == Problem.DENIED)) && !fences && mayDifferByCopy(problem);
    }

    /** Whether one copy could be refused so, and another succeed. */
    private boolean mayDifferByCopy(Problem problem) {
        if (problem == Problem.HALTED) {
            // As a revocation does, a halt may come between two copies. But no lane outlasts it.
            return !(op() instanceof AgentRequest.Open) && mayDifferByCopy(Problem.DENIED);
        }
        return switch (op()) {
            case AgentRequest.Post _ ->
                problem == Problem.OVERLOADED || problem == Problem.OUT_OF_ORDER || problem == Problem.DENIED;
            // Its other refusals are committed, and hold for every copy.
            case AgentRequest.Command order ->
                order.counted()
                        && (problem == Problem.DENIED
                                || (problem == Problem.RETIRED && order.verb() != AgentRequest.Verb.RETIRE)
                                || (problem == Problem.CONFLICT && order.verb() == AgentRequest.Verb.MOVE));
            case null, default ->
                request instanceof AgentRequest.Create
                        ? problem == Problem.OVERLOADED || problem == Problem.DENIED
                        : problem == Problem.DENIED && !onlyReads() && request.right() != Right.SERVE;
        };
    }

    /** The room that it takes in a {@link Window}, or 0. Reads and operators' orders never wait behind mail. */
    int weight() {
        boolean writes = switch (op()) {
            case AgentRequest.Post _, AgentRequest.Open _, AgentRequest.Close _, AgentRequest.Ingest _ -> true;
            case null, default -> request instanceof AgentRequest.Create;
        };
        return writes ? Window.CALL_BYTES + payloadBytes() : 0;
    }

    /** The length of the message that it carries, if any. */
    int payloadBytes() {
        if (request instanceof AgentRequest.Create create) {
            return create.first() == null ? 0 : create.first().bytes().length;
        }
        return op() instanceof AgentRequest.Post post
                ? post.payload().bytes().length
                : op() instanceof AgentRequest.Ingest ingest ? ingest.bytes() : 0;
    }
}
