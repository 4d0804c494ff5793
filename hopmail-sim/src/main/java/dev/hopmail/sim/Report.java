package dev.hopmail.sim;

import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.world.World;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Locale;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How one seed went.
 *
 * @param fingerprint a hash of every frame delivered, with its time
 * @param reached how often each rare path was taken
 */
public record Report(
        long seed,
        @Nullable Throwable failure,
        long simulatedNanos,
        long fingerprint,
        SortedMap<String, Long> reached,
        String options) {

    public Report(
            long seed,
            @Nullable Throwable failure,
            long simulatedNanos,
            long fingerprint,
            SortedMap<String, Long> reached) {
        this(seed, failure, simulatedNanos, fingerprint, reached, "");
    }

    /** The same, for a kind of seed that this option chooses. */
    public Report replayedWith(String option) {
        return new Report(seed, failure, simulatedNanos, fingerprint, reached, " " + option);
    }

    /** Plays a seed in its world. */
    public static Report of(long seed, World world, Runnable play) {
        Throwable failure = null;
        try {
            play.run();
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            failure = e;
        }
        return new Report(seed, failure, world.now(), world.fingerprint(), world.reached());
    }

    public boolean passed() {
        return failure == null;
    }

    public String replayCommand() {
        return "./hopmail sim --seeds " + seed + options + " --trace";
    }

    /** The verdict, and for a failure its cause and how to see it again. */
    public String describe() {
        if (failure == null) {
            return String.format(Locale.ROOT, "seed %d passed (fingerprint %016x)", seed, fingerprint);
        }
        StringWriter cause = new StringWriter();
        if (failure instanceof Violation) {
            cause.write(failure.getMessage());
        } else {
            failure.printStackTrace(new PrintWriter(cause));
        }
        return String.format(
                Locale.ROOT,
                "seed %d FAILED at %.6f s: %s%n  replay: %s",
                seed,
                simulatedNanos / 1e9,
                cause.toString().strip(),
                replayCommand());
    }
}
