package dev.hopmail.connectors.iec104;

import dev.hopmail.api.PointValue;
import dev.hopmail.api.Spool;
import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Spools a station's events, over all its connections. Each future completes once the station may forget them. */
final class Events {
    private final Station station;
    private final Spool spool;
    private final Echoes echoes = new Echoes();
    private final RepeatWindow window;
    private Spool.Connection connection;
    private long upNanos;

    Events(Station station, Spool spool) {
        this.station = station;
        this.spool = spool;
        window = new RepeatWindow(station.timers().k());
        connection = nextConnection();
    }

    private Spool.Connection nextConnection() {
        return spool.connection(window.mostRepeats());
    }

    void connected() {
        connection = nextConnection();
        upNanos = System.nanoTime();
        window.connected();
        echoes.connected(upNanos);
    }

    /** The station has sent a frame. It would have hung up by now if an acknowledgment were t1 late. */
    void heard(boolean interrogated) {
        long now = System.nanoTime();
        echoes.heard(now);
        window.nextFrame();
        long t1 = Math.max(
                station.timers().t1().toNanos(), Station.Timers.STANDARD.t1().toNanos());
        if (interrogated && now - upNanos > t1) {
            upNanos = now;
            echoes.stillUp();
            connection.stillUp();
        }
    }

    /** {@code before} is the point's last value on this connection. */
    CompletableFuture<?> take(String agent, PointValue now, boolean tagged, @Nullable PointValue before, int cause) {
        boolean cyclic = isCyclic(cause);
        if (cyclic || now.interrogated()) {
            echoes.changedSilently(now);
            boolean same = before != null && sayTheSame(before, now);
            // A station keeps neither kind, and so repeats none.
            return cyclic && same ? Session.KEPT : keptOrTold(spool.append(agent, now.time(), now));
        }
        window.addEvent();
        if (window.isPastRepeats()) {
            connection.pastRepeats();
        }
        return switch (echoes.judge(now, tagged, cause, System.nanoTime())) {
            case NEW ->
                keptOrTold(connection.appendChange(
                        agent, now.time(), time -> new PointValue(now.point(), now.value(), now.flaws(), time, false)));
            case ECHO -> Session.KEPT;
            case DOUBTFUL ->
                keptOrTold(connection.missed(
                        agent, "a report of " + now.point() + " may be a new change, or the copy of an earlier one"));
        };
    }

    static boolean isCyclic(int cause) {
        return cause == Asdu.PERIODIC || cause == Asdu.BACKGROUND;
    }

    static boolean sayTheSame(PointValue one, PointValue other) {
        return one.value() == other.value() && one.flaws().equals(other.flaws());
    }

    /** Tells those points' agents that a message is lost. */
    CompletableFuture<?> missed(Collection<Station.Point> points, String cause) {
        return CompletableFuture.allOf(points.stream()
                .map(Station.Point::agent)
                .filter(agent -> !agent.isEmpty())
                .distinct()
                .map(agent -> keptOrTold(connection.missed(agent, cause)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** A full spool tells the agent of the gap. To hold the acknowledgment back would end the connection, and with it commands. */
    private static CompletableFuture<Void> keptOrTold(CompletableFuture<Void> spooled) {
        return spooled.exceptionallyCompose(failure -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            return cause instanceof IOException
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(failure);
        });
    }
}
