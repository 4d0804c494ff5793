package dev.hopmail.core.depot.state;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The sources of other hosts that have the same connector's and device's name as one call's. Each may be that device, over
 * another path, or another device. So an event that one of them may have had is neither saved nor called a duplicate.
 *
 * <p>Events that differ do not show two devices, since a counter may have started again. Counters that run at the same time do.
 */
public final class Namesakes {
    private final Map<String, SourceMark> marks = new LinkedHashMap<>(0);
    private final AgentRequest.Ingest ingest;

    Namesakes(Resident agent, AgentRequest.Ingest ingest) {
        this.ingest = ingest;
        if (!ingest.byHost()) {
            return;
        }
        String device = deviceOf(ingest.source());
        agent.sources.forEach((source, mark) -> {
            if (source.endsWith(device)
                    && source.indexOf('/') == source.length() - device.length()
                    && !source.equals(ingest.source())) {
                marks.put(source, mark);
            }
        });
    }

    /** What namesakes have in common. It begins with a slash, as no sender's name does. */
    public static String deviceOf(String source) {
        return source.substring(Math.max(0, source.indexOf('/')));
    }

    boolean mayHaveHad(SourceLetter letter, SourceMark own) {
        return !marks.isEmpty()
                && marks.entrySet().stream()
                        .anyMatch(each -> mayHaveHad(letter, ingest.source(), own, each.getKey(), each.getValue()));
    }

    public static boolean mayHaveHad(
            SourceLetter letter, String ownName, SourceMark own, String otherName, SourceMark other) {
        boolean twoDevices = own.hasRival(otherName) && other.hasRival(ownName);
        return twoDevices ? other.keeps(letter.position(), letter.digest()) : other.mayHaveHad(letter);
    }

    /** Adds what that letter shows to {@code after}, which is the mark of the call's source once it is saved. */
    SourceMark afterSaving(SourceLetter letter, SourceMark before, SourceMark after) {
        if (!ingest.byHost()) {
            return after;
        }
        return after.traced(marks.entrySet().stream()
                .filter(other -> !before.hasRival(other.getKey()) && before.countsBeside(other.getValue(), letter))
                .map(Map.Entry::getKey));
    }
}
