package dev.hopmail.connectors;

import dev.hopmail.api.Limits;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the answers that are still arriving. Past the budget only a few large ones are read on, since if all waited none
 * would end, and one of each endpoint, since another's may have stalled. The others wait in their sockets. For one thread.
 */
final class AnswerRoom {
    private static final int SMALL_BYTES = 64 << 10;

    private final long budgetBytes;
    private final Map<Channel, Integer> held = new HashMap<>();
    private final Map<Channel, Endpoint> readOn = new HashMap<>();
    private final Map<Channel, Endpoint> waiting = new LinkedHashMap<>();
    private long usedBytes;

    AnswerRoom(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    /** That many bytes of its answer are kept by now. */
    void holds(Channel channel, Endpoint endpoint, int bytes) {
        usedBytes += bytes - held.getOrDefault(channel, 0);
        held.put(channel, bytes);
        if (usedBytes > budgetBytes
                && bytes > SMALL_BYTES
                && !readOn.containsKey(channel)
                && !resume(channel, endpoint)) {
            channel.config().setAutoRead(false);
            waiting.put(channel, endpoint);
        }
    }

    void ended(Channel channel) {
        usedBytes -= held.getOrDefault(channel, 0);
        held.remove(channel);
        readOn.remove(channel);
        waiting.remove(channel);
        waiting.entrySet().removeIf(next -> resume(next.getKey(), next.getValue()));
    }

    /** Reads it on if it may go on, and says whether it may. */
    private boolean resume(Channel channel, Endpoint endpoint) {
        if (readOn.size() < Math.max(2, budgetBytes / Limits.MESSAGE_BYTES) || !readOn.containsValue(endpoint)) {
            readOn.put(channel, endpoint);
        } else if (usedBytes > budgetBytes) {
            return false;
        }
        channel.config().setAutoRead(true);
        return true;
    }
}
