package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What holds cost when thousands of outcomes are unknown. */
class ManyUnknownOutcomesTest extends HeldGrid {
    private static final int METERS = 2_500;

    private final List<HoldAnswer.Standing> answers = new ArrayList<>();

    private void loseOutcomes(IntFunction<Effect> command) {
        grid.failure = new IllegalStateException("no answer");
        order(turn -> IntStream.range(0, METERS).mapToObj(command).forEach(turn::effect));
        grid.runSeconds(20);
        assertThat(grid.outcomes.size()).isEqualTo(METERS);
        var _ = drop(frame -> {
            if (frame instanceof CallFrame.Return returned && returned.answer() instanceof HoldAnswer.Standing each) {
                answers.add(each);
            }
            return false;
        });
    }

    @Test
    void aStopNamesTheAttemptUnderWayAndCountsWhatItLeavesToTheList() {
        loseOutcomes(i -> Effect.at("host-1", Substations.UNIT, "meter-" + i, "off"));
        grid.nextAttempt = _ -> new CompletableFuture<>();
        order(turn -> turn.effect(close("host-1").withoutDeadline()));

        HoldStatus stop = hold(HoldScope.EVERYTHING);

        assertThat(stop.inForce()).isTrue();
        assertThat(mostInOneAnswer()).isLessThanOrEqualTo(1_000);
        assertThat(stop.attempts().getFirst().device()).isEqualTo("tie");
        assertThat(stop.attempts().size() + stop.attemptsOmitted()).isEqualTo(METERS + 1);
        assertThat(holds().getFirst().attempts().size()).isEqualTo(METERS + 1);
    }

    @Test
    void aSharedConnectorsOutcomesAreNotListedByEveryDepot() {
        grid.shared = true;
        loseOutcomes(i -> Effect.shared(Substations.UNIT, "meter-" + i, "off"));
        hold(HoldScope.EVERYTHING);
        hold(HoldScope.ofDevice("meter-999"));
        answers.clear();

        assertThat(holds()).map(status -> status.attempts().size()).containsExactlyInAnyOrder(METERS, 1);

        assertThat(answers.stream().map(HoldAnswer.Standing::elsewhere).filter(some -> !some.isEmpty()))
                .isNotEmpty()
                .allMatch(some -> some.size() <= 1_001
                        && some.stream().anyMatch(each -> each.device().equals("meter-999")));
    }

    @Test
    void aHostGetsThousandsOfCommandsInWavesAndAnotherConnectorsAtOnce() {
        grid.answerNanos = 5 * World.SECOND;
        order(turn -> {
            IntStream.range(0, 9_000)
                    .forEach(i -> turn.effect(Effect.at("host-1", Substations.GATEWAY, "meter-" + i, "off")
                            .withoutDeadline()));
            turn.effect(Effect.at("host-1", Substations.UNIT, "tie", "close"));
        });

        assertThat(grid.attempts.size()).isEqualTo(4_096 + 1);
        grid.runSeconds(20);
        assertThat(grid.operated.size()).isEqualTo(9_000 + 1);
        assertThat(grid.statuses().stream().distinct()).containsExactly(Outcome.Status.CONFIRMED);
    }

    @Test
    void metersThatCountDownWhileCommandsCountUpDoNotShareAHash() {
        assertThat(hashes(i -> new HoldStatus.OpenAttempt("a", "a#" + i, "", "unit", meter(i), "why")))
                .isGreaterThan(8_000);
        assertThat(hashes(i -> new UnknownOutcome("a#" + i, "a", 1, "", "unit", meter(i) + "xx", List.of(), 0)))
                .isGreaterThan(8_000);
    }

    private static String meter(int command) {
        return "meter-" + (10_999 - command) + "-xx";
    }

    private static long hashes(IntFunction<Object> key) {
        return IntStream.range(1_000, 10_000)
                .map(i -> key.apply(i).hashCode())
                .distinct()
                .count();
    }

    private int mostInOneAnswer() {
        return answers.stream().mapToInt(each -> each.attempts().size()).max().orElseThrow();
    }
}
