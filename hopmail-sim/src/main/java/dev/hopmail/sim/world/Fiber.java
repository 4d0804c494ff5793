package dev.hopmail.sim.world;

import java.util.concurrent.Semaphore;

/**
 * A task that can block in simulated time. It has a real thread for its stack, but it and the world take strict turns,
 * so a run stays deterministic.
 */
public final class Fiber {
    private static final ScopedValue<Fiber> CURRENT = ScopedValue.newInstance();

    private final World world;
    private final Semaphore mayRun = new Semaphore(0);
    private final Semaphore hasStopped = new Semaphore(0);

    private Fiber(World world) {
        this.world = world;
    }

    /** Runs the task until it ends or first sleeps. */
    public static void run(World world, Runnable task) {
        Fiber fiber = new Fiber(world);
        Thread.startVirtualThread(() -> {
            try {
                ScopedValue.where(CURRENT, fiber).run(task);
            } finally {
                fiber.hasStopped.release();
            }
        });
        fiber.hasStopped.acquireUninterruptibly();
    }

    /** Whether the caller may {@link #sleep}. */
    public static boolean inside() {
        return CURRENT.isBound();
    }

    /** Ignores interrupts, as the worst handlers do. */
    public static void sleep(long nanos) {
        Fiber fiber = CURRENT.get();
        fiber.world.after(nanos, () -> {
            fiber.mayRun.release();
            fiber.hasStopped.acquireUninterruptibly();
        });
        fiber.hasStopped.release();
        fiber.mayRun.acquireUninterruptibly();
    }
}
