package dev.hopmail.connectors;

import java.util.PriorityQueue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** A lock that goes to the waiter with the lowest number. */
final class OldestFirst {
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition released = lock.newCondition();
    private final PriorityQueue<Long> waiting = new PriorityQueue<>();
    private boolean held;

    void acquire(long number) {
        lock.lock();
        try {
            waiting.add(number);
            while (held || waiting.element() != number) {
                released.awaitUninterruptibly();
            }
            waiting.remove();
            held = true;
        } finally {
            lock.unlock();
        }
    }

    void release() {
        lock.lock();
        try {
            held = false;
            released.signalAll();
        } finally {
            lock.unlock();
        }
    }
}
