package dev.hopmail.connectors.iec104;

import dev.hopmail.api.PointValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What a station has reported on one connection. It keeps each point's latest value, and passes on the events. */
final class Reports {
    /** Two seconds. They are counted in ticks, so that a pause of the host does not pass for the station's. */
    private static final int QUIET_TICKS = 40;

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

    private final AtomicInteger unacknowledged = new AtomicInteger();
    private int quietTicks;
    /** The last interrogation after which the station has been quiet, and so has emptied its buffer. */
    private long drainedAfter;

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

    @Nullable
    Latest lastAnswer(String point) {
        return interrogated.get(point);
    }

    void tick() {
        quietTicks = interrogations.underWay() || unacknowledged.get() > 0 ? 0 : Math.min(quietTicks + 1, QUIET_TICKS);
        drainedAfter = quietTicks == QUIET_TICKS && !interrogations.pending() ? interrogations.sent() : drainedAfter;
    }

    /** Whether the last interrogation may have passed that event in the station's buffer. Its time cannot show that it did not. */
    private boolean mayBeOlder(PointValue event, int cause) {
        Latest answer = interrogated.get(event.point());
        return answer != null
                && drainedAfter != interrogations.sent()
                && !Events.isCyclic(cause)
                && !Events.sayTheSame(answer.value(), event);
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
        CompletableFuture<?> kept = CompletableFuture.allOf(spooled.toArray(CompletableFuture<?>[]::new));
        if (!Events.isCyclic(asdu.cause())) {
            quietTicks = 0;
            unacknowledged.incrementAndGet();
            var _ = kept.whenComplete((_, _) -> unacknowledged.decrementAndGet());
        }
        return kept;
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
