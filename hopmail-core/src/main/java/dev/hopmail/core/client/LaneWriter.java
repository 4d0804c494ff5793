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
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One sender's mail to one agent: opens the lane, numbers the messages, and gives each a receipt that is true. */
final class LaneWriter {
    // Within the lane's window, so that no repeat and no reply is too old.
    private static final int WINDOW = Limits.LANE_WINDOW;
    private static final int WINDOW_BYTES = 8 << 20;

    /** One message. {@code reply} is present if the caller waits for one. */
    static final class Item {
        final Payload payload;
        final CompletableFuture<Receipt> receipt = new CompletableFuture<>();
        final @Nullable CompletableFuture<Optional<Payload>> reply;
        private long number;
        private @Nullable Attempt call;

        Item(Payload payload, @Nullable CompletableFuture<Optional<Payload>> reply) {
            this.payload = payload;
            this.reply = reply;
        }

        private boolean done() {
            return receipt.isDone() && (reply == null || reply.isDone());
        }

        void end(Receipt.Status status, Problem problem, String detail) {
            receipt.complete(new Receipt(status, number, problem, detail));
            if (reply != null) {
                reply.completeExceptionally(new HopmailException(problem, detail));
            }
        }
    }

    private enum Phase {
        CLOSED,
        OPENING,
        OPEN,
        FENCED
    }

    private final Env env;
    private final Calls calls;
    private final String sender;
    private final String agent;
    private final ArrayDeque<Item> unsent = new ArrayDeque<>(2);
    private final ArrayDeque<Item> numbered = new ArrayDeque<>(2);
    private Phase phase = Phase.CLOSED;
    private long epoch = AgentRequest.Open.VACANT;
    private long last;
    private long numberedBytes;
    // After a refusal, until a message is saved: one message at a time, whose refusal then needs no reopening.
    private boolean refused;
    // Kept until an opening is answered, so that one whose answer was lost is not taken for a rival's.
    private long token;
    private @Nullable CompletableFuture<Void> closing;

    LaneWriter(Env env, Calls calls, String sender, String agent) {
        this.env = env;
        this.calls = calls;
        this.sender = sender;
        this.agent = agent;
        this.token = env.random().nextLong();
    }

    void add(Item item) {
        if (phase == Phase.FENCED) {
            item.end(Receipt.Status.REFUSED, Problem.FENCED, "another client now sends to " + agent + " as " + sender);
        } else if (unsent.size() >= Limits.OUTBOX_MESSAGES) {
            item.end(
                    Receipt.Status.REFUSED,
                    Problem.OVERLOADED,
                    unsent.size() + " messages already wait in this client for " + agent);
        } else {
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
        if (closing != null && phase != Phase.OPENING && unsent.isEmpty() && numbered.isEmpty()) {
            closeNow(closing);
        }
    }

    private boolean awaitsReceipt() {
        return !numbered.isEmpty() && !numbered.getLast().receipt.isDone();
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
        epoch = opened.epoch();
        last = opened.last();
        token = env.random().nextLong();
        for (Item item : List.copyOf(numbered)) {
            if (item.number <= last) {
                item.receipt.complete(new Receipt(Receipt.Status.SAVED, item.number, null, ""));
                awaitReply(item);
            } else {
                HopmailException why = Objects.requireNonNull(refusal);
                item.end(Receipt.Status.REFUSED, why.problem(), String.valueOf(why.getMessage()));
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
            item.receipt.complete(receipt);
            awaitReply(item);
            return;
        }
        HopmailException failure = Calls.cause(thrown);
        switch (failure.problem()) {
            case OVERLOADED, OUT_OF_ORDER -> refused(item, failure);
            case RETIRED -> item.end(Receipt.Status.REFUSED, Problem.RETIRED, receipt.detail());
            default -> abandon(failure);
        }
    }

    private void refused(Item item, HopmailException failure) {
        boolean alone = refused && item.number == last;
        refused = true;
        if (alone && !Objects.requireNonNull(item.call).inDoubt()) {
            last--;
            numbered.removeLast();
            numberedBytes -= item.payload.bytes().length;
            item.end(Receipt.Status.REFUSED, failure.problem(), String.valueOf(failure.getMessage()));
            refuseUnsent(failure);
        } else {
            // Another copy, or a later message, could still be saved.
            open(failure);
        }
    }

    private void awaitReply(Item item) {
        CompletableFuture<Optional<Payload>> reply = item.reply;
        if (reply == null || reply.isDone()) {
            return;
        }
        item.call = calls.toAgent(agent, new AgentRequest.AwaitReply(sender, epoch, item.number));
        var _ = calls.start(item.call).whenComplete((answer, thrown) -> {
            if (answer instanceof AgentAnswer.Replied replied) {
                reply.complete(Optional.ofNullable(replied.reply()));
            } else {
                HopmailException failure = Calls.cause(thrown);
                reply.completeExceptionally(new HopmailException(
                        failure.problem(), "the message is saved, but no reply came: " + failure.getMessage()));
            }
            pump();
        });
    }

    /** Gives up on everything. The next send opens the lane again, which keeps any straggler from landing behind it. */
    private void abandon(HopmailException failure) {
        phase = Phase.OPENING;
        cancelCalls();
        for (Item item : List.copyOf(numbered)) {
            item.end(Receipt.Status.UNKNOWN, failure.problem(), String.valueOf(failure.getMessage()));
        }
        refuseUnsent(failure);
        phase = failure.problem() == Problem.FENCED ? Phase.FENCED : Phase.CLOSED;
        if (phase == Phase.FENCED) {
            refuseUnsent(failure);
        }
    }

    /** Only those that wait now: a receipt's callback may add more. */
    private void refuseUnsent(HopmailException failure) {
        for (int left = unsent.size(); left > 0; left--) {
            unsent.remove().end(Receipt.Status.REFUSED, failure.problem(), String.valueOf(failure.getMessage()));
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
        CompletableFuture<Void> closed = new CompletableFuture<>();
        closing = closed;
        pump();
        return closed;
    }

    private void closeNow(CompletableFuture<Void> closed) {
        closing = null;
        if (epoch == AgentRequest.Open.VACANT) {
            closed.complete(null);
            return;
        }
        var _ = calls.start(calls.toAgent(agent, new AgentRequest.Close(sender, epoch)))
                .whenComplete((_, thrown) -> {
                    if (thrown == null || Calls.cause(thrown).problem() == Problem.RETIRED) {
                        closed.complete(null);
                    } else {
                        closed.completeExceptionally(Calls.cause(thrown));
                    }
                });
    }
}
