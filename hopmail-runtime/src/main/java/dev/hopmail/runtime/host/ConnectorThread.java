package dev.hopmail.runtime.host;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Spool;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.SendException;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import dev.hopmail.core.source.DeviceNames;
import java.time.Instant;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a connector's attempts in order, on a thread of its own. On the host's thread, one that blocked would stop the
 * heartbeats, and its command would follow its agent to do the same to the next host.
 */
final class ConnectorThread implements Connector, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectorThread.class);

    private final String name;
    private final Connector connector;
    private final DeadEvents deadEvents;
    private final ExecutorService thread;
    private final Map<Command, CompletableFuture<?>> underWay = Collections.synchronizedMap(new IdentityHashMap<>());
    /** In order, on a thread that ends when it is idle. */
    private final Executor receipts = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("connector-receipts").factory());

    private volatile CompletableFuture<Void> stopped = CompletableFuture.completedFuture(null);
    private volatile boolean closed;

    ConnectorThread(String name, Connector connector, DeadEvents deadEvents) {
        this.deadEvents = deadEvents;
        this.name = name;
        this.connector = connector;
        this.thread = Executors.newSingleThreadExecutor(work -> {
            Thread own = Thread.ofPlatform().daemon().name("connector-" + name).unstarted(work);
            // Its libraries find their providers and resources through that.
            own.setContextClassLoader(connector.getClass().getClassLoader());
            return own;
        });
    }

    @Override
    public boolean storesIds() {
        return connector.storesIds();
    }

    @Override
    public boolean shared() {
        return connector.shared();
    }

    @Override
    public Set<String> devices() {
        return connector.devices();
    }

    @Override
    public CompletableFuture<Result> perform(Command command) {
        return inTurn(command, connector::perform);
    }

    @Override
    public CompletableFuture<Value> read(Command query) {
        return inTurn(query, connector::read);
    }

    @Override
    public CompletableFuture<Value> read(Command query, Room room) {
        return inTurn(query, _ -> connector.read(query, room));
    }

    @Override
    public void start(Inlet inlet) {
        var _ = run("start", () -> {
            boolean started = false;
            try {
                connector.start(relayed(inlet));
                started = true;
            } finally {
                // Otherwise its devices' events would go unheard, and only this host's log would say so.
                inlet.reachable("the devices of the failed connector %.100s".formatted(name), started);
            }
        });
    }

    private Inlet relayed(Inlet inlet) {
        return new Inlet() {
            @Override
            public String host() {
                return inlet.host();
            }

            @Override
            public Source source(String device) {
                String source = DeviceNames.sourceOf(device);
                return new Relayed(
                        inlet.source(device),
                        receipts,
                        (epoch, event, receipt) -> deadEvents.review(source, epoch, event, receipt),
                        "");
            }

            @Override
            public Spool spool(String device) {
                return new RelayedSpool(inlet.spool(device), receipts);
            }

            @Override
            public void reachable(String device, boolean now) {
                inlet.reachable(device, now);
            }
        };
    }

    @Override
    public void stop() {
        stopped = run("stop", connector::stop);
    }

    private CompletableFuture<Void> run(String what, Runnable step) {
        return CompletableFuture.runAsync(step, thread).exceptionally(failure -> {
            LOG.error("The connector {} failed to {}", name, what, failure.getCause());
            return null;
        });
    }

    /** As {@link Relayed}. */
    private record RelayedSpool(Spool spool, Executor receipts) implements Spool {
        @Override
        public CompletableFuture<Void> append(String agent, @Nullable Instant time, Object event) {
            return spool.append(agent, time, event).whenCompleteAsync((_, _) -> {}, receipts);
        }

        @Override
        public CompletableFuture<Void> appendOnce(String agent, Instant time, Object event) {
            return spool.appendOnce(agent, time, event).whenCompleteAsync((_, _) -> {}, receipts);
        }

        @Override
        public Spool creating(String type) {
            return new RelayedSpool(spool.creating(type), receipts);
        }

        @Override
        public Connection connection(int mostRepeats) {
            return new RelayedConnection(spool.connection(mostRepeats), receipts);
        }
    }

    private record RelayedConnection(Spool.Connection connection, Executor receipts) implements Spool.Connection {
        @Override
        public CompletableFuture<Void> append(String agent, @Nullable Instant time, Object event) {
            return connection.append(agent, time, event).whenCompleteAsync((_, _) -> {}, receipts);
        }

        @Override
        public CompletableFuture<Void> appendChange(
                String agent, @Nullable Instant time, Function<@Nullable Instant, Object> reportAt) {
            return connection.appendChange(agent, time, reportAt).whenCompleteAsync((_, _) -> {}, receipts);
        }

        @Override
        public CompletableFuture<Void> missed(String agent, String cause) {
            return connection.missed(agent, cause).whenCompleteAsync((_, _) -> {}, receipts);
        }

        @Override
        public void stillUp() {
            connection.stillUp();
        }

        @Override
        public void pastRepeats() {
            connection.pastRepeats();
        }
    }

    private interface Review {
        Receipt apply(String epoch, SourceRecord event, Receipt receipt);
    }

    /** Gives receipts off the host's thread, since a connector may block as it acknowledges an event. */
    private record Relayed(Source source, Executor receipts, Review review, String epoch) implements Source {
        @Override
        public CompletableFuture<Receipt> send(SourceRecord given) {
            // The connector may use its array for the next event.
            Payload payload =
                    new Payload(given.payload().kind(), given.payload().bytes().clone());
            SourceRecord record =
                    new SourceRecord(given.agent(), given.position(), given.time(), payload, given.traceparent());
            return source.send(record)
                    .exceptionally(Receipt::of)
                    .thenApplyAsync(receipt -> requireSettled(review.apply(epoch, record, receipt)), receipts);
        }

        private static Receipt requireSettled(Receipt receipt) {
            if (!Source.settles(receipt)) {
                throw new SendException(receipt);
            }
            return receipt;
        }

        @Override
        public Source neverRestarts() {
            return new Relayed(source.neverRestarts(), receipts, review, epoch);
        }

        @Override
        public Source boot(String id) {
            return new Relayed(source.boot(id), receipts, review, "boot " + id);
        }

        @Override
        public Source epoch(long number) {
            return new Relayed(source.epoch(number), receipts, review, "epoch " + number);
        }

        @Override
        public Source counting(long first) {
            return new Relayed(source.counting(first), receipts, review, epoch);
        }

        @Override
        public Source creating(String type) {
            return new Relayed(source.creating(type), receipts, review, epoch);
        }

        @Override
        public Source retrying(Patience patience) {
            return new Relayed(source.retrying(patience), receipts, review, epoch);
        }

        @Override
        public void giveUp(String agent) {
            source.giveUp(agent);
        }
    }

    private <T> CompletableFuture<T> inTurn(Command command, Function<Command, CompletableFuture<T>> attempt) {
        CompletableFuture<T> ending = CompletableFuture.completedFuture(command)
                .thenComposeAsync(
                        _ -> closed || command.late()
                                ? CompletableFuture.failedFuture(AttemptException.notSent("its connector was busy"))
                                : attempt.apply(command),
                        thread);
        underWay.put(command, ending);
        var _ = ending.whenComplete((_, _) -> underWay.remove(command));
        return ending;
    }

    /** Completes, in whatever way, once the attempts that it has now have ended. */
    CompletableFuture<Void> idle() {
        return CompletableFuture.allOf(underWay.values().toArray(CompletableFuture<?>[]::new));
    }

    /** Gives the connector a moment to stop, and drops the attempts that have not begun. */
    @Override
    public void close() {
        closed = true;
        stopped.completeOnTimeout(null, 200, TimeUnit.MILLISECONDS).join();
        thread.shutdownNow();
    }
}
