package dev.hopmail.connectors.iec104;

import dev.hopmail.api.PointValue;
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

    private enum Interrogation {
        DUE,
        RUNNING,
        OVER
    }

    private final Station station;
    private final Events events;
    private final Reports reports;
    private final Queue<Operation> operations;
    private final Consumer<String> onEnded;
    private final Set<String> complaints = new HashSet<>();
    private @Nullable Session session;
    private Interrogation interrogation = Interrogation.DUE;
    /** When the interrogation last showed progress. */
    private long progressNanos;
    /** Whether a point has changed, by a message that could not be read, since the last interrogation. */
    private boolean outOfDate;

    /** It takes {@code operations} from their queue as they end. */
    Master(Station station, Events events, Queue<Operation> operations, Consumer<String> onEnded) {
        this.station = station;
        this.events = events;
        this.reports = new Reports(station, events);
        this.operations = operations;
        this.onEnded = onEnded;
    }

    boolean connected() {
        return session != null;
    }

    boolean ready() {
        return session != null && interrogation == Interrogation.OVER;
    }

    @Nullable
    PointValue valueOf(String point) {
        return reports.values.get(point);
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
            progressNanos = asdu.cause() == Asdu.INTERROGATED ? System.nanoTime() : progressNanos;
            kept = reports.take(report, asdu);
        } else if (asdu.type() == Asdu.END_OF_INITIALISATION) {
            reports.values.clear();
            interrogation = Interrogation.DUE;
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
        outOfDate |= !points.isEmpty() && interrogation == Interrogation.OVER;
        return events.missed(points, "the station " + complaint);
    }

    private void interrogationAnswered(Asdu answer) {
        String refusal = answer.refusal();
        if (refusal != null) {
            complain("refused the interrogation: " + refusal);
        }
        if (interrogation == Interrogation.RUNNING && (refusal != null || answer.cause() == Asdu.TERMINATION)) {
            interrogation = Interrogation.OVER;
        }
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
        if (!operations.isEmpty() && operations.element().review(reports)) {
            interrogation = Interrogation.DUE;
        }
        if (interrogation == Interrogation.DUE && live.canSend()) {
            interrogation = Interrogation.RUNNING;
            outOfDate = false;
            progressNanos = System.nanoTime();
            live.send(Asdu.of(
                    Asdu.INTERROGATION, Asdu.ACTIVATION, station.commonAddress(), 0, new byte[] {Asdu.WHOLE_STATION}));
        }
        for (Operation current = operations.peek(); current != null; current = operations.peek()) {
            if (ready() && !current.result.isDone()) {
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
        if (session != null && current != null && current.begun() && current.overdue()) {
            // Otherwise a late answer could pass for the next command's.
            session.abort(current.silence());
        } else if (interrogation == Interrogation.RUNNING
                && System.nanoTime() - progressNanos > station.timers().t1().toNanos()) {
            complain("did not finish the interrogation");
            interrogation = Interrogation.OVER;
        } else if (outOfDate && ready() && current == null && System.nanoTime() - progressNanos > REFRESH_PAUSE_NANOS) {
            interrogation = Interrogation.DUE;
        }
        proceed();
    }

    @Override
    public void ended(String reason) {
        session = null;
        if (!operations.isEmpty() && operations.element().begun()) {
            operations.remove().fail(reason);
        }
        onEnded.accept(reason);
    }
}
