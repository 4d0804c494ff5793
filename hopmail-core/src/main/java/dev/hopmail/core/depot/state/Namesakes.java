package dev.hopmail.core.depot.state;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The sources of other hosts that have the same connector's and device's name as one call's. Each may be that device, over
 * another path, or another device. So an event that one of them may have had is neither saved nor called a duplicate.
 *
 * <p>One counter never brings a new event under a position that it has passed. Two sources that do are rivals.
 */
public final class Namesakes {
    private final Map<String, SourceMark> marks = new LinkedHashMap<>(0);
    private final Resident agent;
    private final AgentRequest.Ingest ingest;

    Namesakes(Resident agent, AgentRequest.Ingest ingest) {
        this.agent = agent;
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
                && marks.entrySet().stream().anyMatch(each -> mayHaveHad(letter, own, each.getKey(), each.getValue()));
    }

    /** A rival may be the same device after a restart. So an equal time counts, unless the two go step for step. */
    public static boolean mayHaveHad(SourceLetter letter, SourceMark own, String name, SourceMark other) {
        if (letter.micros() != SourceLetter.NO_TIME && other.keeps(letter.position(), letter.digest())) {
            return !(other.stepped(own.last(), letter.position()) && own.contradicts(other));
        }
        return !own.hasRival(name) && other.mayHaveHad(letter);
    }

    /** Gives the mark of the call's source, which has just saved an event, with what that shows. */
    SourceMark afterSaving(SourceMark own) {
        if (!ingest.byHost()) {
            return own;
        }
        List<String> ahead = new ArrayList<>(0);
        for (Map.Entry<String, SourceMark> other : marks.entrySet()) {
            if (other.getValue().last() >= own.last()) {
                ahead.add(other.getKey());
                if (!other.getValue().hasRival(ingest.source())) {
                    other.setValue(other.getValue().withRival(ingest.source()));
                    agent.markSource(other.getKey(), other.getValue());
                }
            }
        }
        return own.behind(ahead);
    }
}
