package dev.hopmail.bench.check;

import dev.hopmail.bench.agent.BenchLetter;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * About how many late messages lost most of their time in one stage, at one machine's server. Delivery counts at the
 * receiver's.
 *
 * @param second from time zero, in which they fell due
 * @param machine its place in the list of machines
 */
public record Lateness(int second, int machine, Stage stage, long messages) {
    private static final Stage[] STAGES = Stage.values();
    private static final int MACHINES = 1 << 10;
    private static final int MOST_SECONDS = Integer.MAX_VALUE / MACHINES / STAGES.length;

    static void add(CheckResults tally, long due, long[] micros, Stamp sent, Stamp applied) {
        int longest = IntStream.range(0, micros.length)
                .boxed()
                .max(Comparator.comparingLong(stage -> micros[stage]))
                .orElseThrow();
        int machine = (longest <= Stage.SENDER_COMMITS.ordinal() ? sent : applied).machine();
        long second = due / 1_000_000;
        if (machine < MACHINES && second < MOST_SECONDS) {
            tally.add(
                    Figure.LATE_MESSAGES,
                    ((int) second * MACHINES + machine) * STAGES.length + longest,
                    BenchLetter.TIMED_ONE_IN);
        }
    }

    /** In order of time. */
    public static List<Lateness> all(CheckResults tally) {
        return tally.indexes(Figure.LATE_MESSAGES)
                .mapToObj(index -> new Lateness(
                        index / STAGES.length / MACHINES,
                        index / STAGES.length % MACHINES,
                        STAGES[index % STAGES.length],
                        tally.sum(Figure.LATE_MESSAGES, index)))
                .toList();
    }
}
