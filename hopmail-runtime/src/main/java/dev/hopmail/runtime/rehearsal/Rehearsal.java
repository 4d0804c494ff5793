package dev.hopmail.runtime.rehearsal;

import dev.hopmail.client.Client;
import dev.hopmail.client.Sender;
import dev.hopmail.core.call.Counter;
import dev.hopmail.runtime.net.Sandbox;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** One run of a {@link PrivateCluster}: steady mail, with handovers throughout, a rescue, a return, and a leader's death. */
final class Rehearsal {
    private static final long STEP_NANOS = 10_000_000;
    private static final int STEPS_IN_A_LAP = 40;

    private final Sandbox sandbox = new Sandbox();
    private final PrivateCluster cluster;
    private final int turnsInAScene;
    private final Thread thread;
    private volatile boolean stopping;
    private volatile boolean finished;

    /** It begins at once, and has six scenes. */
    Rehearsal(PrivateCluster.Model model, int turnsInAScene) {
        this.cluster = new PrivateCluster(model, sandbox);
        this.turnsInAScene = turnsInAScene;
        thread = sandbox.start("rehearsal", this::run);
    }

    private void run() {
        try {
            new Play().perform();
            finished = true;
        } catch (CancellationException _) {
            // It was stopped.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            cluster.close();
        }
    }

    private final class Play {
        private final List<Sender> senders = new ArrayList<>();
        private int laps;

        void perform() throws IOException {
            cluster.startServers();
            IntStream.range(0, PrivateCluster.HOSTS).forEach(this::startHost);
            populate(cluster.connect());
            scene(2, Counter.HOPS_BETWEEN_DEPOTS);
            scene(2, Counter.EFFECTS_CONFIRMED);

            // One host's agents stay in their depot, and a whole district's must leave theirs.
            List<Integer> lost = IntStream.range(0, PrivateCluster.HOSTS)
                    .filter(host -> host == 0 || host % PrivateCluster.SERVERS == 1)
                    .boxed()
                    .toList();
            lost.forEach(host -> cluster.kill(PrivateCluster.host(host)));
            scene(5, Counter.AGENTS_RECOVERED);
            lost.forEach(this::startHost);
            scene(3, Counter.LANES_FORGOTTEN);
            scene(2, Counter.POINTERS_EXPIRED);

            cluster.kill(PrivateCluster.server(0));
            scene(3, Counter.MESSAGES_RESENT);
        }

        private void startHost(int host) {
            step();
            cluster.startHost(host);
        }

        private void populate(Client client) {
            CompletableFuture<Void> created = CompletableFuture.allOf(IntStream.range(0, Extra.COUNT)
                    .mapToObj(i -> client.create(
                            Extra.name(i),
                            Extra.TYPE,
                            PrivateCluster.host(i / 3 % PrivateCluster.HOSTS),
                            new byte[Extra.FIRST_BYTES]))
                    .toArray(CompletableFuture<?>[]::new));
            while (!created.isDone()) {
                step();
            }
            created.join();
            senders.add(client.sender(PrivateCluster.CLIENT + "/one"));
            senders.add(client.sender(PrivateCluster.CLIENT + "/two"));
        }

        /** It lasts until it has had its laps and its turns, and that has been counted at all. */
        private void scene(int leastLaps, Counter awaited) {
            long until = count(Counter.TURNS) + turnsInAScene;
            for (int lap = 0; lap < leastLaps || count(Counter.TURNS) < until || count(awaited) == 0; lap++) {
                lap();
            }
        }

        private void lap() {
            List<Integer> depots = cluster.topology().depots();
            cluster.handOver(depots.get(laps++ % depots.size()));
            for (int i = 0; i < STEPS_IN_A_LAP; i++) {
                var _ = senders.getFirst().send(anyAgent(), new byte[Extra.QUESTION_BYTES]);
                var _ = senders.getFirst().send(anyAgent(), new byte[Extra.QUESTION_BYTES]);
                var _ = senders.getLast().ask(anyAgent(), new byte[Extra.QUESTION_BYTES]);
                step();
            }
            cluster.askForCounts();
        }

        private static String anyAgent() {
            return Extra.name(ThreadLocalRandom.current().nextInt(Extra.COUNT));
        }

        private void step() {
            LockSupport.parkNanos(STEP_NANOS);
            if (stopping || sandbox.failure() != null) {
                throw new CancellationException();
            }
        }
    }

    boolean running() {
        return thread.isAlive();
    }

    /** Whether it played to its end. */
    boolean finished() {
        return finished;
    }

    long count(Counter counter) {
        return cluster.count(counter);
    }

    Sandbox sandbox() {
        return sandbox;
    }

    /** Does not wait. */
    void stop() {
        stopping = true;
        LockSupport.unpark(thread);
    }

    /** Says whether all its threads have ended. */
    boolean awaitEnd(Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (!sandbox.threads().isEmpty() && System.nanoTime() - deadline < 0) {
            Thread.sleep(20);
        }
        return sandbox.threads().isEmpty();
    }
}
