package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Source;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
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

    private final Env env;
    private final SourceWriters.Carrier carrier;
    private final SourceWriters.Key key;
    private final Runnable onIdle;
    private final SequencedMap<SourceEntry.Id, SourceEntry> entries = new LinkedHashMap<>(2);
    private final SequencedCollection<SourceEntry> queue = entries.sequencedValues();
    /** The positions of records that ended unsettled, and have not been sent again. */
    private final NavigableSet<Long> owed = new TreeSet<>();
    /** The positions that later records may pass, until one has told the agent so. */
    private final NavigableSet<Long> givenUp = new TreeSet<>();

    private final Replay replay;
    private boolean busy;
    private boolean withdrawn;
    private boolean agentUnknown;
    private long batches;
    private long pauseNanos = FIRST_PAUSE_NANOS;

    SourceWriter(Env env, SourceWriters.Carrier carrier, SourceWriters.Key key, ReplayLull lull, Runnable onIdle) {
        this.env = env;
        this.carrier = carrier;
        this.key = key;
        this.replay = new Replay(lull);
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

    private void addNew(SourceEntry entry) {
        Long earlier = owed.lower(entry.position());
        if (earlier == null) {
            owed.remove(entry.position());
        } else if (queue.isEmpty()) {
            // Another copy of the owed record may be saved, and then nobody sends it again. Only its depot knows.
            entry.tryOnceAfter(earlier);
            owed.add(entry.position());
        } else {
            leaveUnsettled(
                    entry,
                    new HopmailException(
                            Problem.OUT_OF_ORDER, "position " + owed.first() + " must be sent again first"));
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
            owed.add(entry.position());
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
    private void letPass(long position) {
        if (!agentUnknown) {
            givenUp.add(position);
        }
    }

    private void endIfIdle() {
        if (!busy && owed.isEmpty() && givenUp.isEmpty() && !replay.holdsAny()) {
            onIdle.run();
        }
    }

    private void sendBatch() {
        batches++;
        if (queue.isEmpty()) {
            busy = false;
            withdrawn = false;
            awaitRestOfReplay(env.nanos());
            endIfIdle();
            return;
        }
        SourceEntry.Id first = queue.getFirst().id();
        var _ = carrier.carry(
                        key.agent(),
                        new AgentRequest.Ingest(
                                key.source(), key.era(), first.after(), first.createAs(), false, nextLetters()))
                .whenComplete(this::answered);
    }

    /** It asks again after each wait, since other agents' records may have earned more time. */
    private void awaitRestOfReplay(long quietSince) {
        long left = replay.holdsAny() ? quietSince + replay.lullNanos(env.nanos()) - env.nanos() : 0;
        if (left <= 0) {
            replay.endUnproven();
            return;
        }
        long before = batches;
        env.schedule(left, () -> {
            if (batches == before && !busy) {
                awaitRestOfReplay(quietSince);
                endIfIdle();
            }
        });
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
                            || !entry.id().createAs().equals(first.id().createAs()))) {
                break;
            }
            Long passed = givenUp.lower(entry.position());
            letters.add(passed != null && passed > previous && mayTell() ? entry.letter.passingOne() : entry.letter);
            previous = entry.position();
        }
        return letters;
    }

    /** A client that has reached no server yet tells, and at worst is refused once. */
    private boolean mayTell() {
        Levels levels = env.levels();
        return (levels.known() == 0 ? levels.release().newest() : levels.known()) >= SourceLetter.PASSING_LEVEL;
    }

    private void answered(@Nullable Answer answer, @Nullable Throwable thrown) {
        if (!(answer instanceof AgentAnswer.Ingested ingested)) {
            failed(Calls.cause(Objects.requireNonNull(thrown)));
            return;
        }
        agentUnknown = false;
        for (Fate fate : ingested.fates()) {
            SourceEntry entry = queue.removeFirst();
            owed.remove(entry.position());
            // A doubtful record may be from before the source was forgotten, and then says nothing of lower positions.
            if (fate != Fate.DOUBTFUL && fate != Fate.REPORTED_ELSEWHERE) {
                owed.headSet(entry.position()).clear();
                givenUp.headSet(entry.position(), true).clear();
            }
            replay.take(entry, fate, env.nanos());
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
            env.schedule(pauseNanos, this::sendBatch);
            pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
        } else {
            letPass(first.position());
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
        batches++;
        replay.drain(entry -> leaveUnsettled(entry, failure));
        while (!queue.isEmpty()) {
            leaveUnsettled(queue.removeFirst(), failure);
        }
    }
}
