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
    /** The most that fit a frame. */
    private static final int TIMED_EVENTS_A_FRAME = 22;

    private final Station station;
    private final Spool spool;
    private final Echoes echoes = new Echoes();
    private Spool.Connection connection;
    private long upNanos;

    Events(Station station, Spool spool) {
        this.station = station;
        this.spool = spool;
        connection = nextConnection();
    }

    private Spool.Connection nextConnection() {
        return spool.connection(TIMED_EVENTS_A_FRAME * station.timers().k());
    }

    void connected() {
        connection = nextConnection();
        upNanos = System.nanoTime();
        echoes.connected(upNanos);
    }

    /** The station has sent a frame. It would have hung up by now if an acknowledgment were t1 late. */
    void heard(boolean interrogated) {
        long now = System.nanoTime();
        echoes.heard(now);
        long t1 = Math.max(
                station.timers().t1().toNanos(), Station.Timers.STANDARD.t1().toNanos());
        if (interrogated && now - upNanos > t1) {
            upNanos = now;
            connection.stillUp();
        }
    }

    /** {@code before} is the point's last value on this connection. */
    CompletableFuture<?> take(String agent, PointValue now, @Nullable PointValue before, int cause) {
        boolean cyclic = cause == Asdu.PERIODIC || cause == Asdu.BACKGROUND;
        if (cyclic || now.interrogated()) {
            echoes.changedSilently(now);
            boolean same = before != null
                    && before.value() == now.value()
                    && before.flaws().equals(now.flaws());
            // A station keeps neither kind, and so repeats none.
            return cyclic && same ? Session.KEPT : keptOrTold(spool.append(agent, now.time(), now));
        }
        return echoes.isEcho(now, cause, System.nanoTime())
                ? Session.KEPT
                : keptOrTold(connection.append(agent, now.time(), now));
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
