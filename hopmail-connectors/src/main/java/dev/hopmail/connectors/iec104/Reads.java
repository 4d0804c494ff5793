package dev.hopmail.connectors.iec104;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One connection's reads. One whose point may have an old value waits for an interrogation, and ends as the answer comes. A later
 * try could give that answer after an event that has changed the point again.
 */
final class Reads {
    /** {@code outdated} is the last interrogation that had been sent when it came. */
    private record Waiting(
            Connector.Command query,
            Station.Point point,
            long outdated,
            long sinceNanos,
            CompletableFuture<Connector.Value> result) {}

    private final Station station;
    private final Reports reports;
    private final Interrogations interrogations;
    private final List<Waiting> waiting = new ArrayList<>();

    Reads(Station station, Reports reports, Interrogations interrogations) {
        this.station = station;
        this.reports = reports;
        this.interrogations = interrogations;
    }

    CompletableFuture<Connector.Value> add(Connector.Command query, Station.Point point) {
        Reports.Latest latest = reports.latest(point.name());
        if (latest == null && interrogations.complete()) {
            return CompletableFuture.completedFuture(
                    Connector.Value.refused(station.name() + " has reported nothing at the address " + point.status()));
        } else if (latest == null) {
            return CompletableFuture.failedFuture(unanswered());
        } else if (!latest.doubtful() || interrogations.finished() > latest.interrogation()) {
            return CompletableFuture.completedFuture(Connector.Value.of(latest.value()));
        }
        Waiting read = new Waiting(query, point, interrogations.sent(), System.nanoTime(), new CompletableFuture<>());
        waiting.add(read);
        ask();
        return read.result();
    }

    /** Never while one runs, or a stream of reads would leave commands no pause in which to begin. */
    void ask() {
        if (!waiting.isEmpty() && !interrogations.pending()) {
            interrogations.check();
        }
    }

    /** After each message from the station, and each tick. */
    void review() {
        waiting.removeIf(this::ends);
    }

    private boolean ends(Waiting read) {
        Reports.Latest latest = reports.latest(read.point().name());
        if (latest != null
                && ((latest.answers() && latest.interrogation() > read.outdated())
                        || interrogations.finished() > read.outdated())) {
            read.result().complete(Connector.Value.of(latest.value()));
        } else if (read.query().late()
                || System.nanoTime() - read.sinceNanos()
                        > 2 * station.timers().t1().toNanos()) {
            read.result().completeExceptionally(unanswered());
        }
        return read.result().isDone();
    }

    /** The connection has ended. */
    void end() {
        waiting.forEach(read -> read.result().completeExceptionally(unanswered()));
        waiting.clear();
    }

    private AttemptException unanswered() {
        return AttemptException.notSent(station.name() + " has yet to answer an interrogation");
    }
}
