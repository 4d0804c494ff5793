package dev.hopmail.core.depot.state;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The sources of other hosts that have the same connector's and device's name as one call's. Each may be that device, over
 * another path, or another device. So an event that one of them has had is neither saved nor called a duplicate.
 */
final class Namesakes {
    private final Map<String, SourceMark> marks = new LinkedHashMap<>(0);
    private final boolean seesAhead;

    /** Notes for good which of them have had one of the call's events. */
    Namesakes(Resident agent, AgentRequest.Ingest ingest, SourceMark own) {
        seesAhead = !ingest.ahead().isEmpty();
        if (!ingest.byHost()) {
            return;
        }
        String device = ingest.source().substring(Math.max(0, ingest.source().indexOf('/')));
        agent.sources.forEach((source, mark) -> {
            if (source.endsWith(device)
                    && source.indexOf('/') == source.length() - device.length()
                    && !source.equals(ingest.source())
                    && !own.contradicts(mark)) {
                marks.put(source, !mark.echoed() && echoes(ingest, mark) ? mark.afterEcho() : mark);
            }
        });
        marks.forEach(agent::markSource);
    }

    private static boolean echoes(AgentRequest.Ingest ingest, SourceMark mark) {
        return ingest.letters().stream()
                        .anyMatch(letter -> isTimed(letter) && mark.keeps(letter.position(), letter.digest()))
                || ingest.ahead().stream()
                        .anyMatch(next -> mark.hasTimes() && mark.keeps(next.position(), next.digest()));
    }

    /** Without times, two devices' events are often equal. */
    private static boolean isTimed(SourceLetter letter) {
        return letter.micros() != SourceLetter.NO_TIME;
    }

    private static boolean fits(SourceLetter letter, SourceMark mark) {
        return isTimed(letter) && mark.hasPassed(letter) && mark.ofRepeat(letter) != Fate.REUSED;
    }

    boolean haveHad(SourceLetter letter) {
        return !marks.isEmpty() && marks.values().stream().anyMatch(mark -> mark.echoed() && fits(letter, mark));
    }

    /** Whether only the events behind it can tell. A source that has itself saved a namesake's position is another device. */
    boolean needLaterEvents(SourceLetter letter, SourceMark own) {
        return !marks.isEmpty()
                && !seesAhead
                && marks.values().stream().anyMatch(mark -> fits(letter, mark) && !mark.mayHaveDropped(own.last()));
    }
}
