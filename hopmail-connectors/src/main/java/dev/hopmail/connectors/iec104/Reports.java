package dev.hopmail.connectors.iec104;

import dev.hopmail.api.PointValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a station has reported on one connection. It keeps each point's latest value, and passes on the events. */
final class Reports {
    /**
     * A point's latest report.
     *
     * @param interrogation the last that had been sent when it came
     * @param answers whether it answers that one. Any other report may have waited in the station's buffer
     * @param doubtful whether there is a sign that it did
     */
    record Latest(PointValue value, long interrogation, boolean answers, boolean doubtful) {}

    private final Station station;
    private final Events events;
    private final Interrogations interrogations;
    private final Map<Integer, Station.Point> byAddress = new HashMap<>();
    private final Map<String, Latest> byPoint = new HashMap<>();
    /** By point, its last report that answered an interrogation. */
    private final Map<String, Latest> interrogated = new HashMap<>();

    Reports(Station station, Events events, Interrogations interrogations) {
        this.station = station;
        this.events = events;
        this.interrogations = interrogations;
        station.points().stream()
                .filter(point -> point.status() != 0)
                .forEach(point -> byAddress.put(point.status(), point));
    }

    @Nullable
    Latest latest(String point) {
        return byPoint.get(point);
    }

    /** Whether the last interrogation may have passed that event in the station's buffer. Neither its time nor a pause shows that it did not. */
    private boolean mayBeOlder(PointValue event, int cause) {
        Latest answer = interrogated.get(event.point());
        return answer != null && !Events.isCyclic(cause) && !Events.sayTheSame(answer.value(), event);
    }

    /** Whether the station leaves that point out of its interrogations. */
    boolean neverInterrogated(String point) {
        return interrogations.complete() && !interrogated.containsKey(point);
    }

    void stationRestarted() {
        byPoint.clear();
    }

    /** Completes once the station may forget them. */
    CompletableFuture<?> take(ReportType type, Asdu asdu) {
        List<CompletableFuture<?>> spooled = new ArrayList<>();
        boolean answers = interrogations.answeredBy(asdu);
        // An agent that commands on each event would otherwise set off the next with each check of a position.
        int cause = answers && !interrogations.inFull() ? Asdu.BACKGROUND : asdu.cause();
        for (Asdu.Item item : asdu.items()) {
            Station.Point point = byAddress.get(item.address());
            if (point == null) {
                continue;
            }
            PointValue now = type.read(point.name(), asdu, item.element(), station.zone());
            boolean doubtful = !now.interrogated()
                    && (!interrogations.complete()
                            || mayBeOlder(now, cause)
                            || (now.time() != null && now.time().isBefore(interrogations.sentAt())));
            Latest latest = new Latest(now, interrogations.sent(), answers, doubtful);
            Latest before = byPoint.put(point.name(), latest);
            if (answers) {
                interrogated.put(point.name(), latest);
            }
            if (!point.agent().isEmpty()) {
                spooled.add(events.take(
                        point.agent(),
                        now,
                        asdu.type() == type.timedCode,
                        before == null ? null : before.value(),
                        cause));
            }
        }
        return CompletableFuture.allOf(spooled.toArray(CompletableFuture<?>[]::new));
    }

    /** The points of which a message that cannot be read may report. */
    Collection<Station.Point> pointsIn(byte[] unreadable) {
        List<Integer> addresses = Asdu.reportedAddresses(unreadable, station.commonAddress());
        return addresses == null
                ? byAddress.values()
                : addresses.stream()
                        .map(byAddress::get)
                        .filter(Objects::nonNull)
                        .toList();
    }
}
