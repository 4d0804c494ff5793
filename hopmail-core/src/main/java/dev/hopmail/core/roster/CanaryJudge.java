package dev.hopmail.core.roster;

import dev.hopmail.client.CanaryPlan;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterFrame.CanaryHealth;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Judges one step of a canary by asking every depot, round after round. Harm from any depot withdraws it, but only rounds that all
 * have answered count toward the soak. It lives in the roster leader's memory, so the next leader soaks the step again.
 */
final class CanaryJudge {
    private static final long ASK_NANOS = 500_000_000;
    /** Answers that lie further apart make no picture of one moment. */
    private static final long ROUND_NANOS = 5_000_000_000L;
    /** One round could miss an agent that goes from a depot that answers late to one that has answered. */
    private static final int CLEAN_ROUNDS = 2;

    private static final long OVERDUE_NANOS = 60_000_000_000L;

    /** {@code rejections} is the total since the canary began, as far as it has been heard of. */
    record Verdict(Canary step, boolean healthy, String why, long rejections) {}

    private final GroupContext<RosterRecord> context;
    private final Canary step;
    private final CanaryPlan plan;
    private final long soakNanos;
    private final long beganNanos;
    private final long judgedRejections;
    /** By depot. */
    private final Map<Integer, Long> turns = new TreeMap<>();

    private final Map<Integer, Long> oldTurns = new TreeMap<>();
    /** By depot, the answer with the most harm. Its counts only rise, so that is its latest. */
    private final Map<Integer, CanaryHealth> worst = new TreeMap<>();
    /** Of this round, by depot. */
    private final Map<Integer, CanaryHealth> answers = new TreeMap<>();

    private long round;
    private long roundNanos;
    private long askedNanos;
    private long soakedNanos;
    private int cleanRounds;
    private String doubt = "";

    CanaryJudge(GroupContext<RosterRecord> context, Canary step, CanaryPlan plan, long judgedRejections) {
        this.context = context;
        this.step = step;
        this.plan = plan;
        this.judgedRejections = judgedRejections;
        this.soakNanos = TimeUnit.SECONDS.toNanos(plan.soakSeconds());
        this.beganNanos = context.env().nanos();
        this.roundNanos = beganNanos;
        this.askedNanos = beganNanos - ASK_NANOS;
        this.round = context.env().random().nextLong();
    }

    Canary step() {
        return step;
    }

    void heard(int depot, CanaryHealth answer) {
        if (answer.canary().equals(step) && answer.round() == round) {
            answers.put(depot, answer);
            turns.merge(depot, answer.turns(), Math::max);
            oldTurns.merge(depot, answer.oldTurns(), Math::max);
            worst.merge(
                    depot,
                    answer,
                    BinaryOperator.maxBy(Comparator.comparingLong(each -> each.rejected() + each.paused())));
        }
    }

    /** Null while the step goes on. */
    @Nullable
    Verdict tick() {
        long now = context.env().nanos();
        if (now - askedNanos < ASK_NANOS) {
            return null;
        }
        askedNanos = now;
        String harm = harm(now);
        if (!harm.isEmpty()) {
            return new Verdict(step, false, harm, rejections());
        }
        List<Integer> silent = silent();
        if (silent.isEmpty() || now - roundNanos > ROUND_NANOS) {
            endRound(silent, now);
            if (cleanRounds >= CLEAN_ROUNDS
                    && soakedNanos >= soakNanos
                    && turns() >= plan.turns()
                    && tolerated(turns())) {
                return new Verdict(step, true, turns() + " turns on " + step.share() + "%", rejections());
            }
        }
        silent().forEach(depot -> context.tellMembers(depot, new RosterFrame.AskHealth(step, round)));
        return null;
    }

    private List<Integer> silent() {
        return context.topology().depots().stream()
                .filter(depot -> !answers.containsKey(depot))
                .toList();
    }

    private void endRound(List<Integer> silent, long now) {
        String failing = example(answers.values(), CanaryHealth::failing);
        boolean whole = silent.isEmpty() && now - roundNanos <= ROUND_NANOS;
        soakedNanos += whole ? now - roundNanos : 0;
        cleanRounds = whole && failing.isEmpty() ? cleanRounds + 1 : 0;
        doubt = (silent.isEmpty() ? "" : "; depot " + silent.getFirst() + " does not answer")
                + (failing.isEmpty() ? "" : "; a turn of " + failing + " has yet to pass");
        answers.clear();
        round++;
        roundNanos = now;
    }

    /** Why it must be withdrawn, or empty. */
    private String harm(long now) {
        int paused = worst.values().stream().mapToInt(CanaryHealth::paused).sum();
        if (paused > plan.maxPaused()) {
            return (paused == 1 ? "an agent was paused. " : paused + " agents were paused. ")
                    + example(worst.values(), CanaryHealth::pause);
        }
        long rejected = rejectionsInStep();
        // The turns may be in other depots than the rejections, so a new judge gives each time to answer.
        boolean heardOut = plan.maxRejectedPercent() == 0
                || now - beganNanos > ROUND_NANOS
                || turns.keySet().containsAll(context.topology().depots());
        // The old code's rejections are counted too. Its turns excuse them here, but widen no step.
        if (heardOut && !tolerated(Math.max(turns() + sum(oldTurns), plan.turns()))) {
            return (rejected == 1 ? "a message was rejected. " : rejected + " messages were rejected. ")
                    + example(worst.values(), CanaryHealth::rejection);
        }
        return "";
    }

    private boolean tolerated(long amongTurns) {
        return 100 * rejectionsInStep() <= plan.maxRejectedPercent() * amongTurns;
    }

    private static String example(Collection<CanaryHealth> reports, Function<CanaryHealth, String> text) {
        return reports.stream()
                .map(text)
                .filter(each -> !each.isEmpty())
                .findFirst()
                .orElse("");
    }

    private long turns() {
        return sum(turns);
    }

    private static long sum(Map<Integer, Long> byDepot) {
        return byDepot.values().stream().mapToLong(Long::longValue).sum();
    }

    private long rejectionsInStep() {
        return rejections() - judgedRejections;
    }

    private long rejections() {
        return worst.values().stream().mapToLong(CanaryHealth::rejected).sum();
    }

    /** What the step has, of what it needs. */
    String progress() {
        return "soaked for " + TimeUnit.NANOSECONDS.toSeconds(Math.min(soakedNanos, soakNanos)) + " of "
                + plan.soakSeconds() + " s, with " + Math.min(turns(), plan.turns()) + " of " + plan.turns() + " turns"
                + (tolerated(turns()) ? "" : "; too many rejections for so few turns")
                + doubt;
    }

    boolean overdue() {
        return context.env().nanos() - beganNanos > soakNanos + OVERDUE_NANOS;
    }
}
