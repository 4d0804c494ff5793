package dev.hopmail.connectors.iec104;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An outstation on this machine, for tests and trials. It serves one controlling station at a time, and keeps each event
 * until that has acknowledged it. Safe for any thread.
 */
public final class SimulatedOutstation implements AutoCloseable {
    private static final int MOST_EVENTS = 100_000;

    /** What goes wrong with a point's next command. */
    public enum Fault {
        /** Its select, or an execute without one, gets a negative confirmation. */
        REFUSE,
        /** It is accepted and terminated, but nothing moves. */
        JAM,
        /** It acts, but its execute gets no answer. */
        MUTE
    }

    private static final class Point {
        final String name;
        final ReportType type;
        final int command;
        final int status;
        double value;

        @Nullable
        Fault fault;

        Point(String name, ReportType type, int command, int status, double value) {
            this.name = name;
            this.type = type;
            this.command = command;
            this.status = status;
            this.value = value;
        }
    }

    private final EventLoop loop = new MultiThreadIoEventLoopGroup(
                    1, new DefaultThreadFactory("outstation", true), NioIoHandler.newFactory())
            .next();
    private final int commonAddress;
    private final Map<String, Point> points = new TreeMap<>();
    private final List<String> operations = new CopyOnWriteArrayList<>();
    /** In order. The first {@link #unacknowledged} have been sent. */
    private final List<Asdu> outbox = new ArrayList<>();

    private volatile Consumer<String> onOperation = _ -> {};
    private @Nullable Session session;
    private int unacknowledged;
    private long lastEventMillis;

    public SimulatedOutstation(int commonAddress) {
        this.commonAddress = commonAddress;
    }

    /** Adds a switch, which takes single and double commands at one address, and is reported as a double point at another. */
    public SimulatedOutstation addSwitch(String name, int command, int status, boolean closed) {
        return add(new Point(name, ReportType.DOUBLE, command, status, closed ? 1 : 0));
    }

    /** Adds a single point, which is off. */
    public SimulatedOutstation addSignal(String name, int status) {
        return add(new Point(name, ReportType.SINGLE, 0, status, 0));
    }

    /** Adds a measurement, which is 0. It follows any set-point at {@code command}, unless that is 0. */
    public SimulatedOutstation addMeasurement(String name, int command, int status) {
        return add(new Point(name, ReportType.FLOAT, command, status, 0));
    }

    private SimulatedOutstation add(Point point) {
        run(() -> points.put(point.name, point));
        return this;
    }

    /** Sets who hears of each operation, as in {@link #operations}. */
    public void onOperation(Consumer<String> listener) {
        onOperation = listener;
    }

    /** Listens on loopback, and gives the port. With 0 it picks a free one. */
    public int listen(int port) {
        return listen(port, _ -> {});
    }

