package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.source.Epoch;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.Gap;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A record that waits in a {@link SourceWriter}, with everyone who waits for its receipt. */
final class SourceEntry {
    /**
     * Records that agree in all of this are one.
     *
     * @param after a position that must be saved first, or {@link SourceMark#NONE}
     */
    record Id(long position, int digest, long after, SourceOptions options, boolean patient) {}

    private static final String CANNOT_TELL = "cannot tell whether it had this record";
    private static final String RESTARTS = "; a counter that starts again must give each boot its own id";

    final SourceRecord record;
    final SourceLetter letter;
    final Source.@Nullable Patience patience;

    private final List<BiConsumer<SourceRecord, Receipt>> listeners = new ArrayList<>(1);
    private final Runnable freeRoom;
    private Id id;
    private boolean tentative;
    /** A call that carried it has had no answer. */
    boolean unanswered;

    SourceEntry(
            SourceRecord record,
            SourceLetter letter,
            long after,
            SourceOptions options,
            Source.@Nullable Patience patience,
            Runnable freeRoom,
            BiConsumer<SourceRecord, Receipt> listener) {
        this.record = record;
        this.letter = letter;
        this.patience = patience;
        this.freeRoom = freeRoom;
        id = new Id(letter.position(), letter.digest(), after, options, patience != null);
        listeners.add(listener);
    }

    Id id() {
        return id;
    }

    long position() {
        return id.position();
    }

    Epoch epoch() {
        return id.options().declaration().epoch();
    }

    /** It gets one attempt, which fails unless that position has passed. */
    void tryOnceAfter(long position) {
        id = new Id(id.position(), id.digest(), Math.max(id.after(), position), id.options(), false);
        tentative = true;
    }

    boolean tentative() {
        return tentative;
    }

    int copies() {
        return listeners.size();
    }

    void absorb(SourceEntry repeat) {
        repeat.freeRoom.run();
        listeners.addAll(repeat.listeners);
    }

    Receipt receipt(HopmailException failure) {
        return unanswered && failure.problem() == Problem.DENIED
                ? new Receipt(
                        Receipt.Status.UNKNOWN,
                        position(),
                        Problem.DENIED,
                        failure.getMessage() + ", but an earlier copy of this record may have been saved")
                : Calls.receipt(position(), null, failure);
    }

    void fail(HopmailException failure) {
        end(receipt(failure), receipt(failure));
    }

    void settle(Fate fate, @Nullable Gap gap) {
        end(receiptOf(fate, gap), receiptOf(fate == Fate.SAVED ? Fate.DUPLICATE : fate, gap));
    }

    private void end(Receipt first, Receipt ofRepeats) {
        freeRoom.run();
        for (int i = 0; i < listeners.size(); i++) {
            listeners.get(i).accept(record, i == 0 ? first : ofRepeats);
        }
    }

    private Receipt receiptOf(Fate fate, @Nullable Gap gap) {
        return switch (fate) {
            case SAVED -> acknowledged(Receipt.Status.SAVED, gap);
            case DUPLICATE -> acknowledged(Receipt.Status.DUPLICATE, gap);
            // The source has declared that its positions never start again in this epoch.
            case PRESUMED_DUPLICATE, UNPROVEN -> acknowledged(Receipt.Status.DUPLICATE, gap);
            case REUSED -> passed(Receipt.Status.REFUSED, Problem.NUMBER_REUSED, "never had this record" + RESTARTS);
            case DOUBTFUL -> passed(Receipt.Status.UNKNOWN, Problem.TOO_OLD, CANNOT_TELL + RESTARTS);
            case REPORTED_ELSEWHERE ->
                new Receipt(
                        Receipt.Status.UNKNOWN,
                        position(),
                        Problem.TOO_OLD,
                        record.agent()
                                + " may have had this record from another host, or before its source declared its epochs;"
                                + " see: hopmail sources " + record.agent());
            case OVERTAKEN ->
                new Receipt(
                        Receipt.Status.UNKNOWN,
                        position(),
                        Problem.TOO_OLD,
                        record.agent() + " has had later events of this device from another host");
            case RETIRED ->
                new Receipt(Receipt.Status.REFUSED, position(), Problem.RETIRED, record.agent() + " has retired");
        };
    }

    private Receipt acknowledged(Receipt.Status status, @Nullable Gap gap) {
        return gap == null
                ? new Receipt(status, position(), null, "")
                : new Receipt(status, position(), null, record.agent() + " has missed " + gap.text(), gap.missed());
    }

    private Receipt passed(Receipt.Status status, Problem problem, String verdict) {
        return new Receipt(
                status,
                position(),
                problem,
                record.agent() + " has passed position " + position() + ", and " + verdict);
    }
}
