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
    private static final Duration CLOSING_PATIENCE = Duration.ofSeconds(5);

    private final Sandbox sandbox = new Sandbox();
    private final PrivateCluster cluster;
    private final int turnsInAScene;
    private final Thread thread;
    private volatile boolean stopping;
    private volatile boolean finished;

    /** It begins at once. A scene lasts for that many turns, and for as long as its event takes. */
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
            scene(2);
            scene(2);

            // One host's agents stay in their depot, and a whole district's must leave theirs.
            List<Integer> lost = IntStream.range(0, PrivateCluster.HOSTS)
                    .filter(host -> host == 0 || host % PrivateCluster.SERVERS == 1)
                    .boxed()
                    .toList();
            lost.forEach(host -> cluster.kill(PrivateCluster.host(host)));
            scene(6);
            lost.forEach(this::startHost);
            scene(5);
            scene(2);

            cluster.kill(PrivateCluster.server(0));
            scene(3);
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

        private void scene(int leastLaps) {
            long until = count(Counter.TURNS) + turnsInAScene;
            for (int lap = 0; lap < leastLaps || count(Counter.TURNS) < until; lap++) {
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

    /** Stops it if it runs, and says whether all its threads ended within seconds. */
    boolean end() throws InterruptedException {
        stopping = true;
        LockSupport.unpark(thread);
        long deadline = System.nanoTime() + CLOSING_PATIENCE.toNanos();
        while (!sandbox.threads().isEmpty() && System.nanoTime() - deadline < 0) {
            Thread.sleep(20);
        }
        return sandbox.threads().isEmpty();
    }
}
