package dev.hopmail.connectors.iec104;

import dev.hopmail.api.PointValue;
import dev.hopmail.api.Spool;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** What a station has reported on one connection. It keeps each point's latest value, and spools the events. */
final class Reports {
    private static final int RECENT = 256;

    /** By the point's name. */
    final Map<String, PointValue> values = new HashMap<>();

    private final Station station;
    private final Spool spool;
    private final Map<Integer, Station.Point> byAddress = new HashMap<>();
    private final SequencedSet<PointValue> recent = new LinkedHashSet<>();
    /** The cause of each point's latest report. */
    private final Map<String, Integer> causes = new HashMap<>();

    private final Instant begun = Instant.now();

    Reports(Station station, Spool spool) {
        this.station = station;
        this.spool = spool;
        station.points().stream()
                .filter(point -> point.status() != 0)
                .forEach(point -> byAddress.put(point.status(), point));
    }

    /** Whether it may be an old event, which the station kept while it had no connection. Or else a clock is wrong. */
    boolean mayBeBuffered(PointValue report) {
        return !report.interrogated() && report.time() != null && report.time().isBefore(begun);
    }

    /** Completes once the station may forget them. */
    CompletableFuture<?> take(ReportType type, Asdu asdu) {
        List<CompletableFuture<?>> spooled = new ArrayList<>();
        boolean cyclic = asdu.cause() == Asdu.PERIODIC || asdu.cause() == Asdu.BACKGROUND;
        for (Asdu.Item item : asdu.items()) {
            Station.Point point = byAddress.get(item.address());
            if (point == null) {
                continue;
            }
            PointValue now = type.read(point.name(), asdu, item.element(), station.zone());
            PointValue before = values.put(point.name(), now);
            // Some stations report one change both as a command's result and as a spontaneous event.
            boolean echo = !Objects.equals(causes.put(point.name(), asdu.cause()), asdu.cause()) && now.equals(before);
            boolean changed = before == null
                    || before.value() != now.value()
                    || !before.flaws().equals(now.flaws());
            if (!point.agent().isEmpty() && (!cyclic || changed)) {
                spooled.add(spool(point.agent(), now, echo).exceptionallyCompose(Reports::unlessReported));
            }
        }
        return CompletableFuture.allOf(spooled.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> spool(String agent, PointValue event, boolean echo) {
        Instant time = event.time();
        // Otherwise a station repeats events only on a new connection. On this one, an equal event shows a coarse
        // clock.
        boolean mayBeRepeat = time != null && !event.interrogated() && (recent.add(event) || echo);
        if (recent.size() > RECENT) {
            recent.removeFirst();
        }
        return time != null && mayBeRepeat ? spool.appendOnce(agent, time, event) : spool.append(agent, time, event);
    }

    /** A full spool tells the agent of the gap. To hold the acknowledgment back would end the connection, and with it commands. */
    private static CompletableFuture<Void> unlessReported(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof IOException
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(failure);
    }
}
