package dev.hopmail.connectors.iec104;

import dev.hopmail.api.Connector;
import java.util.Collection;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The controlling end of one connection. It interrogates the station, and then runs one operation at a time. */
final class Master implements Session.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Master.class);
    private static final int MOST_COMPLAINTS = 20;
    /** Commands wait during an interrogation, so a stream of unreadable messages must not keep one running. */
    private static final long REFRESH_PAUSE_NANOS = 5_000_000_000L;

    private final Station station;
    private final Events events;
    private final Interrogations interrogations;
    private final Reports reports;
    private final Reads reads;
    private final Queue<Operation> operations;
    private final Consumer<String> onEnded;
    private final Set<String> complaints = new HashSet<>();

    private @Nullable Session session;
    /** Whether a point has changed, by a message that could not be read, since the last interrogation. */
    private boolean outOfDate;

    /** It takes {@code operations} from their queue as they end. */
    Master(Station station, Events events, Queue<Operation> operations, Consumer<String> onEnded) {
        this.station = station;
        this.events = events;
        this.interrogations = new Interrogations(station);
        this.reports = new Reports(station, events, interrogations);
        this.reads = new Reads(station, reports, interrogations);
        this.operations = operations;
        this.onEnded = onEnded;
    }

    boolean connected() {
        return session != null;
    }

    /** Whether its first interrogation is over. */
    boolean ready() {
        return session != null && (interrogations.complete() || !interrogations.busy());
    }

    CompletableFuture<Connector.Value> read(Connector.Command query, Station.Point point) {
        return reads.add(query, point);
    }

    @Override
    public void started(Session begun) {
        session = begun;
        events.connected();
        LOG.info("Connected to {}", station.name());
        proceed();
    }

    @Override
    public void heard() {
        events.heard(ready());
    }

    @Override
    public void acknowledged(int frames) {
        proceed();
    }

    @Override
    public CompletableFuture<?> received(byte[] bytes) {
        Asdu asdu;
        try {
            asdu = Asdu.decode(bytes);
        } catch (IllegalArgumentException e) {
            return unreadable(bytes, "sent " + e.getMessage());
        }
        CompletableFuture<?> kept = Session.KEPT;
        ReportType report = ReportType.of(asdu.type());
        Operation current = operations.peek();
        if (asdu.commonAddress() != station.commonAddress()) {
            complain("sent a message with the common address " + asdu.commonAddress() + ". It is passed over");
        } else if (report != null) {
            kept = reports.take(report, asdu);
        } else if (asdu.type() == Asdu.END_OF_INITIALISATION) {
            reports.stationRestarted();
            interrogations.stationRestarted();
        } else if (asdu.originator() != station.originator()) {
            complain("answered the originator address " + asdu.originator()
                    + ", which is not this host's. That is passed over");
        } else if (asdu.type() == Asdu.INTERROGATION) {
            interrogationAnswered(asdu);
        } else if (current != null) {
            String fault = current.heard(asdu);
            if (fault != null && session != null) {
                session.abort(fault);
            }
        }
        proceed();
        return kept;
    }

    /** To hang up would only make the station send it again, for ever. So a gap takes its place. */
    private CompletableFuture<?> unreadable(byte[] bytes, String complaint) {
        Collection<Station.Point> points = reports.pointsIn(bytes);
        complain(complaint + (points.isEmpty() ? ". It is passed over" : ". Its points' agents get a gap"));
        outOfDate |= !points.isEmpty() && !interrogations.underWay();
        return events.missed(points, "the station " + complaint);
    }

    private void interrogationAnswered(Asdu answer) {
        String refusal = answer.refusal();
        if (refusal != null) {
            complain("refused the interrogation: " + refusal);
        }
        interrogations.heard(answer);
    }

    private void complain(String text) {
        if (complaints.size() < MOST_COMPLAINTS && complaints.add(text)) {
            LOG.warn("{} {}", station.name(), text);
        }
    }

    void proceed() {
        Session live = session;
        if (live == null) {
            return;
        }
        reads.review();
        if (!operations.isEmpty()) {
            operations.element().review(reports, interrogations);
        }
        interrogations.proceed(live);
        for (Operation current = operations.peek(); current != null; current = operations.peek()) {
            if ((current.begun() || !interrogations.busy()) && !current.result.isDone()) {
                current.proceed(live);
            }
            if (!current.result.isDone()) {
                return;
            }
            operations.remove();
        }
    }

    void tick() {
        Operation current = operations.peek();
        boolean checking = current != null && current.awaitsPosition() && interrogations.underWay();
        if (session != null && current != null && current.begun() && current.overdue() && !checking) {
            // Otherwise a late answer could pass for the next command's.
            session.abort(current.silence());
        } else if (interrogations.stalled()) {
            complain("did not finish the interrogation");
        } else if (outOfDate
                && current == null
                && !interrogations.underWay()
                && interrogations.idleNanos() > REFRESH_PAUSE_NANOS) {
            outOfDate = false;
            interrogations.refresh();
        }
        proceed();
        reads.ask();
    }

    @Override
    public void ended(String reason) {
        session = null;
        reads.end();
        if (!operations.isEmpty() && operations.element().begun()) {
            operations.remove().fail(reason);
        }
        onEnded.accept(reason);
    }
}
