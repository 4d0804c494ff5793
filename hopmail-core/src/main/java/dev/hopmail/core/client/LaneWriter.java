package dev.hopmail.core.client;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.node.Env;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One sender's mail to one agent: opens the lane, numbers the messages, and gives each a receipt that is true. */
final class LaneWriter {
    // Within the lane's window, so that no repeat and no reply is too old.
    private static final int WINDOW = Limits.LANE_WINDOW;
    private static final int WINDOW_BYTES = 8 << 20;
    /** The caller of an ask that fails with one of these does not send it again. */
    private static final Set<Problem> MEAN_SAVED =
            Set.of(Problem.CONFLICT, Problem.REJECTED, Problem.SKIPPED, Problem.TOO_OLD);

    /** One message. {@code reply} is present if the caller waits for one. */
    static final class Item {
        final Payload payload;
        // Never read, since the caller may complete them too.
        final CompletableFuture<Receipt> receipt = new CompletableFuture<>();
        private final @Nullable CompletableFuture<Optional<Payload>> reply;
        /** Runs once, just before its caller hears the last of it. */
        Runnable onDone = () -> {};

        private Receipt.@Nullable Status status;
        private boolean awaitsReply;
        private long number;
        private @Nullable Attempt call;

        Item(Payload payload, @Nullable CompletableFuture<Optional<Payload>> reply) {
            this.payload = payload;
            this.reply = reply;
            this.awaitsReply = reply != null;
        }

        /** Stands in for one that there is no room to keep. */
        Item withoutPayload() {
            return new Item(Payload.EMPTY, reply);
        }

        private boolean done() {
            return status != null && !awaitsReply;
        }

        private void give(Receipt given) {
            if (status == null) {
                status = given.status();
                if (!awaitsReply) {
                    onDone.run();
                }
                Futures.settle(receipt, given);
            }
        }

        private void stopAwaitingReply() {
            if (awaitsReply && status != null) {
                onDone.run();
            }
            awaitsReply = false;
        }

        private void replied(@Nullable Payload answer) {
            stopAwaitingReply();
            Objects.requireNonNull(reply).complete(Optional.ofNullable(answer));
        }

        /** Ends it with that status, unless it has a receipt already. */
        void end(Receipt.Status end, HopmailException cause) {
            HopmailException failure = end == Receipt.Status.REFUSED ? refusal(cause) : cause;
            give(new Receipt(end, number, failure.problem(), String.valueOf(failure.getMessage())));
            if (awaitsReply) {
                stopAwaitingReply();
                Objects.requireNonNull(reply)
                        .completeExceptionally(status == Receipt.Status.REFUSED ? failure : unanswered(failure));
            }
        }

        /** Has no code that means saved, though the failure of another message or call may have one. */
        private static HopmailException refusal(HopmailException cause) {
            return MEAN_SAVED.contains(cause.problem())
                    ? new HopmailException(
                            Problem.OUT_OF_ORDER, "not saved, since a call ahead of it failed: " + cause.getMessage())
                    : cause;
        }

        /** Has no code that a refusal uses, or the caller would send the message again. */
        private HopmailException unanswered(HopmailException failure) {
            if (status == Receipt.Status.UNKNOWN) {
                return new HopmailException(
                        Problem.TIMEOUT, "the message may or may not be saved: " + failure.getMessage());
            }
            if (failure.problem() == Problem.REJECTED) {
                return failure;
            }
            Problem problem = MEAN_SAVED.contains(failure.problem()) ? failure.problem() : Problem.TIMEOUT;
            return new HopmailException(problem, "the message is saved, but no reply came: " + failure.getMessage());
        }
    }

    /** A wish to close the lane, once that many of all the messages ever added have ended. */
    private record Closing(long after, CompletableFuture<Void> closed) {}

    private enum Phase {
        CLOSED,
        OPENING,
        OPEN,
        CLOSING,
        FENCED
    }

