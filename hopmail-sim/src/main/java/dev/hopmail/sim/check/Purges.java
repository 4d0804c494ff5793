package dev.hopmail.sim.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which letters an operator's purges may have dropped. */
final class Purges {
    /** An agent's name for each order that may yet take effect. */
    private final List<String> unanswered = new ArrayList<>();

    private final Map<String, Long> lastCovered = new HashMap<>();

    void ordered(String agent) {
        unanswered.add(agent);
    }

    void refused(String agent) {
        unanswered.remove(agent);
    }

    void done(String agent, long lastId) {
        unanswered.remove(agent);
        lastCovered.put(agent, lastId);
    }

    /** Whether a purge of its receiver's mailbox came after the letter's sending. */
    boolean cover(Letter letter) {
        String agent = letter.receiver();
        return unanswered.contains(agent) || letter.id() <= lastCovered.getOrDefault(agent, 0L);
    }
}
