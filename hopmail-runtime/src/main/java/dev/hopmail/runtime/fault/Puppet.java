package dev.hopmail.runtime.fault;

import dev.hopmail.core.node.Observer;
import dev.hopmail.runtime.cluster.ChildProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A child process that a test can pause and, if it opens a {@link ControlChannel}, make fail in other ways.
 *
 * <p>Impairments, a slow disk and wrong clocks stand until they are undone, and are in force again before a restarted
 * child opens a socket. Their futures complete once they are in force, or at once if the child is down or paused.
 */
public final class Puppet extends ChildProcess implements Impairable {
    private final boolean testing;
    private final Map<Object, Order> standing = new LinkedHashMap<>();
    private final Map<Long, CompletableFuture<Observer.Hop>> traps = new ConcurrentHashMap<>();
    private long trapsArmed;
    private volatile @Nullable Child child;
    private volatile boolean paused;
    private boolean lostPower;

    /** With {@code testing}, the command opens a {@link ControlChannel}. */
    public Puppet(String name, Supplier<List<String>> command, Path log, boolean testing) {
        super(name, command, log);
        this.testing = testing;
    }

    @Override
    public synchronized void start() {
        if (running()) {
            return;
        }
        Child started = new Child(name(), trapped -> {
            CompletableFuture<Observer.Hop> trap = traps.remove(trapped.id());
            if (trap != null) {
                trap.complete(trapped.hop());
            }
        });
        paused = false;
        child = started;
        started.started(launch(started::heard), exited());
        standing.values().forEach(this::tell);
        if (lostPower) {
            lostPower = false;
            tell(new Order.Reboot());
        }
        if (testing) {
            tell(new Order.Begin());
        }
    }

    public boolean paused() {
        return paused && running();
    }

    @Override
    public void stop() {
        resume();
        super.stop();
    }

    public synchronized void pause() {
        if (running() && !paused) {
            child().signal("STOP");
            child().awaitStop();
            paused = true;
        }
    }

    public synchronized void resume() {
        if (paused()) {
            child().signal("CONT");
            paused = false;
        }
    }

    /** Loses the writes that were not synced, and dies. To hide that from peers, see {@link NetworkFaults#silence}. */
    public synchronized CompletableFuture<Void> powerCut() {
        lostPower = true;
        if (!running()) {
            return CompletableFuture.completedFuture(null);
        }
        tell(new Order.PowerCut());
        resume();
        return exited().thenRun(() -> {});
    }

    @Override
    public CompletableFuture<Void> impair(long id, Impairment impairment) {
        return stand(id, new Order.Impair(id, impairment));
    }

    @Override
    public synchronized CompletableFuture<Void> heal(long id) {
        standing.remove(id);
        return inForce(new Order.Heal(id));
    }

    /** Adds that much to each sync. Zero ends it. */
    public CompletableFuture<Void> slowDisk(Duration delay) {
        return stand(Order.SlowDisk.class, new Order.SlowDisk(delay.toNanos() / 1_000));
    }

    /** Sets the wall clock's error, and both clocks' rate error (-0.01 is 1% slow). Zeros put them right. */
    public CompletableFuture<Void> clock(Duration skew, double drift) {
        return stand(Order.SetClock.class, new Order.SetClock(skew.toNanos() / 1_000, Math.round(drift * 1e9)));
    }

    /** The latest start's counts. If it is down, they are the last that it reported; if paused, they wait. */
    public CompletableFuture<SocketBytes> counters() {
        return child().order(new Order.Count()).thenApply(Report.Done::bytes);
    }

    /** The same for the TCP segments that it has sent and received. It misses the last of each socket that has closed. */
    public CompletableFuture<Long> segments() {
        Child asked = child();
        return asked.order(new Order.CountSegments()).thenApply(_ -> asked.segments);
    }

    /**
     * Makes the next depot leader in this process that reaches that step of a matching hop block until {@link #go}.
     * The trap does not outlive the process.
     */
    public synchronized CompletableFuture<Observer.Hop> arm(
            Observer.HopStep step, String agentPrefix, boolean betweenDistrictsOnly) {
        CompletableFuture<Observer.Hop> trap = new CompletableFuture<>();
        traps.clear();
        traps.put(++trapsArmed, trap);
        tell(new Order.Arm(trapsArmed, step, agentPrefix, betweenDistrictsOnly));
        return trap;
    }

    /** Releases a trapped hop, or disarms the trap. */
    public CompletableFuture<Void> go() {
        return inForce(new Order.Go());
    }

    /** Completes once the test tool in the child has obeyed. It is not repeated after a restart. */
    public CompletableFuture<Void> pass(byte[] order) {
        return inForce(new Order.ForTool(order));
    }

    /** Completes once all earlier orders, such as {@link #arm}, are in force. */
    public CompletableFuture<Void> sync() {
        return inForce(new Order.Count());
    }

    private synchronized CompletableFuture<Void> stand(Object key, Order order) {
        standing.put(key, order);
        return inForce(order);
    }

    private void tell(Order order) {
        var _ = inForce(order);
    }

    private synchronized CompletableFuture<Void> inForce(Order order) {
        CompletableFuture<?> answer = running() ? child().order(order) : null;
        return answer == null || paused ? CompletableFuture.completedFuture(null) : answer.thenRun(() -> {});
    }

    private Child child() {
        return Objects.requireNonNull(child, "the process has never been started");
    }
}
