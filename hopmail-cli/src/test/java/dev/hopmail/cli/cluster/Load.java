package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Client;
import dev.hopmail.client.Sender;
import dev.hopmail.runtime.cluster.ClusterFolder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Sends numbers to hopping {@link Tally} agents without pause, and remembers what was acknowledged. */
final class Load {
    private static final int AGENTS = 12;

    private final AtomicLong[] acknowledged = new AtomicLong[AGENTS];
    private final AtomicLong[] sent = new AtomicLong[AGENTS];
    private final List<CompletableFuture<Void>> streams = new ArrayList<>();
    private final Sender sender;
    private final List<String> hosts;
    private volatile boolean stopping;

    Load(Client client, List<String> hosts) {
        this.sender = client.sender(ClusterFolder.ADMIN);
        this.hosts = hosts;
        for (int i = 0; i < AGENTS; i++) {
            client.create(name(i), "Tally", hosts.get(i % hosts.size()), null).join();
            acknowledged[i] = new AtomicLong();
            sent[i] = new AtomicLong();
            streams.add(new CompletableFuture<>());
            sendNext(i);
        }
    }

    private static String name(int agent) {
        return "tally-" + agent;
    }

    private void sendNext(int agent) {
        long number = sent[agent].incrementAndGet();
        String hop = number % 10 == 0 ? hosts.get((int) (number / 10 + agent) % hosts.size()) : "";
        var _ = sender.send(name(agent), new Tally.Next(number, hop)).whenComplete((receipt, failure) -> {
            boolean saved = failure == null && receipt.acknowledged();
            if (saved) {
                acknowledged[agent].set(number);
            }
            if (stopping) {
                streams.get(agent).complete(null);
            } else if (saved) {
                CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS).execute(() -> sendNext(agent));
            } else {
                streams.get(agent).completeExceptionally(new AssertionError(name(agent) + " got " + receipt, failure));
            }
        });
    }

    /** Waits until every agent has had that many more acknowledgments. */
    void awaitMore(int count) throws InterruptedException {
        long[] before = Arrays.stream(acknowledged).mapToLong(AtomicLong::get).toArray();
        for (int i = 0; i < AGENTS; i++) {
            while (acknowledged[i].get() < before[i] + count) {
                streams.get(i).getNow(null);
                Thread.sleep(10);
            }
        }
    }

    /** Sends no further numbers. */
    void stop() {
        stopping = true;
    }

    void awaitStopped() {
        stop();
        streams.forEach(CompletableFuture::join);
    }

    /** Each agent has every number that was acknowledged, once and in order, and none that was not sent. */
    void check(Client client) {
        for (int i = 0; i < AGENTS; i++) {
            long least = acknowledged[i].get();
            Tally.Count count = client.read(name(i)).join().get(Tally.COUNT).orElseThrow();
            assertThat(count.outOfStep())
                    .as("%s: numbers lost, doubled or out of order", name(i))
                    .isZero();
            assertThat(count.last()).as(name(i)).isBetween(least, sent[i].get());
        }
    }
}
