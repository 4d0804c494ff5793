package dev.hopmail.core.host;

import dev.hopmail.core.node.BytePool;
import dev.hopmail.core.uplink.HostFrame;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Holds each large turn or reading until the depot has room for it, and with it whatever must not pass it. No window
 * could do this, since nobody knows a turn's size before it has run.
 */
final class LargeFrames {
    private final Consumer<HostFrame> uplink;
    private final BytePool.Account readings;
    // By order key. Each begins with a large frame, and room has been asked for the first queue's.
    private final Map<Long, ArrayDeque<HostFrame>> queues = new LinkedHashMap<>();
    private long turnBytes;
    private long readingBytes;

    LargeFrames(Consumer<HostFrame> uplink, BytePool pool) {
        this.readings = Readings.account(pool);
        this.uplink = uplink;
    }

    void send(HostFrame frame) {
        // A connector need not reserve room first. Such a reading is tried again.
        if (frame instanceof HostFrame.Performed reading && frame.isLarge() && readingBytes > Readings.MOST_BYTES) {
            send(reading.failed("too many large readings wait for their depot"));
            return;
        }
        ArrayDeque<HostFrame> queue = queues.isEmpty() ? null : queues.get(frame.orderKey());
        if (queue == null && !frame.isLarge()) {
            uplink.accept(frame);
            return;
        }
        count(frame, 1);
        queues.computeIfAbsent(frame.orderKey(), _ -> new ArrayDeque<>()).add(kept(frame));
        if (queue == null && queues.size() == 1) {
            ask();
        }
    }

    /** A turn's actions lie in a buffer that the next turn uses again. */
    private static HostFrame kept(HostFrame frame) {
        return frame instanceof HostFrame.Turned turn
                ? new HostFrame.Turned(
                        turn.attachment(),
                        turn.turn(),
                        turn.input(),
                        turn.actions().encoded())
                : frame;
    }

    private void ask() {
        uplink.accept(new HostFrame.AskRoom(
                queues.values().iterator().next().element().weight()));
    }

    /** Sends the frame that room was asked for. Its agent's next large one goes to the back. */
    void granted() {
        if (queues.isEmpty()) {
            return;
        }
        long key = queues.keySet().iterator().next();
        ArrayDeque<HostFrame> queue = Objects.requireNonNull(queues.remove(key));
        do {
            count(queue.element(), -1);
            uplink.accept(queue.remove());
        } while (!queue.isEmpty() && !queue.element().isLarge());
        if (!queue.isEmpty()) {
            queues.put(key, queue);
        }
        if (!queues.isEmpty()) {
            ask();
        }
    }

    private void count(HostFrame frame, int sign) {
        if (frame instanceof HostFrame.Turned) {
            turnBytes += sign * frame.weight();
        } else {
            readings.add(sign * frame.weight());
            readingBytes += sign * frame.weight();
        }
    }

    /** The weight of the turns that wait. */
    long turnBytes() {
        return turnBytes;
    }

    /** The session has ended, and the next offer or release makes up for what is lost. */
    void clear() {
        queues.clear();
        turnBytes = 0;
        readings.add(-readingBytes);
        readingBytes = 0;
    }
}
