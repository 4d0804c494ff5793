package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.source.Fate;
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
    record Id(long position, int digest, long after, String createAs, boolean patient) {}

    static final String UNPROVEN =
            "cannot tell whether it had this record, since the replay stopped short of its latest";

    final SourceRecord record;
    final SourceLetter letter;
    final Source.@Nullable Patience patience;

    private final List<BiConsumer<SourceRecord, Receipt>> listeners = new ArrayList<>(1);
    private final Runnable freeRoom;
    private Id id;
    private boolean tentative;

    SourceEntry(
            SourceRecord record,
            SourceLetter letter,
            long after,
            String createAs,
            Source.@Nullable Patience patience,
            Runnable freeRoom,
            BiConsumer<SourceRecord, Receipt> listener) {
        this.record = record;
        this.letter = letter;
        this.patience = patience;
        this.freeRoom = freeRoom;
        id = new Id(letter.position(), letter.digest(), after, createAs, patience != null);
        listeners.add(listener);
    }

    Id id() {
        return id;
    }

    long position() {
        return id.position();
    }

    /** It gets one attempt, which fails unless that position has passed. */
    void tryOnceAfter(long position) {
        id = new Id(id.position(), id.digest(), Math.max(id.after(), position), id.createAs(), false);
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
        return Calls.receipt(position(), null, failure);
    }

    void fail(HopmailException failure) {
        end(receipt(failure), receipt(failure));
    }

    void settle(Fate fate) {
        end(receiptOf(fate), receiptOf(fate == Fate.SAVED ? Fate.DUPLICATE : fate));
    }

    private void end(Receipt first, Receipt ofRepeats) {
        freeRoom.run();
        for (int i = 0; i < listeners.size(); i++) {
            listeners.get(i).accept(record, i == 0 ? first : ofRepeats);
        }
    }

    private Receipt receiptOf(Fate fate) {
        return switch (fate) {
            case SAVED -> new Receipt(Receipt.Status.SAVED, position(), null, "");
            case DUPLICATE -> new Receipt(Receipt.Status.DUPLICATE, position(), null, "");
            case PRESUMED_DUPLICATE ->
                new Receipt(
                        Receipt.Status.DUPLICATE,
                        position(),
                        null,
                        "its position is too old for its content to be compared");
            case REUSED -> passed(Receipt.Status.REFUSED, Problem.NUMBER_REUSED, "never had this record");
            case UNPROVEN -> passed(Receipt.Status.UNKNOWN, Problem.TOO_OLD, UNPROVEN);
            case DOUBTFUL -> passed(Receipt.Status.UNKNOWN, Problem.TOO_OLD, "cannot tell whether it had this record");
            case REPORTED_ELSEWHERE ->
                new Receipt(
                        Receipt.Status.UNKNOWN,
                        position(),
                        Problem.TOO_OLD,
                        record.agent()
                                + " may have had this event from another host; another device, or a counter that starts again,"
                                + " needs another source name");
            case RETIRED ->
                new Receipt(Receipt.Status.REFUSED, position(), Problem.RETIRED, record.agent() + " has retired");
        };
    }

    private Receipt passed(Receipt.Status status, Problem problem, String verdict) {
        return new Receipt(
                status,
                position(),
                problem,
                record.agent() + " has passed position " + position() + ", and " + verdict
                        + "; a counter that starts again needs a new source name for its new records");
    }
}
