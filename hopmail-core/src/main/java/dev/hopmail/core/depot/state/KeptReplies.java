package dev.hopmail.core.depot.state;

import dev.hopmail.core.mail.OutsideLane;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Bounds the replies that all of one agent's outside lanes remember. Nothing else frees them, since a client that waits for
 * its answer sends no more.
 */
public final class KeptReplies {
    private static final long MOST_BYTES = 64 << 20;
    // Somewhat less, so that the lanes are not sorted for each reply.
    private static final long TRIMMED_BYTES = MOST_BYTES / 8 * 7;

    private KeptReplies() {}

    /** Forgets the oldest replies of the lanes that have more than an equal share. That of {@code newestEntry} stays. */
    static void trim(Resident agent, long newestEntry) {
        // This count differs between members, but is never less than the replies'.
        if (agent.keptBytes <= MOST_BYTES) {
            return;
        }
        long bytes = agent.outside.values().stream()
                .mapToLong(OutsideLane::replyFootprint)
                .sum();
        if (bytes <= MOST_BYTES) {
            return;
        }
        long share = TRIMMED_BYTES / agent.outside.size();
        PriorityQueue<OutsideLane> over = new PriorityQueue<>(Comparator.comparingLong(OutsideLane::oldestReply));
        agent.outside.values().stream()
                .filter(lane -> lane.replyFootprint() > share)
                .forEach(over::add);
        while (bytes > TRIMMED_BYTES && !over.isEmpty()) {
            OutsideLane lane = over.remove();
            if (lane.oldestReply() != newestEntry) {
                bytes -= lane.forgetOldestReply();
                agent.keptBytes += lane.recount();
                if (lane.replyFootprint() > share) {
                    over.add(lane);
                }
            }
        }
    }

    /** At most what its next reply will free. An earlier release may have let it keep any amount. */
    public static long surplus(Resident agent) {
        return Math.max(0, agent.keptBytes - 2 * MOST_BYTES);
    }
}
