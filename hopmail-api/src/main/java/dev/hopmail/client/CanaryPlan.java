package dev.hopmail.client;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * How a canary deploy widens, and what withdraws it. After its last step the candidate becomes the active version.
 *
 * @param shares the percentage of the agents that run the candidate at each step
 * @param soakSeconds how long each step lasts at least
 * @param turns how many turns the candidate must commit in each step
 * @param maxPaused how many agents may be paused by failures, on either version
 * @param maxRejectedPercent how many messages to or from the candidate may be rejected, for each 100 of its turns
 */
public record CanaryPlan(List<Integer> shares, int soakSeconds, int turns, int maxPaused, int maxRejectedPercent) {
    public static final int DEFAULT_SOAK_SECONDS = 300;
    public static final int DEFAULT_TURNS = 100;

    /** Steps of five minutes and 100 turns, which allow no pause and no rejection. */
    public static CanaryPlan of(int... shares) {
        return new CanaryPlan(Arrays.stream(shares).boxed().toList(), DEFAULT_SOAK_SECONDS, DEFAULT_TURNS, 0, 0);
    }

    /** The least time for each share, rounded up to whole seconds. */
    public CanaryPlan soak(Duration time) {
        return new CanaryPlan(
                shares,
                Math.clamp(time.plusNanos(999_999_999).toSeconds(), 0, Integer.MAX_VALUE),
                turns,
                maxPaused,
                maxRejectedPercent);
    }

    public CanaryPlan turns(int least) {
        return new CanaryPlan(shares, soakSeconds, least, maxPaused, maxRejectedPercent);
    }

    public CanaryPlan tolerating(int paused, int rejectedPercent) {
        return new CanaryPlan(shares, soakSeconds, turns, paused, rejectedPercent);
    }

    /** This plan, unless it cannot be followed. */
    public CanaryPlan checked() {
        require(
                !shares.isEmpty()
                        && shares.equals(shares.stream()
                                .filter(share -> share >= 1 && share <= 100)
                                .sorted()
                                .distinct()
                                .toList()),
                "shares must be rising percentages from 1 to 100, such as 1,10,50");
        require(soakSeconds >= 1, "soak must be at least a second");
        require(turns >= 1, "steps must each need at least one turn");
        require(maxPaused >= 0, "limit of paused agents cannot be negative");
        require(
                maxRejectedPercent >= 0 && maxRejectedPercent <= 100,
                "limit of rejections must be a percentage from 0 to 100");
        return this;
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new IllegalArgumentException("a canary's " + rule);
        }
    }
}
