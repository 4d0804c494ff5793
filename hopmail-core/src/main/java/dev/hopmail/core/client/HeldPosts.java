package dev.hopmail.core.client;

import dev.hopmail.core.call.AgentRequest;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** What refusals have taught a client, so that it sends no payload that would only be refused again. */
final class HeldPosts {
    private static final int MOST_FULL = 4_096;

    private record Place(String agent, String sender, long epoch, long number) {}

    private final Map<Place, Attempt> early = new HashMap<>();
    private final SequencedSet<String> full = new LinkedHashSet<>();

    /** Whether the agent refused the last post for want of room, so that the next should be offered first. */
    boolean isFull(String agent) {
        return full.contains(agent);
    }

    void setFull(String agent, boolean refusing) {
        if (!refusing) {
            full.remove(agent);
        } else if (full.add(agent) && full.size() > MOST_FULL) {
            full.removeFirst();
        }
    }

    /** Holds a post that came before its turn, for {@link #takeSuccessor}. */
    void hold(Attempt call) {
        Place place = place(call, 0);
        if (place != null) {
            early.put(place, call);
        }
    }

    void forget(Attempt call) {
        if (!early.isEmpty()) {
            early.remove(place(call, 0), call);
        }
    }

    /** The held post whose number is next in that call's lane. */
    @Nullable
    Attempt takeSuccessor(Attempt call) {
        return early.isEmpty() ? null : early.remove(place(call, 1));
    }

    private static @Nullable Place place(Attempt call, int ahead) {
        return call.request instanceof AgentRequest.ToAgent(String agent, long _, AgentRequest.Post post)
                ? new Place(agent, post.sender(), post.epoch(), post.number() + ahead)
                : null;
    }
}
