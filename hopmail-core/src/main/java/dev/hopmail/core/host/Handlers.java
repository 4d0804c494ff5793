package dev.hopmail.core.host;

import java.util.concurrent.Executor;

/** Runs agents' code, which may block. {@link #execute} runs it apart from the host's thread. */
public interface Handlers extends Executor {
    /** Work that its host expects to be quick. */
    interface Task extends Runnable {
        /** Follows a {@link #run} that the host did not wait for, on the same thread. */
        void carryOn();
    }

    /**
     * Runs a task on the host's own thread, unless handlers have lately been too slow for that, and says whether it did.
     * Only from the host's flush. If the task blocks, the host is flushed again on another thread and this call never
     * returns, so the caller must leave everything in order beforehand.
     */
    default boolean tryHere(Task task) {
        return false;
    }

    /** How long that handler's thread has been ready to run while others had the cores, since some fixed time. */
    default long nanosWithoutCore(Thread thread) {
        return 0;
    }

    /** The heap that the host and its agents share. */
    default long heapBytes() {
        return Long.MAX_VALUE;
    }

    /** How much of that heap is in use now, with its garbage. */
    default long usedHeapBytes() {
        return 0;
    }

    /** The part of that heap which the process takes before it has any agent. */
    default long runtimeBytes() {
        return 0;
    }
}