    private final Env env;
    private final Calls calls;
    private final String sender;
    private final String agent;
    private final Runnable onClosed;
    private final ArrayDeque<Closing> closings = new ArrayDeque<>(1);
    private final ArrayDeque<Item> unsent = new ArrayDeque<>(2);
    private final ArrayDeque<Item> numbered = new ArrayDeque<>(2);
    private Phase phase = Phase.CLOSED;
    private long epoch = AgentRequest.Open.VACANT;
    private long last;
    private long added;
    private long numberedBytes;
    // After a refusal, until a message is saved: one message at a time, whose refusal then needs no reopening.
    private boolean refused;
    // Once a receipt has said UNKNOWN, the lane's number is how its caller can find out. So may an earlier user of the
    // lane.
    private boolean keepsNumber;
    // Kept until an opening is answered, so that one whose answer was lost is not taken for a rival's.
    private long token;
    private boolean restored;

    /** {@code onClosed} runs when its lane has been closed and it has nothing more to do. */
    LaneWriter(Env env, Calls calls, String sender, String agent, Runnable onClosed) {
        this.onClosed = onClosed;
        this.env = env;
        this.calls = calls;
        this.sender = sender;
        this.agent = agent;
        this.token = env.random().nextLong();
    }

    void add(Item item) {
        if (phase == Phase.FENCED) {
            item.end(
                    Receipt.Status.REFUSED,
                    restored
                            ? Calls.restored()
                            : new HopmailException(
                                    Problem.FENCED, "another client now sends to " + agent + " as " + sender));
        } else if (unsent.size() >= Limits.OUTBOX_MESSAGES) {
            item.end(
                    Receipt.Status.REFUSED,
                    new HopmailException(
                            Problem.OVERLOADED, unsent.size() + " messages already wait in this client for " + agent));
        } else {
            added++;
            unsent.add(item);
            pump();
        }
    }

    private void pump() {
        while (!numbered.isEmpty() && numbered.getFirst().done()) {
            numberedBytes -= numbered.remove().payload.bytes().length;
        }
        if (phase == Phase.CLOSED && !unsent.isEmpty()) {
            open(null);
        }
        while (phase == Phase.OPEN
                && !unsent.isEmpty()
                && (!refused || !awaitsReceipt())
                && numbered.size() < WINDOW
                && numberedBytes < WINDOW_BYTES) {
            post(unsent.remove());
        }
        if (!closings.isEmpty() && phase != Phase.OPENING && phase != Phase.CLOSING) {
            closeIfDue();
        }
    }

    private boolean awaitsReceipt() {
        return !numbered.isEmpty() && numbered.getLast().status == null;
    }

    /** Opening fences every attempt so far, so its answer says for good which were saved. The rest get {@code refusal}. */
    private void open(@Nullable HopmailException refusal) {
        phase = Phase.OPENING;
        cancelCalls();
        var _ = calls.open(sender, agent, token, epoch).whenComplete((answer, thrown) -> {
            if (answer instanceof AgentAnswer.Opened opened) {
                opened(opened, refusal);
            } else {
                abandon(Calls.cause(thrown));
            }
            pump();
        });
    }

    private void opened(AgentAnswer.Opened opened, @Nullable HopmailException refusal) {
        keepsNumber |= epoch == AgentRequest.Open.VACANT && opened.last() > 0;
        epoch = opened.epoch();
        last = opened.last();
        token = env.random().nextLong();
        for (Item item : List.copyOf(numbered)) {
            if (item.number <= last) {
                item.give(new Receipt(Receipt.Status.SAVED, item.number, null, ""));
                awaitReply(item);
            } else {
                item.end(Receipt.Status.REFUSED, Objects.requireNonNull(refusal));
            }
        }
        if (refusal != null) {
            refuseUnsent(refusal);
        }
        phase = Phase.OPEN;
    }

    private void post(Item item) {
        item.number = ++last;
        numbered.add(item);
        numberedBytes += item.payload.bytes().length;
        item.call = calls.toAgent(agent, new AgentRequest.Post(sender, epoch, item.number, item.payload, null))
                .outlasting(Problem.OUT_OF_ORDER, Long.MAX_VALUE);
        item.call.fences = true;
        var _ = calls.start(item.call).whenComplete((answer, thrown) -> {
            posted(item, Calls.receipt(item.number, answer, thrown), thrown);
            pump();
        });
    }

