package dev.hopmail.sim.station;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Spool;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Spools a station's events as the IEC 104 connector does. On each connection the station repeats what is not acknowledged. */
final class Master implements Connector {
    private static final int WINDOW = 40;
    private static final long STEP_NANOS = 10 * World.MILLI;
    private static final long REDIAL_NANOS = 250 * World.MILLI;

    private final World world;
    private final Station station;
    private final SimProcess process;
    private final Queue<CompletableFuture<Boolean>> underWay = new ArrayDeque<>();
    /** By point, of those that are reported twice. */
    private final Map<Integer, Station.Event> firstReports = new HashMap<>();

    private Spool.@Nullable Connection connection;
    private int number;
    private int sent;
    private long redialAt;

    Master(World world, Station station, SimProcess process) {
        this.world = world;
        this.station = station;
        this.process = process;
    }

    @Override
    public void start(Inlet inlet) {
        redialAt = world.now() + REDIAL_NANOS;
        step(inlet);
    }

    private void step(Inlet inlet) {
        process.background(STEP_NANOS, () -> step(inlet));
        station.buffers.stream()
                .filter(buffer -> buffer.host.equals(inlet.host()))
                .forEach(buffer -> serve(inlet, buffer));
    }

    private void serve(Inlet inlet, Station.Buffer buffer) {
        if (connection != null && number != buffer.connection) {
            connection = null;
            redialAt = world.now() + REDIAL_NANOS;
        }
        if (world.now() < redialAt) {
            return;
        }
        if (connection == null) {
            buffer.hangUp();
            number = buffer.connection;
            if (sent > buffer.acknowledged) {
                world.reach("a station repeated events");
            }
            sent = buffer.acknowledged;
            underWay.clear();
            connection = inlet.spool(Station.NAME).creating(Bay.TYPE).connection(WINDOW);
        }
        while (!buffer.deaf && !underWay.isEmpty() && underWay.element().isDone()) {
            if (!underWay.remove().join()) {
                world.reach("an acknowledgment was withheld");
                buffer.hangUp();
                return;
            }
            buffer.acknowledged++;
        }
        for (; sent < station.events.size() && underWay.size() < WINDOW; sent++) {
            Station.Event event = station.events.get(sent);
            boolean echo = event.point() < 0
                    && !firstReports.computeIfAbsent(event.point(), _ -> event).equals(event);
            CompletableFuture<Void> kept = echo
                    ? CompletableFuture.completedFuture(null)
                    : event.point() < 0
                            ? connection.appendChange(Bay.NAME, event.time(), event::at)
                            : connection.append(Bay.NAME, event.time(), event);
            underWay.add(kept.handle((_, failure) -> mayForget(failure)));
        }
    }

    private static boolean mayForget(@Nullable Throwable failure) {
        return failure == null || (failure instanceof CompletionException && failure.getCause() instanceof IOException);
    }

    @Override
    public boolean storesIds() {
        return false;
    }

    @Override
    public CompletableFuture<Result> perform(Command command) {
        return CompletableFuture.completedFuture(new Result(false, "it takes no commands"));
    }
}
