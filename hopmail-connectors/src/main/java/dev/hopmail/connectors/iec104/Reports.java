package dev.hopmail.connectors.iec104;

import dev.hopmail.api.PointValue;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** What a station has reported on one connection. It keeps each point's latest value, and passes on the events. */
final class Reports {
    /** By the point's name. */
    final Map<String, PointValue> values = new HashMap<>();

    private final Station station;
    private final Events events;
    private final Map<Integer, Station.Point> byAddress = new HashMap<>();
    private final Instant begun = Instant.now();

    Reports(Station station, Events events) {
        this.station = station;
        this.events = events;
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
        for (Asdu.Item item : asdu.items()) {
            Station.Point point = byAddress.get(item.address());
            if (point == null) {
                continue;
            }
            PointValue now = type.read(point.name(), asdu, item.element(), station.zone());
            PointValue before = values.put(point.name(), now);
            if (!point.agent().isEmpty()) {
                spooled.add(events.take(point.agent(), now, before, asdu.cause()));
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
