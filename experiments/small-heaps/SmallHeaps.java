import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.client.ClientNode;
import greedy.Greedy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * One trial: some agents use more memory than the servers have, and then an operator clears the cause. It prints other
 * agents' latency in each phase, and fails if a process died or the cause stayed.
 */
public final class SmallHeaps {
    private static final long SECOND = 1_000_000_000;
    private static final int MIB = 1 << 20;

    /** {@code cause} gives what the users were told. */
    private record Trial(Runnable prepare, Supplier<Object> cause, Runnable clear) {}

    private final SmallCluster cluster;
    private final ClientNode client;
    private final Sender sender;

    private SmallHeaps(SmallCluster cluster) {
        this.cluster = cluster;
        client = cluster.connect();
        sender = client.sender("admin/greedy");
    }

    public static void main(String[] arguments) {
        boolean passed = false;
        try {
            passed = new SmallHeaps(new SmallCluster(Path.of(arguments[1]), Path.of(arguments[2]))).run(arguments[0]);
        } catch (Exception e) {
            System.out.println(arguments[0] + ": FAILED: " + e);
        }
        System.exit(passed ? 0 : 1);
    }

    private Trial trial(String name) {
        return switch (name) {
            case "fillMailboxes" ->
                new Trial(
                        () -> create(40, SmallCluster.HOSTS),
                        () -> fill(40, 120, MIB / 4),
                        () -> all(40, i -> client.purge("a" + i)));
            case "fanOut" ->
                new Trial(
                        () -> create(3_000, SmallCluster.HOSTS),
                        () -> sender.send("a0", new Greedy.Fan("a", 3_000, 25)).exceptionally(Receipt::of)
                                .join()
                                .status(),
                        () -> {
                            all(3_000, i -> client.pause("a" + i));
                            // Either is refused where nothing waits.
                            all(3_000, i -> client.recall("a" + i, null, true).exceptionally(_ -> null));
                            // Until a recall has finished, its mail may still reach a mailbox.
                            awaitFew(DepotStatus::outbox);
                            all(3_000, i -> client.purge("a" + i).exceptionally(_ -> null));
                        });
            case "unknownNames" ->
                new Trial(
                        () -> create(1, 1),
                        () -> tally(all(51, i -> sender.send("a0", new Greedy.Scatter("meter-" + i + "-", 10_000)).exceptionally(Receipt::of))),
                        () -> {
                            client.pause("a0").join();
                            client.purge("a0").join();
                            client.recall("a0", null, true).join();
                        });
            case "backlogLoad" ->
                new Trial(
                        () -> create(16, 1),
                        () -> List.of(fill(16, 30, MIB), all(16, i -> client.resume("a" + i)).size() + " resumed"),
                        () -> {});
            case "rewrite" ->
                new Trial(
                        () -> create(8, 1),
                        () -> tally(all(320, i -> sender.send("a" + i % 8, new Greedy.Store("document", 8 * MIB)).exceptionally(Receipt::of))),
                        () -> {});
            case "largeReads" ->
                new Trial(
                        () -> {
                            create(1, 1);
                            all(15, i -> sender.ask("a0", new Greedy.Store("part-" + i, 4 * MIB - 1024)));
                        },
                        () -> count(all(32, _ -> readOverHttp("a0"))),
                        () -> {});
            default -> throw new IllegalArgumentException("no such trial");
        };
    }

    private boolean run(String name) throws InterruptedException {
        Trial trial = trial(name);
        Bystanders bystanders = new Bystanders(cluster.connect());
        trial.prepare().run();
        // Cold code would raise the p99 that the rest is compared with.
        Thread.sleep(20_000);
        long start = System.nanoTime();
        Thread.sleep(10_000);

        long caused = System.nanoTime();
        Object told = trial.cause().get();
        TimeUnit.NANOSECONDS.sleep(Math.max(caused + 20 * SECOND - System.nanoTime(), 5 * SECOND));
        TreeSet<String> alerts = new TreeSet<>();
        cluster.depotLeaders(client).forEach(leader -> leader.depot().alerts().forEach(alert -> alerts.add(alert.kind())));

        long clearing = System.nanoTime();
        trial.clear().run();
        boolean cleared = awaitFew(depot -> depot.mailbox() + depot.outbox());
        long end = System.nanoTime();
        Thread.sleep(3_000);

        System.out.printf(
                "%s: others' ms before %s, during %s, its last 5 s %s, clearing %s; %s in %.1f s; %d died; told %s; alerts %s%n",
                name,
                bystanders.latency(start, caused),
                bystanders.latency(caused, clearing),
                bystanders.latency(clearing - 5 * SECOND, clearing),
                bystanders.latency(clearing, end),
                cleared ? "cleared" : "NOT CLEARED",
                (end - clearing) / 1e9,
                cluster.deaths(),
                told,
                alerts);
        return cleared && cluster.deaths() == 0;
    }

    /** Whether, within a minute, no depot has more of something than the bystanders account for. */
    private boolean awaitFew(ToLongFunction<DepotStatus> count) {
        for (long start = System.nanoTime(); System.nanoTime() - start < 60 * SECOND; ) {
            LockSupport.parkNanos(SECOND / 2);
            if (cluster.depotLeaders(client).stream().allMatch(leader -> count.applyAsLong(leader.depot()) < 10)) {
                return true;
            }
        }
        return false;
    }

    private void create(int agents, int hosts) {
        all(agents, i -> client.create("a" + i, "Greedy", "host-" + i % hosts, null));
    }

    /** Pauses each agent, and offers it that many messages. */
    private Map<String, Integer> fill(int agents, int messages, int bytes) {
        all(agents, i -> client.pause("a" + i));
        return tally(IntStream.range(0, agents)
                .mapToObj(i -> all(messages, _ -> sender.send("a" + i, new byte[bytes]).exceptionally(Receipt::of)))
                .toList()
                .stream()
                .flatMap(List::stream)
                .toList());
    }

    /** Gives the HTTP status. */
    private CompletableFuture<String> readOverHttp(String agent) {
        String[] address = cluster.map.seeds().getFirst().split(":");
        String url = "https://%s:%d/v1/agents/%s/state".formatted(address[0], Integer.parseInt(address[1]) + 1, agent);
        ProcessBuilder curl = new ProcessBuilder(
                ("curl -s --noproxy * -m 120 -o /dev/null -w %{http_code} --cacert ca.pem --cert cert.pem --key key.pem " + url)
                        .split(" "));
        try {
            return curl.directory(cluster.credentials.toFile())
                    .start()
                    .onExit()
                    .thenApply(done -> done.inputReader().lines().findFirst().orElse("nothing"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Makes all the calls, and then waits for them. */
    private static <T> List<T> all(int count, IntFunction<CompletableFuture<T>> call) {
        return IntStream.range(0, count).mapToObj(call).toList().stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private static Map<String, Integer> tally(List<Receipt> receipts) {
        return count(receipts.stream()
                .map(receipt -> (receipt.problem() == null ? receipt.status() : receipt.problem()).toString())
                .toList());
    }

    private static Map<String, Integer> count(List<String> words) {
        Map<String, Integer> counts = new TreeMap<>();
        words.forEach(word -> counts.merge(word, 1, Integer::sum));
        return counts;
    }
}
