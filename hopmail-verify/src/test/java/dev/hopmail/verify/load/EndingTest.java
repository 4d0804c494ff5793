package dev.hopmail.verify.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Step.Act;
import dev.hopmail.verify.agent.Step.Cause;
import java.util.List;
import org.junit.jupiter.api.Test;

class EndingTest {
    private static final String JUMPED = "jumped";
    private static final long DURING_JUMP = 10;
    private static final long HORIZON = 1_000;
    private static final long FAR = HORIZON + 1;

    private static long excused(Step... history) {
        return Ending.timersDueAfter(
                HORIZON, List.of(history), (host, millis) -> host.equals(JUMPED) && millis == DURING_JUMP);
    }

    private static Step step(String host, Cause cause, String detail, Act... acts) {
        return new Step(0, 0, 0, 1, host, false, false, cause, "", detail, List.of(acts), null);
    }

    private static Step mail(Act... acts) {
        return step(JUMPED, Cause.MAIL, "@ops", acts);
    }

    private static Act set(String timer, long due) {
        return new Act(Verb.SET_TIMER, timer, "", due, DURING_JUMP);
    }

    @Test
    void onlyTimersDueAfterTheHorizonAreExcused() {
        assertThat(excused()).isZero();
        assertThat(excused(mail(set("a", FAR), set("b", HORIZON)), mail(set("c", FAR))))
                .isEqualTo(2);
    }

    @Test
    void aDueTimeThatNoJumpExplainsIsNoExcuse() {
        assertThat(excused(step("other", Cause.MAIL, "@ops", set("a", FAR)))).isZero();
        assertThat(excused(mail(new Act(Verb.SET_TIMER, "a", "", FAR, DURING_JUMP + 1))))
                .isZero();
    }

    @Test
    void theLatestSettingOfANameCounts() {
        assertThat(excused(mail(set("a", FAR)), mail(set("a", FAR)))).isOne();
        assertThat(excused(mail(set("a", HORIZON)), mail(set("a", FAR)))).isOne();
        assertThat(excused(mail(set("a", FAR)), mail(set("a", HORIZON)))).isZero();
        assertThat(excused(mail(set("a", FAR)), step("other", Cause.MAIL, "@ops", set("a", FAR))))
                .isZero();
    }

    @Test
    void aTimerEndsWhenItFiresOrIsCancelled() {
        assertThat(excused(mail(set("a", FAR)), mail(new Act(Verb.CANCEL_TIMER, "a", "", 0, 0))))
                .isZero();
        assertThat(excused(mail(set("a", FAR)), step(JUMPED, Cause.TIMER, "a"))).isZero();
        assertThat(excused(mail(set("a", FAR)), step(JUMPED, Cause.TIMER, "a", set("a", FAR))))
                .isOne();
    }

    @Test
    void aTimerOutlastsHopsAndWhateverElseBearsItsName() {
        Step arrival = step("other", Cause.ARRIVAL, "a", new Act(Verb.SEND, "a", "", 0, 0));
        assertThat(excused(mail(set("a", FAR)), arrival)).isOne();
    }
}