    private void posted(Item item, Receipt receipt, @Nullable Throwable thrown) {
        if (thrown == null) {
            refused = false;
            item.give(receipt);
            awaitReply(item);
            return;
        }
        HopmailException failure = Calls.cause(thrown);
        switch (failure.problem()) {
            case OVERLOADED, OUT_OF_ORDER -> refused(item, failure);
            case RETIRED -> item.end(Receipt.Status.REFUSED, failure);
            default -> abandon(failure);
        }
    }

    private void refused(Item item, HopmailException failure) {
        boolean alone = refused && item.number == last;
        refused = true;
        // Its number is used again at once only if the message itself never left, but just an offer of it.
        if (alone && !Objects.requireNonNull(item.call).sent()) {
            last--;
            numbered.removeLast();
            numberedBytes -= item.payload.bytes().length;
            item.end(Receipt.Status.REFUSED, failure);
            refuseUnsent(failure);
        } else {
            // Another copy, or a later message, could still be saved.
            open(failure);
        }
    }

    private void awaitReply(Item item) {
        if (!item.awaitsReply) {
            return;
        }
        item.call = calls.toAgent(agent, new AgentRequest.AwaitReply(sender, epoch, item.number));
        var _ = calls.start(item.call).whenComplete((answer, thrown) -> {
            if (answer instanceof AgentAnswer.Replied replied) {
                item.replied(replied.reply());
            } else {
                item.end(Receipt.Status.UNKNOWN, Calls.cause(thrown));
            }
            pump();
        });
    }

    /** Gives up on everything. The next send opens the lane again, which keeps any straggler from landing behind it. */
    private void abandon(HopmailException failure) {
        phase = Phase.OPENING;
        cancelCalls();
        for (Item item : List.copyOf(numbered)) {
            item.end(Receipt.Status.UNKNOWN, failure);
            keepsNumber |= item.status == Receipt.Status.UNKNOWN;
        }
        refuseUnsent(failure);
        phase = failure.problem() == Problem.FENCED ? Phase.FENCED : Phase.CLOSED;
        if (phase == Phase.FENCED) {
            refuseUnsent(failure);
        }
    }

    /** Its epoch may be another lane's in the new era. An opening or a closing that is under way ends with its call. */
    void leaveEra() {
        epoch = AgentRequest.Open.VACANT;
        restored = true;
        if (phase == Phase.OPEN || phase == Phase.CLOSED) {
            abandon(Calls.restored());
            pump();
        }
    }

    /** Only those that wait now: a receipt's callback may add more. */
    private void refuseUnsent(HopmailException failure) {
        for (int left = unsent.size(); left > 0; left--) {
            unsent.remove().end(Receipt.Status.REFUSED, failure);
        }
    }

    private void cancelCalls() {
        for (Item item : numbered) {
            if (item.call != null) {
                calls.cancel(item.call);
            }
        }
    }

    CompletableFuture<Void> close() {
        Closing closing = new Closing(added, new CompletableFuture<>());
        closings.add(closing);
        pump();
        return closing.closed();
    }

    private void closeIfDue() {
        long ended = added - unsent.size() - numbered.size();
        if (ended < added) {
            // Later mail would only open the lane again.
            while (!closings.isEmpty() && closings.element().after() <= ended) {
                closings.remove().closed().complete(null);
            }
            return;
        }
        List<Closing> due = List.copyOf(closings);
        closings.clear();
        phase = Phase.CLOSING;
        if (epoch == AgentRequest.Open.VACANT) {
            closed(due, null);
        } else {
            var _ = calls.start(calls.toAgent(agent, new AgentRequest.Close(sender, epoch, keepsNumber)))
                    .whenComplete((_, thrown) -> closed(due, thrown));
        }
    }

    private void closed(List<Closing> due, @Nullable Throwable thrown) {
        phase = Phase.CLOSED;
        epoch = AgentRequest.Open.VACANT;
        if (unsent.isEmpty() && closings.isEmpty()) {
            onClosed.run();
        }
        for (Closing closing : due) {
            if (thrown == null || Calls.cause(thrown).problem() == Problem.RETIRED) {
                closing.closed().complete(null);
            } else {
                closing.closed().completeExceptionally(Calls.cause(thrown));
            }
        }
        pump();
    }
}
