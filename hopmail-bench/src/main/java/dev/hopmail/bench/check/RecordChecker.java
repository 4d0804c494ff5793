package dev.hopmail.bench.check;

import dev.hopmail.bench.agent.LoadSchedule;
import dev.hopmail.bench.workload.Workload;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks some buckets of a record, on all cores. */
public final class RecordChecker {
    private static final long MESSAGES_PER_BUCKET = 100_000;
    private static final int MOST_BUCKETS = 2_048;

    private RecordChecker() {}

    /** How many buckets a workload's record is split into. */
    public static int buckets(Workload workload, int checkers) {
        return checkers
                * (int) Math.ceil(Math.clamp(workload.messagesDue() / MESSAGES_PER_BUCKET, 8, MOST_BUCKETS) / checkers);
    }

    /** Checks the buckets that {@code mine} accepts. {@code states} gives null for an agent that could not be read. */
    public static CheckResults check(
            LoadSchedule script,
            Inquiry inquiry,
            Spool spool,
            int buckets,
            IntPredicate mine,
            IntFunction<@Nullable FinalState> states) {
        Queue<Integer> work = new ConcurrentLinkedQueue<>(
                IntStream.range(0, buckets).filter(mine).boxed().toList());
        int agents = script.workload().agents();
        CheckResults total = new CheckResults();
        IntStream.range(0, Math.min(work.size(), Runtime.getRuntime().availableProcessors()))
                .parallel()
                .mapToObj(_ -> {
                    CheckResults tally = new CheckResults();
                    for (Integer bucket = work.poll(); bucket != null; bucket = work.poll()) {
                        Dossier[] dossiers =
                                Dossier.index(spool.read(bucket), buckets, Math.ceilDiv(agents - bucket, buckets));
                        for (int i = 0; i < dossiers.length; i++) {
                            int agent = bucket + i * buckets;
                            new AgentAudit(script, inquiry, tally, agent, dossiers[i], states.apply(agent)).run();
                        }
                    }
                    return tally.pack();
                })
                .toList()
                .forEach(total::merge);
        return total;
    }
}
