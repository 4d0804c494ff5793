package dev.hopmail.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongFunction;

/** Runs the seeds of a simulation that {@code hopmail sim} does not. */
final class Hunt {
    private Hunt() {}

    /** Requires each seed to pass. The system property may give another range than the usual one. */
    static Tally run(String property, String usual, LongFunction<Report> simulation) {
        Tally tally = new Tally();
        int threads = Math.min(8, Runtime.getRuntime().availableProcessors());
        Seeds.parse(System.getProperty(property, usual)).run(threads, simulation, report -> {
            tally.add(report);
            return true;
        });

        assertThat(tally.failures())
                .map(report -> report.describe().replace(report.replayCommand(), "-D" + property + "=" + report.seed()))
                .isEmpty();
        return tally;
    }
}
