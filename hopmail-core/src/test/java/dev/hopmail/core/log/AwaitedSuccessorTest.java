package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that is to leave offers its lead to the newcomer while the voters are changing. */
class AwaitedSuccessorTest {
    @ParameterizedTest
    @ValueSource(classes = {LogFrame.TakeOver.class, LogFrame.VoteRequest.class})
    void theChangeEndsThoughTheNewcomerNeverWins(Class<?> lost) {
        TestGroup group = TestGroup.running(1, 3);
        long term = group.leader().log.term();
        group.add("s3").start();
        group.awaitsFirst = true;
        group.dropped = frame -> lost.isInstance(frame)
                && (frame instanceof LogFrame.TakeOver
                        || (frame instanceof LogFrame.VoteRequest request
                                && request.candidateBoot()
                                        == group.member(3).log.status().boot()));

        group.aimFor(List.of("s3", "s1", "s2"));
        group.run(10_000);

        assertThat(group.member(1).log.status().voters()).containsExactlyInAnyOrder("s1", "s2", "s3");
        assertThat(group.leader()).isNotSameAs(group.member(0));
        assertThat(group.leader().log.term()).isLessThan(term + 8);
        group.commit();
        group.awaitAgreement();
    }
}
