package dev.hopmail.core.node;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** A node's whole world. Only {@link #execute} may be called from another thread. */
public interface Env extends Executor {
    /** A monotonic clock. */
    long nanos();

    /** The wall clock, in microseconds since 1970. It may jump, and no promise rests on it. */
    long micros();

    /** The time that this node's own work has taken so far, whichever threads it has shared. */
    default long busyNanos() {
        return 0;
    }

    /** How long the oldest frame from another group has been waiting for this node to get to it. */
    default long inboxNanos() {
        return 0;
    }

    /** Whether its process is so young that its code may not be compiled yet, and its work takes far longer than it will. */
    default boolean warmingUp() {
        return false;
    }

    /** Does a fixed piece of work, of under a millisecond, and gives the time that it took. */
    default long probeProcessorNanos() {
        return 0;
    }

    /** How much of its machine's processor time a hypervisor has withheld since this node last asked. */
    default int stolenPercent() {
        return 0;
    }

    /** The time between bursts while its thread runs by a clock, and otherwise 0. */
    default long tickNanos() {
        return 0;
    }

    /** How many links a client may keep open while it does not need them. */
    default int mostLinks() {
        return Integer.MAX_VALUE;
    }

    /** How many handshakes this process has completed with callers, for all its nodes. */
    default long handshakesAnswered() {
        return 0;
    }

    /** Differs with each start of a process, since boot ids and tokens are drawn from it. */
    RandomGenerator random();

    /** A key that cannot be worked out from what {@link #random} has given. A simulation needs only a repeatable one. */
    default String secret() {
        return Long.toHexString(random().nextLong());
    }

    /** A secret that only lays out hash tables. It changes no behaviour, so a simulation needs none. */
    default long hashKey() {
        return 0;
    }

    /** Has its links put the {@linkplain Pledges#open open canvass} to their hosts now, since a metered host may say nothing for long. */
    default void canvassHosts() {}

    /** When this process's certificate runs out, in seconds since 1970. */
    default long certificateExpiry() {
        return Long.MAX_VALUE;
    }

    /** This process's era, which all its nodes share. */
    default Eras eras() {
        return new Eras(Identity.Role.READ);
    }

    /** This process's release and the cluster's level, which all its nodes share. */
    default Levels levels() {
        Levels newest = new Levels(Release.CURRENT);
        newest.learn(Release.CURRENT.newest());
        return newest;
    }

    /** This server's relays, which all its nodes share. */
    default RelayBoard relays() {
        return new RelayBoard();
    }

    /** Where this node's state may put what it does not keep in the heap. */
    default SpillDisk spill() {
        return SpillDisk.NONE;
    }

    /** Writes a line in the process's log. The caller bounds the rate. */
    default void log(String line) {}

    /** Reports a bug that need not end the process. Tests fail on it all the same. */
    default void survived(RuntimeException bug) {
        throw bug;
    }

    /** Runs a task on the node's thread, later. */
    void schedule(long delayNanos, Runnable task);

    /** Runs a task on the node's thread, soon and in order. */
    @Override
    void execute(Runnable task);

    /** Runs a task that touches no node, once all the nodes on this thread have had their bursts. They may share one run. */
    default void afterBursts(Runnable task) {
        task.run();
    }

    /**
     * Starts a link to a node of a server. Frames may be sent at once.
     *
     * @param server the name that the other end must prove, or empty for any server of the cluster
     * @param group the group whose member is wanted, or {@link Link#SUPERVISOR}
     */
    Link connect(String server, String address, int group);

    /** Runs a task at a fixed interval, for as long as the node lives. */
    default void every(long intervalNanos, Runnable task) {
        schedule(intervalNanos, () -> {
            task.run();
            every(intervalNanos, task);
        });
    }
}
