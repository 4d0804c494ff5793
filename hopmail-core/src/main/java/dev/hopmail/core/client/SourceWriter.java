package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Source;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.source.Epoch;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.Gap;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One source's records for one agent. They go in batches, one at a time, and none passes an earlier one that is unsettled,
 * which could then never be saved.
 */
final class SourceWriter {
    private static final int BATCH_BYTES = 256 << 10;
    private static final long FIRST_PAUSE_NANOS = 20_000_000;
    private static final long LONGEST_PAUSE_NANOS = 2_000_000_000;

    /** Boots have no order of their own, so each has the rank at which it was first handed in. */
    private record Place(int bootRank, Epoch epoch, long position) {
        static final Comparator<Place> ORDER = Comparator.comparingInt(Place::bootRank)
                .thenComparingLong(place -> place.epoch.number())
                .thenComparingLong(Place::position);

        /** Those of the places that come before this one, and are numbered in the same way. */
        NavigableSet<Place> predecessorsIn(NavigableSet<Place> places) {
            return epoch.isBoot()
                    ? places.subSet(new Place(0, epoch, SourceMark.NONE), true, this, false)
                    : passedIn(places);
        }

        /** Those of the places that can no longer be saved once this one is. Another boot's still can. */
        NavigableSet<Place> passedIn(NavigableSet<Place> places) {
            return places.subSet(
                    new Place(bootRank, epoch.isOfLog() ? Epoch.ofLog(0) : epoch, SourceMark.NONE), true, this, false);
        }

        String text() {
            return "position " + position + (epoch.isBoot() ? " of " + epoch.text() : "");
        }
    }

    private final Env env;
    private final SourceWriters.Carrier carrier;
    private final SourceWriters.Key key;
    private final Runnable onIdle;
    private final SequencedMap<SourceEntry.Id, SourceEntry> entries = new LinkedHashMap<>(2);
    private final SequencedCollection<SourceEntry> queue = entries.sequencedValues();
    /** The positions of records that ended unsettled, and have not been sent again. */
    private final NavigableSet<Place> owed = new TreeSet<>(Place.ORDER);
    /** The positions that later records may pass, until one has told the agent so. */
    private final NavigableSet<Place> givenUp = new TreeSet<>(Place.ORDER);

    private final Map<String, Integer> bootRanks = new HashMap<>(2);

    private boolean busy;
    private boolean withdrawn;
    private boolean agentUnknown;
    private int sentLetters;
    private boolean stalled;
    private long sentNanos;
    private long pauseNanos = FIRST_PAUSE_NANOS;

    SourceWriter(Env env, SourceWriters.Carrier carrier, SourceWriters.Key key, Runnable onIdle) {
        this.env = env;
        this.carrier = carrier;
        this.key = key;
        this.onIdle = onIdle;
    }

    /** A repeat of a record that waits needs no room, and is never owed. */
    void add(SourceEntry entry, SourceRoom room, boolean admitted) {
        SourceEntry same = entries.get(entry.id());
        if (same == null && admitted) {
            addNew(entry);
        } else if (same == null) {
            leaveUnsettled(entry, room.refusal(key.agent()));
        } else if (same.copies() < room.mostCopies()) {
            same.absorb(entry);
        } else {
            entry.fail(room.refusal(key.agent()));
        }
    }

    private Place placeOf(SourceEntry entry) {
        Epoch epoch = entry.epoch();

        int rank = epoch.isBoot() ? bootRanks.computeIfAbsent(epoch.boot(), _ -> bootRanks.size()) : -1;
        return new Place(rank, epoch, entry.position());
    }

    private void addNew(SourceEntry entry) {
        Place place = placeOf(entry);
        Place earlier = owed.isEmpty() ? null : place.predecessorsIn(owed).lower(place);
        if (earlier == null) {
            owed.remove(place);
        } else if (queue.isEmpty() && earlier.epoch().equals(entry.epoch())) {
            // Another copy of the owed record may be saved, and then nobody sends it again. Only its depot knows.
            entry.tryOnceAfter(earlier.position());
            owed.add(place);
        } else {
            leaveUnsettled(
                    entry,
                    new HopmailException(
                            Problem.OUT_OF_ORDER,
                            place.predecessorsIn(owed).first().text() + " must be sent again first"));
            return;
        }
        entries.put(entry.id(), entry);
        if (!busy) {
            busy = true;
            // Later, so that records which were sent together go together.
            env.execute(this::sendBatch);
        }
    }

    private void leaveUnsettled(SourceEntry entry, HopmailException failure) {
        // After a restore no later record can be saved either, and each should say why.
        if (failure.problem() != Problem.WENT_BACK) {
            owed.add(placeOf(entry));
        }
        entry.fail(failure);
    }

    void withdraw() {
        withdrawn = busy;
        endIfIdle();
    }

    void giveUp() {
        owed.forEach(this::letPass);
        owed.clear();
        endIfIdle();
    }

    /** An agent that is created later need not be told, since it knows its first position. */
    private void letPass(Place place) {
        if (!agentUnknown) {
            givenUp.add(place);
        }
    }

    private void endIfIdle() {
        if (!busy && owed.isEmpty() && givenUp.isEmpty()) {
            onIdle.run();
        }
    }

