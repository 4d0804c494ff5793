package dev.hopmail.connectors.iec104;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import dev.hopmail.api.PointValue;
import dev.hopmail.api.Spool;
import dev.hopmail.client.Source;
import dev.hopmail.connectors.Connectors;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A connector, as its host would run it, with a spool that only notes what it is given. */
final class Bench implements Connector.Inlet, Spool, AutoCloseable {
    static final String POINTS = """
            points.s1.command=1 points.s1.type=double points.s1.status=1001 points.s2.command=2 points.s2.type=single points.s2.status=1002
            points.trip.status=2001 points.tap.command=3 points.tap.type=float points.tap.status=3001
            points.scaled.command=4 points.scaled.type=scaled points.share.command=5 points.share.type=normalized""";

    final Connector connector;
    final BlockingQueue<PointValue> events = new LinkedBlockingQueue<>();
    final BlockingQueue<Boolean> reachable = new LinkedBlockingQueue<>();
    /** Those that were given to a {@link #connection}. */
    final List<Object> unique = new CopyOnWriteArrayList<>();

    /** The connections that were given any. */
    final Set<Connection> used = ConcurrentHashMap.newKeySet();

    /** The causes of gaps. */
    final BlockingQueue<String> gaps = new LinkedBlockingQueue<>();

    volatile CompletableFuture<Void> synced = CompletableFuture.completedFuture(null);

    Bench(int port, String more) {
        connector = Objects.requireNonNull(
                Connectors.open(settings("url=iec104://127.0.0.1:" + port + " " + more), "host-1")
                        .get("rtu"));
        connector.start(this);
    }

    /** Takes words of the form KEY=VALUE. An empty value removes a setting. */
    static Map<String, String> settings(String more) {
        Map<String, String> settings = new HashMap<>();
        for (String word : ("url=iec104://rtu host=host-1 station=rtu-7 agent=a timeout_ms=60000 " + POINTS + " "
                        + more)
                .strip()
                .split("\\s+", -1)) {
            String[] parts = word.split("=", 2);
            settings.put("rtu." + parts[0], parts[1]);
        }
        settings.values().removeIf(String::isEmpty);
        return settings;
    }

    static Connector.Command command(String device, Object value, BooleanSupplier calledOff) {
        return new Connector.Command(
                "id", "a", 1, device, Payload.of(value), "host-1", null, null, InstantSource.system(), calledOff);
    }

    static String outcome(CompletableFuture<Connector.Result> attempt) {
        return attempt.handle((result, failure) -> failure == null
                        ? (result.confirmed() ? "CONFIRMED" : "REFUSED " + result.detail())
                        : ((AttemptException) Objects.requireNonNull(failure.getCause())).reach() + " "
                                + failure.getCause().getMessage())
                .join();
    }

    String operate(String device, Object value) {
        return outcome(connector.perform(command(device, value, () -> false)));
    }

    /** Waits for a connection whose interrogation is over. */
    Connector.Value read(String point) throws InterruptedException {
        while (true) {
            Optional<Connector.Value> value = connector
                    .read(command(point, "", () -> false))
                    .handle((got, _) -> Optional.ofNullable(got))
                    .join();
            if (value.isPresent()) {
                return value.get();
            }
            Thread.sleep(5);
        }
    }

    Bench ready() throws InterruptedException {
        read("s1");
        events.clear();
        return this;
    }

    /** The next that is no answer to an interrogation. */
    PointValue nextChange() throws InterruptedException {
        PointValue event = events.take();
        return event.interrogated() ? nextChange() : event;
    }

    @Override
    public String host() {
        return "host-1";
    }

    @Override
    public Source source(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void reachable(String device, boolean now) {
        reachable.add(now);
    }

    @Override
    public Spool spool(String name) {
        return this;
    }

    @Override
    public CompletableFuture<Void> append(String agent, @Nullable Instant time, Object event) {
        CompletableFuture<Void> done = synced;
        events.add(Payload.of(event).as(PointValue.class));
        return done;
    }

    @Override
    public CompletableFuture<Void> appendOnce(String agent, Instant time, Object event) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Connection connection(int mostRepeats) {
        return new Connection() {
            @Override
            public CompletableFuture<Void> append(String agent, @Nullable Instant time, Object event) {
                unique.add(event);
                used.add(this);
                return Bench.this.append(agent, time, event);
            }

            @Override
            public CompletableFuture<Void> missed(String agent, String cause) {
                gaps.add(cause);
                return synced;
            }

            @Override
            public void stillUp() {}
        };
    }

    @Override
    public Spool creating(String type) {
        return this;
    }

    @Override
    public void close() {
        connector.stop();
    }
}
