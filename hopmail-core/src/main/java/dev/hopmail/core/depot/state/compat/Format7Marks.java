package dev.hopmail.core.depot.state.compat;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.source.Deduplicator;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.Samples;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One call's records under {@link OldRule#SOURCES_GUESSED}. A host's are compared with its namesakes, the sources of other
 * hosts with the same connector's and device's name. Counters that ran at the same time were taken for two devices.
 */
public final class Format7Marks {
    private static final int FIRST_IN_FORMAT_6 = 8;

    private final Map<String, Format7Mark> namesakes = new LinkedHashMap<>(0);
    private final AgentRequest.Ingest ingest;
    private final boolean format6;
    private Format7Mark mark;

    /** {@code format6} says whether {@link OldRule#MARKS_WITHOUT_HOLES} holds too. */
    public Format7Marks(AgentRequest.Ingest ingest, Deduplicator.Marks marks, boolean format6) {
        this.ingest = ingest;
        this.format6 = format6;
        mark = Format7Mark.of(marks.of(ingest.source()));
        if (ingest.byHost()) {
            marks.atAnyHost(DeviceNames.withoutHost(ingest.source()))
                    .forEach((source, other) -> namesakes.put(source, Format7Mark.of(other)));
            namesakes.remove(ingest.source());
        }
    }

    public static SourceMark forgotten(SourceMark mark) {
        return Format7Mark.of(mark).forgotten().stored();
    }

    public long last() {
        return mark.last();
    }

    /** Null for a new letter. */
    public @Nullable Fate judge(SourceLetter letter) {
        Fate fate = mark.hasPassed(letter) ? mark.ofRepeat(letter) : null;
        if ((fate == null || fate == Fate.REUSED)
                && namesakes.keySet().stream().anyMatch(other -> mayHaveHad(other, letter))) {
            return Fate.REPORTED_ELSEWHERE;
        } else if (fate == Fate.REUSED && (format6 || mark.showsReuse(letter))) {
            mark = mark.afterReuse();
        }
        return fate;
    }

    private boolean mayHaveHad(String name, SourceLetter letter) {
        Format7Mark other = namesakes.getOrDefault(name, Format7Mark.EMPTY);
        boolean twoDevices = mark.hasRival(name) && other.hasRival(ingest.source());
        return twoDevices ? other.keeps(letter.position(), letter.digest()) : other.mayHaveHad(letter);
    }

    public void saved(SourceLetter letter) {
        Format7Mark before = mark;
        mark = before.with(letter, ingest.era(), format6 ? FIRST_IN_FORMAT_6 : Samples.FIRST);
        if (ingest.byHost()) {
            mark = mark.traced(namesakes.entrySet().stream()
                    .filter(other -> !before.hasRival(other.getKey()) && before.countsBeside(other.getValue(), letter))
                    .map(Map.Entry::getKey));
        }
    }

    /** Null if the source has saved nothing. */
    public @Nullable SourceMark mark() {
        return last() == SourceMark.NONE ? null : format6 ? mark.storedInFormat6() : mark.stored();
    }
}
