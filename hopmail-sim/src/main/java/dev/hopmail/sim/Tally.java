package dev.hopmail.sim;

import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The sum of many seeds' reports. */
public final class Tally {
    /** How many seeds took a path, and how often in all. */
    public record Reach(long seeds, long times) {}

    private final SortedMap<String, Reach> paths = new TreeMap<>();
    private final List<Report> failures = new ArrayList<>();
    private long seeds;
    private long simulatedSeconds;

    public void add(Report report) {
        seeds++;
        simulatedSeconds += report.simulatedNanos() / World.SECOND;
        if (!report.passed()) {
            failures.add(report);
        }
        report.reached()
                .forEach((path, times) -> paths.merge(
                        path, new Reach(1, times), (a, b) -> new Reach(a.seeds + b.seeds, a.times + b.times)));
    }

    public long seeds() {
        return seeds;
    }

    public long simulatedSeconds() {
        return simulatedSeconds;
    }

    public List<Report> failures() {
        return Collections.unmodifiableList(failures);
    }

    public SortedMap<String, Reach> paths() {
        return Collections.unmodifiableSortedMap(paths);
    }
}
