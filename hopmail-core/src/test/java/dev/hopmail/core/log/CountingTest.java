package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.log.LogFrame.Ack;
import dev.hopmail.core.log.LogFrame.LaterTerm;
import dev.hopmail.core.log.LogFrame.PollAnswer;
import dev.hopmail.core.log.LogFrame.Vote;
import dev.hopmail.core.log.LogFrame.VoteRequest;
import org.junit.jupiter.api.Test;

/** What must not count toward a quorum. Random faults seldom make these matter, so the test speaks for s0's peers. */
class CountingTest {
    private static final long BOOT = 11;

    private TestGroup group;

    private void tell(String from, LogFrame frame) {
        group.member(0).act(log -> log.receive(from, frame));
        group.run(10);
    }

    private void ack(String from, boolean verified, long match) {
        tell(from, new Ack(group.member(0).log.term(), BOOT, verified, 0, -1, match, 0, DiskOrigin.OWN, null));
    }

    private long proposeAlone() {
        group = TestGroup.running(1, 3);
        group.isolate("s0");
        group.member(0).propose();
        return group.member(0).log.status().lastIndex();
    }

    @Test
    void anUnverifiedAckCountsOnlyWithEveryonesAndForARollThatNamesIt() {
        long index = proposeAlone();
        ack("s1", false, index);
        ack("s2", false, index);
        long roll = group.member(0).log.status().lastIndex();
        ack("s1", false, roll);
        assertThat(group.history).hasSize(1);

        ack("s2", false, roll);
        assertThat(group.history).hasSize(2);
    }

    @Test
    void anEarlierTermsEntryCommitsOnlyBeneathOneOfThisTerm() {
        long index = proposeAlone();
        tell("s1", new LaterTerm(2));
        group.run(1_000);
        tell("s1", new PollAnswer(2, BOOT, true, true, DiskOrigin.OWN, null));
        LogFrame.Challenge challenge = (LogFrame.Challenge) group.lastSent.get(LogFrame.Challenge.class);
        tell("s1", new LogFrame.Succeeds(2, BOOT, challenge.named()));
        tell("s1", new PollAnswer(2, BOOT, true, true, DiskOrigin.OWN, null));
        tell("s1", new Vote(3, request().candidateBoot(), BOOT, true, true, DiskOrigin.OWN, null));
        ack("s1", true, index);
        assertThat(group.history).hasSize(1);

        ack("s1", true, index + 1);
        assertThat(group.history).hasSize(2);
    }

    @Test
    void anUnverifiedVoteCountsOnlyIfBothBootsWereNamed() {
        group = new TestGroup(1, 3, LogTuning.DEFAULT);
        group.member(0).start();
        group.run(100);
        tell("s1", new PollAnswer(0, BOOT, false, true, DiskOrigin.OWN, null));
        tell("s2", new PollAnswer(0, BOOT, false, true, DiskOrigin.OWN, null));
        long candidate = request().candidateBoot();
        tell("s1", new Vote(1, candidate, BOOT, false, true, DiskOrigin.OWN, null));
        tell("s2", new Vote(1, candidate, BOOT, false, false, DiskOrigin.OWN, null));
        tell("s2", new Vote(1, candidate + 2, BOOT, false, true, DiskOrigin.OWN, null));
        assertThat(group.member(0).log.elected()).isFalse();

        tell("s2", new Vote(1, candidate, BOOT, false, true, DiskOrigin.OWN, null));
        assertThat(group.member(0).log.elected()).isTrue();
    }

    private VoteRequest request() {
        return (VoteRequest) group.lastSent.get(VoteRequest.class);
    }
}
