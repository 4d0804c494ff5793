package dev.hopmail.bench.swarm;

import dev.hopmail.bench.workload.Real;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.runtime.fault.Impairment;
import java.util.List;

/** What the bench tells a swarm to do to some of its hosts. */
public record SwarmOrder(List<String> hosts, Deed deed) {
    /** What is done to each of them. */
    public sealed interface Deed {}

    @Tag(1)
    public record Kill() implements Deed {}

    @Tag(2)
    public record Pause() implements Deed {}

    /** Resumes or restarts it. */
    @Tag(3)
    public record Revive() implements Deed {}

    @Tag(4)
    public record Impair(long id, Impairment impairment) implements Deed {}

    @Tag(5)
    public record Heal(long id) implements Deed {}

    @Tag(6)
    public record SetClock(long skewMicros, Real drift) implements Deed {}

    @Tag(7)
    public record Starve(int occurrence, Real frozen) implements Deed {}

    /** Ends that occurrence's starving, whichever hosts it hit. */
    @Tag(8)
    public record Feed(int occurrence) implements Deed {}
}
