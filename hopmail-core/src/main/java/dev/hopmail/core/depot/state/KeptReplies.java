package dev.hopmail.core.depot.state;

import dev.hopmail.core.mail.OutsideLane;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/**
 * Bounds the replies that all of one agent's outside lanes remember. Nothing else frees them, since a client that waits for
 * its answer sends no more.
 */
public final class KeptReplies {
    private static final long MOST_BYTES = 64 << 20;
    /** A lane's last reply is the likeliest to be unread, so those go only to keep the agent within its limit. */
    private static final long MOST_WITH_LAST_BYTES = 3 * MOST_BYTES;

    private KeptReplies() {}

    /** Forgets the oldest replies of the lanes that have more than an equal share. That of {@code newestEntry} stays. */
    static void trim(Resident agent, long newestEntry) {
        trim(agent, MOST_BYTES, OutsideLane::hasSeveralReplies);
        trim(agent, MOST_WITH_LAST_BYTES, lane -> lane.oldestReply() != newestEntry);
    }

    private static void trim(Resident agent, long mostBytes, Predicate<OutsideLane> mayForget) {
        // This count differs between members, but is never less than the replies'.
        if (agent.keptBytes <= mostBytes) {
            return;
        }
        long bytes = footprint(agent);
        if (bytes <= mostBytes) {
            return;
        }
        // Somewhat less, so that the lanes are not sorted for each reply.
        long trimmedBytes = mostBytes / 8 * 7;
        long share = trimmedBytes / agent.outside.size();
        Predicate<OutsideLane> gives = lane -> lane.replyFootprint() > share && mayForget.test(lane);
        PriorityQueue<OutsideLane> over = new PriorityQueue<>(Comparator.comparingLong(OutsideLane::oldestReply));
        agent.outside.values().stream().filter(gives).forEach(over::add);
        while (bytes > trimmedBytes && !over.isEmpty()) {
            OutsideLane lane = over.remove();
            bytes -= lane.forgetOldestReply();
            agent.keptBytes += lane.recount();
            if (gives.test(lane)) {
                over.add(lane);
            }
        }
    }

    public static long footprint(Resident agent) {
        return agent.outside.values().stream()
                .mapToLong(OutsideLane::replyFootprint)
                .sum();
    }
}
