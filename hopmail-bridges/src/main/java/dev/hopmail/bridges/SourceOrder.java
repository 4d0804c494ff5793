package dev.hopmail.bridges;

import dev.hopmail.api.Limits;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/**
 * Sources keep no order between them, and a publisher that restarts may go on under a new name. So a topic's first record
 * under another name waits until its agent has settled all before it. Names that then alternate are different publishers'.
 * No record passes one of its own source that waits so, whatever their topics.
 */
final class SourceOrder {
    record Key(String topic, String agent) {}

    private record Sender(String source, String agent) {}

    private record Held(long serial, Line line, Sender sender, Runnable send) {}

    private static final class Line {
        final Set<String> sources = new HashSet<>(2);
        final Queue<Held> held = new ArrayDeque<>(1);
        int unsettled;
    }

    private final Map<Key, Line> lines = new HashMap<>();
    private final Map<Sender, Queue<Held>> heldBySender = new HashMap<>();
    private long serials;

    void submit(Key key, String source, Runnable send) {
        Line line = lines.computeIfAbsent(key, _ -> new Line());
        Held held = new Held(serials++, line, new Sender(source, key.agent()), send);
        line.held.add(held);
        heldBySender.computeIfAbsent(held.sender(), _ -> new ArrayDeque<>(1)).add(held);
        release(line);
    }

    void settled(Key key) {
        Line line = Objects.requireNonNull(lines.get(key));
        line.unsettled--;
        release(line);
        if (line.unsettled == 0 && line.held.isEmpty()) {
            lines.remove(key);
        }
    }

    private void release(Line first) {
        Queue<Line> woken = new ArrayDeque<>(List.of(first));
        while (!woken.isEmpty()) {
            Line line = woken.remove();
            while (!line.held.isEmpty() && mayGo(line.held.element())) {
                Held next = line.held.remove();
                Queue<Held> fellows = fellowsOf(next);
                fellows.remove();
                if (fellows.isEmpty()) {
                    heldBySender.remove(next.sender());
                } else {
                    woken.add(fellows.element().line());
                }
                if (line.sources.size() > Limits.SOURCES) {
                    line.sources.clear();
                }
                line.sources.add(next.sender().source());
                line.unsettled++;
                next.send().run();
            }
        }
    }

    private boolean mayGo(Held held) {
        Line line = held.line();
        return fellowsOf(held).element().serial() == held.serial()
                && (line.unsettled == 0 || line.sources.contains(held.sender().source()));
    }

    private Queue<Held> fellowsOf(Held held) {
        return Objects.requireNonNull(heldBySender.get(held.sender()));
    }

    void clear() {
        lines.clear();
        heldBySender.clear();
    }
}
