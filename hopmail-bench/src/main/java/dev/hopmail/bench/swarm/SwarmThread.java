package dev.hopmail.bench.swarm;

import dev.hopmail.runtime.net.Halt;
import dev.hopmail.runtime.net.LentThread;
import dev.hopmail.runtime.net.Network;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread of many hosts. It serves only those that have work, so a round costs nothing for the others. */
final class SwarmThread {
    /** Far below a server's tick, so that the servers see what separate hosts would send them. */
    private static final long PACE_NANOS = 200_000;

    private static final long LONGEST_SLEEP_NANOS = 1_000_000_000;
    /** An alarm that would ring this much later than a host asks is kept. */
    private static final long SLACK_NANOS = 20_000;

    private record Alarm(long due, Seat seat) implements Comparable<Alarm> {
        @Override
        public int compareTo(Alarm other) {
            return Long.signum(due - other.due);
        }
    }

    private final Queue<Seat> called = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> errands = new ConcurrentLinkedQueue<>();
    private final PriorityQueue<Alarm> alarms = new PriorityQueue<>();
    private final LentThread lent = new LentThread(() -> called.isEmpty() && errands.isEmpty());

    SwarmThread(String name) {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        Thread thread = new FastThreadLocalThread(
                () -> {
                    lent.begin();
                    begun.complete(null);
                    while (true) {
                        lent.poll(PACE_NANOS, round());
                    }
                },
                name);
        thread.setUncaughtExceptionHandler((_, bug) -> Halt.because(bug));
        thread.setDaemon(true);
        thread.start();
        begun.join();
    }

    /** Takes on the one node that this network will start. */
    Seat seat(Network network) {
        Seat seat = new Seat();
        lent.lendTo(network, guest -> {
            seat.guest = guest;
            return seat::call;
        });
        return seat;
    }

    /** Gives one burst to each host that has work, and says how long the thread may sleep. */
    private long round() {
        long now = System.nanoTime();
        while (!alarms.isEmpty() && alarms.peek().due() - now <= 0) {
            Alarm alarm = alarms.remove();
            if (alarm.equals(alarm.seat().alarm)) {
                alarm.seat().alarm = null;
                alarm.seat().call();
            }
        }
        // Those that call meanwhile wait for the next round, so that no busy host keeps the sockets from being polled.
        for (int left = called.size(); left > 0; left--) {
            called.remove().serve();
        }
        for (Runnable errand = errands.poll(); errand != null; errand = errands.poll()) {
            errand.run();
        }
        return alarms.isEmpty() ? LONGEST_SLEEP_NANOS : alarms.peek().due() - System.nanoTime();
    }

    /** One host's place. */
    final class Seat {
        private final AtomicBoolean waiting = new AtomicBoolean();
        private volatile LentThread.@Nullable Guest guest;
        private @Nullable Alarm alarm;
        private boolean frozen;

        private void call() {
            if (waiting.compareAndSet(false, true)) {
                called.add(this);
            }
        }

        private void serve() {
            // First, so that no call during its burst is lost.
            waiting.set(false);
            LentThread.Guest node = guest;
            if (node == null || frozen) {
                return;
            }
            if (!node.run()) {
                guest = null;
                return;
            }
            long rest = node.restNanos();
            long due = System.nanoTime() + rest;
            if (rest <= 0) {
                call();
            } else if (alarm == null || alarm.due() - due > SLACK_NANOS) {
                alarm = new Alarm(due, this);
                alarms.add(alarm);
            }
        }

        /** Completes once the host runs no more and its sockets lie unread, as those of a stopped process do. */
        CompletableFuture<Void> freeze() {
            return betweenRounds(node -> {
                // Its call may have missed this round, and no ready socket may be left unserved.
                serve();
                if (!frozen) {
                    frozen = true;
                    node.ignoreSockets();
                }
            });
        }

        CompletableFuture<Void> thaw() {
            return betweenRounds(node -> {
                if (frozen) {
                    frozen = false;
                    node.watchSockets();
                    call();
                }
            });
        }

        private CompletableFuture<Void> betweenRounds(Consumer<LentThread.Guest> change) {
            CompletableFuture<Void> done = new CompletableFuture<>();
            errands.add(() -> {
                LentThread.Guest node = guest;
                if (node != null) {
                    change.accept(node);
                }
                done.complete(null);
            });
            lent.wakeUp();
            return done;
        }
    }
}
