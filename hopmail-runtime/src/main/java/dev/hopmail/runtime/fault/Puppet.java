package dev.hopmail.runtime.fault;

import dev.hopmail.core.node.Observer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A child process that opens a {@link ControlChannel}, across all its restarts. It dies with this process. Safe for any
 * thread.
 *
 * <p>Impairments, a slow disk and wrong clocks stand until they are undone, and are in force again before a restarted
 * child opens a socket. Their futures complete once they are in force, or at once if the child is down or paused.
 */
public final class Puppet implements Impairable, AutoCloseable {
    private final String name;
    private final List<String> command;
    private final Path log;
    private final Map<Object, Order> standing = new LinkedHashMap<>();
    private final Map<Long, CompletableFuture<Observer.Hop>> traps = new ConcurrentHashMap<>();
    private long trapsArmed;
    private volatile @Nullable Child child;
    private volatile boolean paused;
    private boolean lostPower;

    /** The child's output is appended to {@code log}. */
    public Puppet(String name, List<String> command, Path log) {
        this.name = name;
        this.command = List.copyOf(command);
        this.log = log;
    }

    public String name() {
        return name;
    }

    public Path log() {
        return log;
    }

    /** Starts the process, unless it is running. */
    public synchronized void start() {
        if (running()) {
            return;
        }
        Child started = new Child(name, command, log, trapped -> {
            CompletableFuture<Observer.Hop> trap = traps.remove(trapped.id());
            if (trap != null) {
                trap.complete(trapped.hop());
            }
        });
        paused = false;
        child = started;
        standing.values().forEach(this::tell);
        if (lostPower) {
            lostPower = false;
            tell(new Order.Reboot());
        }
        tell(new Order.Begin());
    }

    /** Completes when the latest start is serving, and fails if it ends first. */
    public CompletableFuture<Void> ready() {
        return child().ready;
    }

    /** The latest start's exit status. */
    public CompletableFuture<Integer> exited() {
        return child().exited;
    }

    /** Whether the process exists, paused or not. */
    public boolean running() {
        Child current = child;
        return current != null && current.process().isAlive();
    }

    public boolean paused() {
        return paused && running();
    }

    public long pid() {
        return child().process().pid();
    }

    /** SIGKILL. Returns once the process has gone. */
    public void kill() {
        if (running()) {
            Process process = child().process();
            process.toHandle().destroyForcibly();
            process.onExit().join();
        }
    }

    /** SIGTERM. Does not wait. */
    public void stop() {
        if (running()) {
            resume();
            // Through the handle, which leaves the child's input open while it winds down.
            child().process().toHandle().destroy();
        }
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

    @Override
    public void close() {
        kill();
    }
}
