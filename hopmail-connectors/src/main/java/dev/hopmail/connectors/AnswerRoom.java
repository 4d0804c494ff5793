package dev.hopmail.connectors;

import dev.hopmail.api.Limits;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds the answers that are still arriving. Past the budget only a few large ones are read on, since if all waited none
 * would end. The others wait in their sockets. For one thread.
 */
final class AnswerRoom {
    private static final int SMALL_BYTES = 64 << 10;

    private final long budgetBytes;
    private final Map<Channel, Integer> held = new HashMap<>();
    private final Set<Channel> readOn = new HashSet<>();
    private final SequencedSet<Channel> waiting = new LinkedHashSet<>();
    private long usedBytes;

    AnswerRoom(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    /** That many bytes of its answer are kept by now. */
    void holds(Channel channel, int bytes) {
        usedBytes += bytes - held.getOrDefault(channel, 0);
        held.put(channel, bytes);
        if (usedBytes > budgetBytes && bytes > SMALL_BYTES && !readOn.contains(channel)) {
            channel.config().setAutoRead(false);
            waiting.add(channel);
            admit();
        }
    }

    void ended(Channel channel) {
        usedBytes -= held.getOrDefault(channel, 0);
        held.remove(channel);
        readOn.remove(channel);
        waiting.remove(channel);
        admit();
    }

    private void admit() {
        while (!waiting.isEmpty() && readOn.size() < Math.max(2, budgetBytes / Limits.MESSAGE_BYTES)) {
            Channel next = waiting.removeFirst();
            readOn.add(next);
            next.config().setAutoRead(true);
        }
    }
}