    int listen(int port, Consumer<Channel> prepare) {
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        prepare.accept(channel);
                        Session.attach(channel, Station.Timers.STANDARD, false, new Peer());
                    }
                })
                .bind(InetAddress.ofLiteral("127.0.0.1"), port)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IllegalArgumentException(
                    "cannot listen on port " + port + ": " + bound.cause().getMessage());
        }
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    /** Changes a point, and reports that as an event. For a switch or a signal, 1 is on and 0 is off. */
    public void set(String name, double value) {
        run(() -> {
            Point point = named(name);
            if (point.type != ReportType.FLOAT && value != 0 && value != 1) {
                throw new IllegalArgumentException(name + " can be 0 or 1, not " + value);
            }
            change(point, value, Asdu.SPONTANEOUS);
            flush();
        });
    }

    public void failNext(String name, Fault fault) {
        run(() -> named(name).fault = fault);
    }

    /** Ends the connection, as a cut line would. */
    public void disconnect() {
        run(() -> {
            if (session != null) {
                session.abort("it was told to");
            }
        });
    }

    /** What commands have done, in order, as {@code s1 opens}, {@code s1 closes} or {@code tap is set to 3.0}. */
    public List<String> operations() {
        return List.copyOf(operations);
    }

    @Override
    public void close() {
        loop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private void run(Runnable step) {
        if (loop.inEventLoop()) {
            step.run();
        } else {
            loop.submit(step).syncUninterruptibly();
        }
    }

    private Point named(String name) {
        Point point = points.get(name);
        if (point == null) {
            throw new IllegalArgumentException(
                    "no point is named " + name + "; there are " + String.join(", ", points.keySet()));
        }
        return point;
    }

    private static byte[] elementOf(Point point) {
        return point.type == ReportType.FLOAT
                ? CommandType.FLOAT.element(point.value, 0, false)
                : new byte[] {(byte) (point.value + (point.type == ReportType.DOUBLE ? 1 : 0))};
    }

    private void change(Point point, double value, int cause) {
        if (outbox.size() >= MOST_EVENTS) {
            throw new IllegalArgumentException(MOST_EVENTS + " events wait for a controlling station already");
        }
        point.value = value;
        lastEventMillis = Math.max(lastEventMillis + 1, System.currentTimeMillis());
        byte[] element = TimeTag.append(elementOf(point), Instant.ofEpochMilli(lastEventMillis), ZoneOffset.UTC);
        outbox.add(Asdu.of(point.type.timedCode, cause, commonAddress, point.status, element));
    }

    private void flush() {
        while (session != null && session.canSend() && unacknowledged < outbox.size()) {
            session.send(outbox.get(unacknowledged++));
        }
    }

    private void answer(Asdu request) {
        CommandType type = CommandType.of(request.type());
        int address = request.items().getFirst().address();
        Point point = points.values().stream()
                .filter(each ->
                        each.command == address && type != null && type.switches() == (each.type == ReportType.DOUBLE))
                .findAny()
                .orElse(null);
        if (request.commonAddress() != commonAddress) {
            outbox.add(request.mirror(Asdu.UNKNOWN_COMMON_ADDRESS, true));
        } else if (request.type() == Asdu.INTERROGATION) {
            outbox.add(request.mirror(Asdu.CONFIRMATION, false));
            points.values()
                    .forEach(each -> outbox.add(
                            Asdu.of(each.type.code, Asdu.INTERROGATED, commonAddress, each.status, elementOf(each))));
            outbox.add(request.mirror(Asdu.TERMINATION, false));
        } else if (type == null || point == null || address == 0) {
            outbox.add(request.mirror(type == null ? Asdu.UNKNOWN_TYPE : Asdu.UNKNOWN_OBJECT, true));
        } else if (request.cause() == Asdu.DEACTIVATION) {
            outbox.add(request.mirror(Asdu.DEACTIVATED, false));
        } else if (point.fault == Fault.REFUSE) {
            point.fault = null;
            outbox.add(request.mirror(Asdu.CONFIRMATION, true));
        } else if (type.selects(request.items().getFirst().element())) {
            outbox.add(request.mirror(Asdu.CONFIRMATION, false));
        } else {
            execute(point, request, type.valueIn(request.items().getFirst().element()));
        }
    }

    private void execute(Point point, Asdu request, double value) {
        Fault fault = point.fault;
        point.fault = null;
        if (fault != Fault.MUTE) {
            outbox.add(request.mirror(Asdu.CONFIRMATION, false));
        }
        if (fault != Fault.JAM) {
            change(point, value, Asdu.BY_REMOTE_COMMAND);
            operations.add(point.name
                    + (point.type == ReportType.FLOAT
                            ? " is set to " + (float) value
                            : value == 1 ? " closes" : " opens"));
            onOperation.accept(operations.getLast());
        }
        if (fault != Fault.MUTE) {
            outbox.add(request.mirror(Asdu.TERMINATION, false));
        }
    }

    private final class Peer implements Session.Listener {
        private @Nullable Session own;

        @Override
        public void started(Session begun) {
            if (session != null && !begun.equals(session)) {
                session.abort("another controlling station has started");
            }
            session = begun;
            own = begun;
            flush();
        }

        @Override
        public CompletableFuture<?> received(byte[] asdu) {
            answer(Asdu.decode(asdu));
            flush();
            return Session.KEPT;
        }

        @Override
        public void acknowledged(int frames) {
            outbox.subList(0, frames).clear();
            unacknowledged -= frames;
            flush();
        }

        @Override
        public void ended(String reason) {
            if (own != null) {
                session = null;
                unacknowledged = 0;
                outbox.removeIf(asdu -> ReportType.of(asdu.type()) == null || asdu.cause() == Asdu.INTERROGATED);
            }
        }
    }
}
