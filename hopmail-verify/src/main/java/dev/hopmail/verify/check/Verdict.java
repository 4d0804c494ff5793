package dev.hopmail.verify.check;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.hopmail.verify.evidence.Evidence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What a run's evidence says about one promise. */
public final class Verdict {
    private static final int EXAMPLES = 5;

    public enum Result {
        HOLDS,
        BROKEN,
        /** Nothing in the run bore on it, or on a part of it, which fails the run. */
        UNCHECKED
    }

    private final Promise promise;
    private final Map<String, Long> observed = new TreeMap<>();
    private final List<String> examples = new ArrayList<>();
    private long violations;

    private Verdict(Promise promise) {
        this.promise = promise;
    }

    /** One verdict for each promise, in their order. Those about overload or a restore are left out of a run without one. */
    public static List<Verdict> of(Evidence evidence) {
        Ledger ledger = new Ledger(evidence);
        List<Verdict> verdicts = Arrays.stream(Promise.values())
                .filter(promise -> promise.appliesTo(evidence))
                .map(Verdict::new)
                .toList();
        verdicts.forEach(verdict -> verdict.promise.check.accept(ledger, verdict));
        return verdicts;
    }

    /** Counts one observation of that kind. */
    void saw(Object kind) {
        saw(kind, 1);
    }

    void saw(Object kind, long times) {
        observed.merge(label(kind), times, Long::sum);
    }

    /** Leaves the promise unchecked unless there are observations of each of those kinds. */
    void needs(Object... kinds) {
        Arrays.stream(kinds).forEach(kind -> observed.putIfAbsent(label(kind), 0L));
    }

    private static String label(Object kind) {
        return kind.toString().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    void require(boolean holds, Supplier<String> otherwise) {
        if (!holds && ++violations <= EXAMPLES) {
            examples.add(otherwise.get());
        }
    }

    @JsonProperty
    public Promise promise() {
        return promise;
    }

    @JsonProperty
    public String title() {
        return promise.title;
    }

    @JsonProperty
    public Result result() {
        if (violations > 0) {
            return Result.BROKEN;
        }
        return observed.isEmpty() || observed.containsValue(0L) ? Result.UNCHECKED : Result.HOLDS;
    }

    @JsonProperty
    public long observations() {
        return observed.values().stream().mapToLong(Long::longValue).sum();
    }

    /** The observations, by kind. */
    @JsonProperty
    public Map<String, Long> observed() {
        return observed;
    }

    @JsonProperty
    public long violations() {
        return violations;
    }

    /** The first few violations. */
    @JsonProperty
    public List<String> examples() {
        return examples;
    }

    @Override
    public String toString() {
        return promise.title + ": " + result() + " " + observed + " " + examples;
    }
}
