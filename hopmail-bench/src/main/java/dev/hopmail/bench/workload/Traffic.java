package dev.hopmail.bench.workload;

import dev.hopmail.core.codec.Tag;

/**
 * A {@code [[traffic]]} table.
 *
 * @param from a group's index, or {@link #EXTERNAL}
 * @param clients how many external clients send it
 */
public record Traffic(
        String name,
        int from,
        int clients,
        int to,
        Pick pick,
        Real rate,
        Mix payload,
        Real reply,
        Real relay,
        Timing timing) {
    public static final int EXTERNAL = -1;

    /** How a receiver is chosen. */
    public sealed interface Pick {}

    @Tag(1)
    public record Uniform() implements Pick {}

    @Tag(2)
    public record Zipf(Real exponent) implements Pick {}

    @Tag(3)
    public record Crew(int size) implements Pick {}

    /** Timer-driven messages a second. */
    public double timerRate() {
        return rate.value() * (1 - reply.value() - relay.value());
    }

    Traffic scaled(double factor) {
        return new Traffic(
                name, from, clients, to, pick, Real.of(rate.value() * factor), payload, reply, relay, timing);
    }
}
