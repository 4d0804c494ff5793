import dev.hopmail.client.Client;
import dev.hopmail.client.Sender;
import greedy.Greedy;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Agents on every host that are asked 500 times a second. An answer is timed from when its question fell due. */
final class Bystanders {
    private static final int AGENTS = 4 * SmallCluster.HOSTS;
    private static final long GAP_NANOS = 2_000_000;

    private static final class Question {
        final long due;
        volatile double millis = Double.POSITIVE_INFINITY;

        Question(long due) {
            this.due = due;
        }
    }

    private final Queue<Question> questions = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean hasFailed = new AtomicBoolean();

    Bystanders(Client client) {
        IntStream.range(0, AGENTS)
                .forEach(i -> client.create("bystander-" + i, "Greedy", "host-" + i % SmallCluster.HOSTS, null)
                        .join());
        Sender sender = client.sender("admin/bystanders");
        Thread.ofPlatform().daemon().start(() -> {
            for (long due = System.nanoTime(), i = 0; ; due += GAP_NANOS, i++) {
                LockSupport.parkNanos(due - System.nanoTime());
                Question question = new Question(due);
                questions.add(question);
                sender.ask("bystander-" + i % AGENTS, new Greedy.Ping())
                        .thenRun(() -> question.millis = (System.nanoTime() - question.due) / 1e6)
                        .exceptionally(this::failed);
            }
        });
    }

    private Void failed(Throwable failure) {
        if (!hasFailed.getAndSet(true)) {
            System.out.println("a bystander was not answered: " + failure.getMessage());
        }
        return null;
    }

    /** The p50, the p99 and the worst, in ms. A question without an answer is infinitely late. */
    String latency(long from, long to) {
        double[] sorted = questions.stream()
                .filter(question -> question.due >= from && question.due < to)
                .mapToDouble(question -> question.millis)
                .sorted()
                .toArray();
        int count = sorted.length;
        return "%.1f/%.1f/%.0f".formatted(sorted[count / 2], sorted[count * 99 / 100], sorted[count - 1]);
    }
}
