package dev.hopmail.cli.project;

import dev.hopmail.client.CanaryPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of {@code hopmail deploy} that make it a canary. */
final class CanaryOptions {
    @Option(
            names = "--canary",
            required = true,
            split = ",",
            paramLabel = "PERCENT",
            description = "Try the jar on these shares of the agents in turn, and withdraw it on harm.")
    private List<Integer> shares = new ArrayList<>();

    @Option(names = "--soak", paramLabel = "TIME", description = "The least time for each share (default: 5m).")
    private Duration soak = Duration.ofSeconds(CanaryPlan.DEFAULT_SOAK_SECONDS);

    @Option(names = "--turns", paramLabel = "N", description = "The turns that each share must commit (default: 100).")
    private int turns = CanaryPlan.DEFAULT_TURNS;

    @Option(
            names = "--max-paused",
            paramLabel = "N",
            description = "Go on although failures pause so many agents (default: 0).")
    private int maxPaused;

    @Option(
            names = "--max-rejected",
            paramLabel = "PERCENT",
            description = "Go on although so many messages in 100 are rejected (default: 0).")
    private int maxRejected;

    @Option(
            names = "--unchecked",
            split = ",",
            paramLabel = "CLASS",
            description = "Let classes whose names start so differ between the versions.")
    List<String> unchecked = new ArrayList<>();

    @Option(names = "--no-wait", description = "Return once the canary has begun.")
    boolean noWait;

    CanaryPlan plan() {
        return new CanaryPlan(List.copyOf(shares), 0, turns, maxPaused, maxRejected)
                .soak(soak)
                .checked();
    }
}
