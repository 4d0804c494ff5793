package dev.hopmail.connectors.iec104;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Spool;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connector that keeps one connection to an IEC 60870-5-104 station. All its work is done on a thread of its own. */
public final class Iec104 implements Connector {
    private static final Logger LOG = LoggerFactory.getLogger(Iec104.class);
    private static final long TICK_MILLIS = 50;
    private static final long FIRST_PAUSE_MILLIS = 250;
    private static final long LONGEST_PAUSE_MILLIS = 5_000;

    private final Station station;
    private final Map<String, Station.Point> points = new TreeMap<>();
    private volatile @Nullable Line line;

    public Iec104(Station station) {
        this.station = station;
        station.points().forEach(point -> points.put(point.name(), point));
    }

    @Override
    public boolean storesIds() {
        return false;
    }

    @Override
    public Set<String> devices() {
        Set<String> names = new TreeSet<>(points.keySet());
        names.add(station.name());
        return names;
    }

    @Override
    public void start(Inlet inlet) {
        Spool spool = inlet.spool(station.name());
        line = new Line(station.createAs().isEmpty() ? spool : spool.creating(station.createAs()), inlet);
    }

    @Override
    public void stop() {
        Line old = line;
        line = null;
        if (old != null) {
            old.loop.execute(old::close);
        }
    }

    @Override
    public CompletableFuture<Result> perform(Command command) {
        Station.Point point = points.get(command.device());
        Station.Control control = point == null ? null : point.control();
        if (point == null || control == null) {
            return notSent(station.name() + " has no point named " + command.device() + " that takes commands");
        }
        Operation operation;
        try {
            operation = new Operation(station, point, control, command);
        } catch (IllegalArgumentException e) {
            return notSent(command.device() + " is commanded as "
                    + control.type().name().toLowerCase(Locale.ROOT) + ", so " + e.getMessage());
        }
        return onLine(current -> current.add(operation));
    }

    private static CompletableFuture<Result> notSent(String reason) {
        return CompletableFuture.completedFuture(new Result(false, "not sent: " + reason));
    }

    @Override
    public CompletableFuture<Value> read(Command query) {
        Station.Point point = points.get(query.device());
        if (point == null || point.status() == 0) {
            return CompletableFuture.completedFuture(
                    Value.refused(station.name() + " has no point named " + query.device() + " with a status"));
        }
        return onLine(current -> current.read(query, point));
    }

    private <T> CompletableFuture<T> onLine(Function<Line, CompletableFuture<T>> step) {
        Line current = line;
        return current == null
                ? CompletableFuture.failedFuture(AttemptException.notSent("the connector is not running"))
                : CompletableFuture.completedFuture(current).thenComposeAsync(step, current.loop);
    }

    /** Dials the station again and again, from {@link #start} to {@link #stop}. */
    private final class Line {
        private final EventLoop loop = new MultiThreadIoEventLoopGroup(
                        1, new DefaultThreadFactory("iec104", true), NioIoHandler.newFactory())
                .next();
        private final Events events;
        private final Inlet inlet;
        private final Queue<Operation> operations = new ArrayDeque<>();
        private @Nullable Master master;
        private @Nullable Session session;
        private String trouble = "";
        private long pauseMillis = FIRST_PAUSE_MILLIS;
        private int dials;
        private boolean reachable = true;
        private boolean closed;

        private record Target(InetAddress address, @Nullable SslContext tls) {}

        Line(Spool spool, Inlet inlet) {
            this.inlet = inlet;
            events = new Events(station, spool);
            loop.execute(this::dial);
            var _ = loop.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }

        private void dial() {
            int number = dials++;
            var _ = CompletableFuture.supplyAsync(() -> findTarget(number), Thread::startVirtualThread)
                    .thenAcceptAsync(this::connect, loop)
                    .exceptionallyAsync(
                            failure -> {
                                lost(Session.reasonOf(Objects.requireNonNullElse(failure.getCause(), failure)));
                                return null;
                            },
                            loop);
        }

        /** May block. A name's addresses are tried in turn. */
        private Target findTarget(int number) {
            try {
                InetAddress[] addresses = InetAddress.getAllByName(station.host());
                Station.Tls tls = station.tls();
                return new Target(
                        addresses[Math.floorMod(number, addresses.length)], tls == null ? null : tls.context());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void connect(Target target) {
            if (closed) {
                return;
            }
            Channel channel = new NioSocketChannel();
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            channel.config().setConnectTimeoutMillis((int) station.timers().t0().toMillis());
            Station.Tls tls = station.tls();
            if (tls != null && target.tls() != null) {
                channel.pipeline().addLast(target.tls().newHandler(channel.alloc(), tls.serverName(), station.port()));
            }
            Master next = new Master(station, events, operations, this::lost);
            Session opening = Session.attach(channel, station.timers(), true, next);
            master = next;
            session = opening;
            var _ = loop.register(channel);
            var _ = channel.connect(new InetSocketAddress(target.address(), station.port()))
                    .addListener(done -> {
                        if (!done.isSuccess()) {
                            opening.abort(Session.reasonOf(done.cause()));
                        }
                    });
        }

        private void lost(String reason) {
            master = null;
            session = null;
            if (!closed && !reason.equals(trouble)) {
                LOG.warn("No connection to {}: {}", station.name(), reason);
            }
            trouble = reason;
            if (!closed) {
                // A connection that is made again at the first try is worth no alert.
                if (pauseMillis > FIRST_PAUSE_MILLIS) {
                    report(false);
                }
                var _ = loop.schedule(this::dial, pauseMillis, TimeUnit.MILLISECONDS);
                pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
            }
        }

        private void report(boolean now) {
            if (reachable != now) {
                reachable = now;
                inlet.reachable(station.name(), now);
            }
        }

        private void tick() {
            if (master != null && master.ready()) {
                report(true);
                pauseMillis = FIRST_PAUSE_MILLIS;
                trouble = "";
            }
            if (master != null) {
                master.tick();
            }
            boolean down = master == null || !master.connected();
            for (Operation waiting : List.copyOf(operations)) {
                if (!waiting.begun() && (down || waiting.overdue())) {
                    operations.remove(waiting);
                    waiting.fail(down ? noConnection() : waiting.silence());
                }
            }
        }

        private String noConnection() {
            return "there is no connection" + (trouble.isEmpty() ? " yet" : ": " + trouble);
        }

        CompletableFuture<Result> add(Operation operation) {
            if (closed) {
                operation.fail("its connector has stopped");
            } else {
                operations.add(operation);
            }
            if (master != null) {
                master.proceed();
            }
            return operation.result;
        }

        CompletableFuture<Value> read(Command query, Station.Point point) {
            if (master == null || !master.ready()) {
                return CompletableFuture.failedFuture(AttemptException.notSent(station.name() + ": " + noConnection()));
            }
            return master.read(query, point);
        }

        void close() {
            closed = true;
            if (session != null) {
                session.abort("its connector has stopped");
            }
            operations.forEach(waiting -> waiting.fail("its connector has stopped"));
            operations.clear();
            var _ = loop.parent().shutdownGracefully();
        }
    }
}
