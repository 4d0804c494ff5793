package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.SourceLetter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One source's records for one agent. They go in batches, one at a time, and none passes an earlier one that is unsettled,
 * which could then never be saved.
 */
final class SourceWriter {
    private static final int BATCH_BYTES = 256 << 10;
    private static final long FIRST_PAUSE_NANOS = 20_000_000;
    private static final long LONGEST_PAUSE_NANOS = 2_000_000_000;

    /** One record. {@code after} is a position that another caller has left unsettled, or {@link SourceMark#NONE}. */
    record Item(
            SourceRecord record,
            SourceLetter letter,
            long after,
            String createAs,
            Source.@Nullable Patience patience,
            Consumer<Receipt> end) {}

    private final Env env;
    private final SourceWriters.Carrier carrier;
    private final SourceWriters.Key key;
    private final Runnable onIdle;
    private final ArrayDeque<Item> queue = new ArrayDeque<>(2);
    /** The positions of records that ended unsettled, and have not been sent again. */
    private final NavigableSet<Long> owed = new TreeSet<>();

    private boolean busy;
    private long pauseNanos = FIRST_PAUSE_NANOS;

    SourceWriter(Env env, SourceWriters.Carrier carrier, SourceWriters.Key key, Runnable onIdle) {
        this.env = env;
        this.carrier = carrier;
        this.key = key;
        this.onIdle = onIdle;
    }

    void add(Item item) {
        if (owed.lower(item.letter().position()) != null) {
            leaveUnsettled(
                    item,
                    new HopmailException(
                            Problem.OUT_OF_ORDER, "position " + owed.first() + " must be sent again first"));
            return;
        }
        owed.remove(item.letter().position());
        queue.add(item);
        if (!busy) {
            busy = true;
            // Later, so that records which were sent together go together.
            env.execute(this::sendBatch);
        }
    }

    void leaveUnsettled(Item item, HopmailException failure) {
        owed.add(item.letter().position());
        item.end().accept(receipt(item, failure));
    }

    void giveUp() {
        owed.clear();
        if (!busy) {
            onIdle.run();
        }
    }

    private void sendBatch() {
        if (queue.isEmpty()) {
            busy = false;
            if (owed.isEmpty()) {
                onIdle.run();
            }
            return;
        }
        Item first = queue.getFirst();
        List<SourceLetter> letters = new ArrayList<>();
        int bytes = 0;
        for (Item item : queue) {
            bytes += item.letter().bytes();
            if (!letters.isEmpty()
                    && (bytes > BATCH_BYTES
                            || letters.size() == AgentRequest.Ingest.MOST_LETTERS
                            || item.after() > letters.getLast().position()
                            || !item.createAs().equals(first.createAs()))) {
                break;
            }
            letters.add(item.letter());
        }
        var _ = carrier.carry(
                        key.agent(),
                        new AgentRequest.Ingest(
                                key.source(), key.era(), first.after(), first.createAs(), false, letters))
                .whenComplete(this::answered);
    }

    private void answered(@Nullable Answer answer, @Nullable Throwable thrown) {
        if (!(answer instanceof AgentAnswer.Ingested ingested)) {
            failed(Calls.cause(Objects.requireNonNull(thrown)));
            return;
        }
        for (Fate fate : ingested.fates()) {
            Item item = queue.remove();
            item.end().accept(receipt(item.letter().position(), fate));
        }
        ServerAnswer.Refused hindrance = ingested.hindrance();
        if (hindrance == null) {
            pauseNanos = FIRST_PAUSE_NANOS;
            sendBatch();
        } else {
            failed(new HopmailException(hindrance.problem(), hindrance.detail()));
        }
    }

    private void failed(HopmailException failure) {
        Item first = queue.peek();
        if (first == null || first.patience() == null || failure.problem() == Problem.WENT_BACK) {
            abandon(failure);
            sendBatch();
        } else if (keepsTrying(first.patience(), first, failure)) {
            env.schedule(pauseNanos, this::sendBatch);
            pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
        } else {
            queue.remove().end().accept(receipt(first, failure));
            env.execute(this::sendBatch);
        }
    }

    /** A caller's slip must neither stall the records nor give one up. */
    private boolean keepsTrying(Source.Patience patience, Item item, HopmailException failure) {
        try {
            return patience.keepsTrying(item.record(), receipt(item, failure));
        } catch (RuntimeException slip) {
            env.log("The patience of " + key.source() + " threw " + slip);
            return true;
        }
    }

    /** Ends every record that waits. An earlier copy of one may still be saved, which a replay will show. */
    void abandon(HopmailException failure) {
        while (!queue.isEmpty()) {
            Item item = queue.remove();
            if (failure.problem() == Problem.WENT_BACK) {
                // No later record can be saved either, and each should say why.
                item.end().accept(receipt(item, failure));
            } else {
                leaveUnsettled(item, failure);
            }
        }
    }

    private static Receipt receipt(Item item, HopmailException failure) {
        return Calls.receipt(item.letter().position(), null, failure);
    }

    private Receipt receipt(long position, Fate fate) {
        return switch (fate) {
            case SAVED -> new Receipt(Receipt.Status.SAVED, position, null, "");
            case DUPLICATE -> new Receipt(Receipt.Status.DUPLICATE, position, null, "");
            case PRESUMED_DUPLICATE ->
                new Receipt(
                        Receipt.Status.DUPLICATE,
                        position,
                        null,
                        "its position is too old for its content to be compared");
            case REUSED ->
                new Receipt(
                        Receipt.Status.REFUSED,
                        position,
                        Problem.NUMBER_REUSED,
                        key.agent() + " is past position " + position + ", and never had this record"
                                + restartAdvice());
            case DOUBTFUL ->
                new Receipt(
                        Receipt.Status.UNKNOWN,
                        position,
                        Problem.TOO_OLD,
                        key.agent() + " is past position " + position
                                + ", and this source has sent new records under old positions" + restartAdvice());
            case RETIRED ->
                new Receipt(Receipt.Status.REFUSED, position, Problem.RETIRED, key.agent() + " has retired");
        };
    }

    private String restartAdvice() {
        return "; if the counter has started again, give the source a new name, or run: hopmail sources " + key.agent()
                + " --forget " + key.source();
    }
}
