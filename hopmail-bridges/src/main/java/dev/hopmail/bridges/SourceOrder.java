package dev.hopmail.bridges;

import dev.hopmail.api.Limits;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/**
 * Sources keep no order between them, and a publisher that restarts may go on under a new name. So a topic's first record
 * under another name waits until its agent has settled all before it. Names that then alternate are different publishers'.
 */
final class SourceOrder {
    record Key(String topic, String agent) {}

    private record Held(String source, Runnable send) {}

    private static final class Line {
        final Set<String> sources = new HashSet<>(2);
        final Queue<Held> held = new ArrayDeque<>(1);
        int unsettled;
    }

    private final Map<Key, Line> lines = new HashMap<>();

    void submit(Key key, String source, Runnable send) {
        Line line = lines.computeIfAbsent(key, _ -> new Line());
        line.held.add(new Held(source, send));
        release(line);
    }

    void settled(Key key) {
        Line line = Objects.requireNonNull(lines.get(key));
        line.unsettled--;
        release(line);
        if (line.unsettled == 0) {
            lines.remove(key);
        }
    }

    private static void release(Line line) {
        while (!line.held.isEmpty()
                && (line.unsettled == 0
                        || line.sources.contains(line.held.element().source()))) {
            Held next = line.held.remove();
            if (line.sources.size() > Limits.SOURCES) {
                line.sources.clear();
            }
            line.sources.add(next.source());
            line.unsettled++;
            next.send().run();
        }
    }

    void clear() {
        lines.clear();
    }
}
