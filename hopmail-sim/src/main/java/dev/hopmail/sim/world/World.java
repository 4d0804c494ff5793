package dev.hopmail.sim.world;

import java.util.Collections;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Simulated time and its one source of chance. A run is a function of the seed and nothing else. */
public final class World {
    public static final long MICRO = 1_000;
    public static final long MILLI = 1_000_000;
    public static final long SECOND = 1_000_000_000;

    private record Event(long at, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Dice dice;
    private final Fingerprint fingerprint = Fingerprint.ofNewWorld();
    private final SortedMap<String, Long> reached = new TreeMap<>();
    private @Nullable Consumer<String> tracer;
    private Capacity capacity = Capacity.UNLIMITED;
    private long now;
    private long scheduled;

    public World(long seed) {
        dice = new Dice(seed);
    }

    /** True time, in nanoseconds since the run began. No node sees it. */
    public long now() {
        return now;
    }

    public Dice dice() {
        return dice;
    }

    /** Sets the capacity of the nodes that start from now on. */
    public void limit(Capacity each) {
        capacity = each;
    }

    Capacity capacity() {
        return capacity;
    }

    public void after(long delayNanos, Runnable action) {
        events.add(new Event(now + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), scheduled++, action));
    }

    /** Repeats an action at random intervals around the mean, while the condition holds. */
    public void repeat(long meanGapNanos, BooleanSupplier condition, Runnable action) {
        after(dice.around(meanGapNanos), () -> {
            if (condition.getAsBoolean()) {
                action.run();
                repeat(meanGapNanos, condition, action);
            }
        });
    }

    public void runFor(long nanos) {
        runUntil(() -> false, nanos);
    }

    /** Runs until the condition holds after some event, and says whether that was within the limit. */
    public boolean runUntil(BooleanSupplier condition, long limitNanos) {
        long end = now + limitNanos;
        while (!condition.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.at > end) {
                now = end;
                return false;
            }
            events.remove();
            now = next.at;
            fingerprint.event(now);
            next.action.run();
        }
        return true;
    }

    /** Runs until the future completes, and throws its own failure if it has one. */
    public <T extends @Nullable Object> T await(CompletableFuture<T> future, long limitNanos) {
        if (!runUntil(future::isDone, limitNanos)) {
            throw new AssertionError("no answer within " + limitNanos / MILLI + " ms of simulated time");
        }
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Ends the run from outside the current call stack, where the code under test cannot catch the failure. */
    public void fail(AssertionError failure) {
        events.add(new Event(now, -1, () -> {
            throw failure;
        }));
    }

    /** Counts a path that a run may or may not reach. */
    public void reach(String path) {
        reach(path, 1);
    }

    public void reach(String path, long times) {
        if (times > 0) {
            reached.merge(path, times, Long::sum);
        }
    }

    public SortedMap<String, Long> reached() {
        return Collections.unmodifiableSortedMap(reached);
    }

    public void traceTo(Consumer<String> lines) {
        tracer = lines;
    }

    public void trace(Supplier<String> line) {
        if (tracer != null) {
            tracer.accept(String.format(Locale.ROOT, "%10.6f %s", now / 1e9, line.get()));
        }
    }

    void witness(byte[] frame) {
        fingerprint.frame(frame);
    }

    /** A hash of the time of every event so far, and of every frame delivered. */
    public long fingerprint() {
        return fingerprint.value();
    }
}