    private void sendBatch() {
        if (queue.isEmpty()) {
            unstall();
            busy = false;
            withdrawn = false;
            endIfIdle();
            return;
        }
        SourceEntry.Id first = queue.getFirst().id();
        SourceOptions options = first.options();

        AgentRequest.Ingest ingest = new AgentRequest.Ingest(
                key.source(), key.era(), first.after(), options.createAs(), false, nextLetters());
        sentNanos = env.nanos();
        sentLetters = ingest.letters().size();
        var _ = carrier.carry(
                        key.agent(),
                        options.declaresRestarts() ? ingest.as(key.source(), options.declaration()) : ingest)
                .whenComplete(this::answered);
    }

    private List<SourceLetter> nextLetters() {
        SourceEntry first = queue.getFirst();
        List<SourceLetter> letters = new ArrayList<>();
        long previous = SourceMark.NONE;
        int bytes = 0;
        for (SourceEntry entry : queue) {
            bytes += entry.letter.bytes();
            if (!letters.isEmpty()
                    && (bytes > BATCH_BYTES
                            || letters.size() == AgentRequest.Ingest.MOST_LETTERS
                            || first.tentative()
                            || entry.id().after() > previous
                            || !entry.id().options().equals(first.id().options()))) {
                break;
            }
            Place passed = givenUp.lower(placeOf(entry));
            boolean passesOne = passed != null && passed.epoch().equals(entry.epoch()) && passed.position() > previous;
            letters.add(passesOne ? entry.letter.passingOne() : entry.letter);
            previous = entry.position();
        }
        return letters;
    }

    private void answered(@Nullable Answer answer, @Nullable Throwable thrown) {
        HopmailException failure;
        if (answer instanceof AgentAnswer.Ingested ingested) {
            settle(ingested);
            ServerAnswer.Refused hindrance = ingested.hindrance();
            failure = hindrance == null ? null : new HopmailException(hindrance.problem(), hindrance.detail());
        } else {
            failure = Calls.cause(Objects.requireNonNull(thrown));
        }
        if (failure == null || failure.problem() != Problem.TIMEOUT) {
            unstall();
        } else {
            queue.stream().limit(sentLetters).forEach(entry -> entry.unanswered = true);
        }
        if (failure == null) {
            pauseNanos = FIRST_PAUSE_NANOS;
            sendBatch();
        } else {
            failed(failure);
        }
    }

    private void unstall() {
        if (stalled) {
            stalled = false;
            carrier.unstalled(key.source(), key.agent());
        }
    }

    private void settle(AgentAnswer.Ingested ingested) {
        agentUnknown = false;
        // An answer may come after its records were abandoned.
        for (Fate fate : ingested.fates()
                .subList(0, Math.min(queue.size(), ingested.fates().size()))) {
            SourceEntry entry = queue.removeFirst();
            Place place = placeOf(entry);
            owed.remove(place);
            // A doubtful record may be from before the source was forgotten, and then says nothing of lower positions.
            if (fate != Fate.DOUBTFUL
                    && fate != Fate.REPORTED_ELSEWHERE
                    && fate != Fate.OVERTAKEN
                    && !(owed.isEmpty() && givenUp.isEmpty())) {
                place.passedIn(owed).clear();
                place.passedIn(givenUp).clear();
                givenUp.remove(place);
            }
            entry.settle(fate, gapBefore(entry, ingested.gaps()));
        }
    }

    private static @Nullable Gap gapBefore(SourceEntry entry, List<Gap> gaps) {
        for (Gap gap : gaps) {
            if (gap.position() == entry.position()) {
                return gap;
            }
        }
        return null;
    }

    private void failed(HopmailException failure) {
        agentUnknown = failure.problem() == Problem.UNKNOWN_AGENT;
        SourceEntry first = queue.isEmpty() ? null : queue.getFirst();
        if (first != null && first.tentative()) {
            queue.removeFirst().fail(failure);
            sendBatch();
        } else if (withdrawn) {
            abandon(failure);
            owed.clear();
            sendBatch();
        } else if (first == null || first.patience == null || failure.problem() == Problem.WENT_BACK) {
            abandon(failure);
            sendBatch();
        } else if (keepsTrying(first.patience, first, failure)) {
            if (failure.problem() == Problem.TIMEOUT) {
                stalled = true;
                carrier.stalled(key.source(), key.agent(), env.nanos() - sentNanos);
            }
            env.schedule(pauseNanos, this::sendBatch);
            pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
        } else {
            letPass(placeOf(first));
            queue.removeFirst().fail(failure);
            env.execute(this::sendBatch);
        }
    }

    /** A caller's slip must neither stall the records nor give one up. */
    private boolean keepsTrying(Source.Patience patience, SourceEntry entry, HopmailException failure) {
        try {
            return patience.keepsTrying(entry.record, entry.receipt(failure));
        } catch (RuntimeException slip) {
            env.log("The patience of " + key.source() + " threw " + slip);
            return true;
        }
    }

    /** Ends every record that waits. An earlier copy of one may still be saved, which a replay will show. */
    void abandon(HopmailException failure) {
        while (!queue.isEmpty()) {
            leaveUnsettled(queue.removeFirst(), failure);
        }
    }
}
