package dev.hopmail.core.group;

import dev.hopmail.core.call.Event;
import dev.hopmail.core.node.Env;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One member's latest events, in memory. Each kind has its own bounds, so that a flood of one hides no other. */
final class EventLog {
    static final int KEPT_OF_A_KIND = 100;
    static final int LINES_OF_A_KIND = 5;
    static final long LINES_NANOS = 10_000_000_000L;
    private static final int TEXT_CHARS = 300;
    /** The planner has a budget of its own, and a move that is not logged cannot be explained. */
    private static final String SELF_LIMITED = "placement";

    private final Env env;
    private final String server;
    private final Map<String, Kind> kinds = new TreeMap<>();

    private static final class Kind {
        final ArrayDeque<Event> latest = new ArrayDeque<>();
        /** Since the period began, whether logged or not. */
        long recorded;
    }

    EventLog(Env env, String server) {
        this.env = env;
        this.server = server;
    }

    void record(String kind, String subject, String text) {
        Kind ofKind = kinds.computeIfAbsent(kind, _ -> new Kind());
        // One printable line, so that an exception's message cannot forge a line of the log.
        int[] line = text.lines()
                .findFirst()
                .orElse("")
                .codePoints()
                .limit(TEXT_CHARS)
                .map(point -> Character.isISOControl(point) ? ' ' : point)
                .toArray();
        Event event = new Event(env.micros(), server, kind, subject, new String(line, 0, line.length));
        ofKind.latest.add(event);
        if (ofKind.latest.size() > KEPT_OF_A_KIND) {
            ofKind.latest.remove();
        }
        if (!kind.equals(SELF_LIMITED) && ++ofKind.recorded == 1) {
            env.schedule(LINES_NANOS, () -> endPeriod(kind, ofKind));
        }
        if (ofKind.recorded <= LINES_OF_A_KIND) {
            env.log(kind + " " + subject + ": " + event.text());
        }
    }

    private void endPeriod(String kind, Kind ofKind) {
        if (ofKind.recorded > LINES_OF_A_KIND) {
            env.log(kind + ": and " + (ofKind.recorded - LINES_OF_A_KIND) + " more; see hopmail events");
        }
        ofKind.recorded = 0;
    }

    List<Event> latest() {
        return kinds.values().stream().flatMap(kind -> kind.latest.stream()).toList();
    }
}
