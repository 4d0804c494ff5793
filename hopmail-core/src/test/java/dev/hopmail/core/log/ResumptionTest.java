package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a restart of the process alone costs a group nothing, and when it must still wait. */
class ResumptionTest {
    private TestGroup group = TestGroup.running(1, 3);

    @ParameterizedTest
    @CsvSource({"3, 1, 0", "3, 1, 1", "3, 1, 0 1", "5, 2, 0", "5, 2, 1", "5, 1, 0 1 2 3"})
    void aGroupWithMembersDownGoesOnAfterOthersRestartAgainAndAgain(int size, int down, String restarting) {
        group = TestGroup.running(1, size);
        for (int i = 1; i <= down; i++) {
            group.member(size - i).kill();
        }
        List<TestMember> restarted = List.of(restarting.split(" ")).stream()
                .map(number -> group.member(Integer.parseInt(number)))
                .toList();
        for (int i = 0; i < 5; i++) {
            restarted.forEach(TestMember::kill);
            group.run(i * 700L);
            restarted.forEach(TestMember::start);
            assertThat(group.commit()).isLessThan(1_000);
        }
        assertThat(group.history).hasSize(6);
    }

    private MemoryStorage moveToAnotherMachine(TestMember moved) {
        moved.kill();
        MemoryStorage leftBehind = moved.disk;
        moved.disk = leftBehind.copyToAnotherMachine();
        moved.start();
        group.awaitAgreement();
        return leftBehind;
    }

    private void restartsUnverified(TestMember member, MemoryStorage disk) {
        member.kill();
        member.disk = disk;
        member.start();
        group.heal();
        assertThat(group.runUntil(10_000, () -> member.log.status().verified())).isFalse();
    }

    @Test
    void aDiskThatLacksOneAcknowledgedEntryDoesNotResume() {
        group.member(2).kill();
        MemoryStorage old = group.member(1).disk.copy();
        group.commit();
        restartsUnverified(group.member(1), old);
    }

    @Test
    void aDiskThatLacksOnlyAVoteDoesNotResume() {
        group.member(2).kill();
        group.isolate("s1");
        TestMember voter = group.member(1);
        MemoryStorage old = voter.disk.copy();
        long last = voter.log.status().lastIndex();
        voter.act(log -> log.receive("s2", new LogFrame.VoteRequest(2, 11, 0, last, 1)));
        group.run(10);
        assertThat(((LogFrame.Vote) group.lastSent.get(LogFrame.Vote.class)).term())
                .isEqualTo(2);
        restartsUnverified(voter, old);
    }

    @Test
    void aServerThatHasRunOnAnotherMachineDoesNotResumeOnItsOldOne() {
        TestMember moved = group.member(1);
        MemoryStorage leftBehind = moveToAnotherMachine(moved);
        group.isolate("s2");
        group.commit();
        group.member(0).kill();
        restartsUnverified(moved, leftBehind);

        group.member(0).start();
        group.commit();
        group.awaitAgreement();
    }

    @Test
    void aWitnessWhoseSnapshotHidesTheOtherBootSaysNothing() {
        TestMember moved = group.member(1);
        MemoryStorage leftBehind = moveToAnotherMachine(moved);
        group.member(2).disk.snapshotEvery(1);
        for (int i = 0; i < 3; i++) {
            group.commit();
            group.run(300);
        }
        group.member(0).kill();
        restartsUnverified(moved, leftBehind);
    }

    @Test
    void anOldDiskThatHasCaughtUpStaysSoundWhenItsBootIsSuperseded() {
        TestGroup mended = TestGroup.running(1, 3);
        TestMember member = mended.member(1);
        MemoryStorage old = member.disk.copy();
        mended.commit();
        mended.run(300);
        member.kill();
        member.disk = old;
        member.start();
        assertThat(member.log.status().knownLoss()).contains("older");
        mended.awaitAgreement();

        LogStatus before = member.log.status();
        member.act(log -> log.receive("s2", new LogFrame.Challenge(before.term(), before.boot(), 1)));
        assertThat(member.log.status().verified()).isFalse();
        assertThat(member.log.status().knownLoss()).isEmpty();
    }

    @Test
    void aMemberThatHasSinceLeftTheGroupIsNoWitness() {
        TestMember moved = group.member(1);
        moved.kill();
        MemoryStorage leftBehind = moved.disk;
        group.add("s3").start();
        group.aimFor(List.of("s0", "s1", "s3"));
        group.await("the promotion", () -> group.member(2).log.status().voters().size() == 4);
        group.run(10);
        group.isolate("s2");
        moveToAnotherMachine(moved);
        group.member(0).kill();
        group.member(3).kill();
        restartsUnverified(moved, leftBehind);
    }

    @Test
    void aProcessThatIsRestartedAgainBeforeItHasCaughtUpResumesAgain() {
        TestGroup three = TestGroup.running(1, 3);
        TestMember laggard = three.member(2);
        laggard.kill();
        three.member(1).kill();
        three.member(1).start();
        three.run(2_000);
        three.commit();
        three.member(1).kill();
        three.run(3_000);

        for (int start = 0; start < 3; start++) {
            laggard.start();
            three.await("its resumption", () -> laggard.log.status().verified());
            laggard.act(log ->
                    log.receive("s0", new LogFrame.Heartbeat(three.member(0).log.term(), 0)));
            three.await(
                    "its evidence",
                    () -> laggard.disk.evidence().boot() == laggard.log.status().boot());
            laggard.kill();
        }
        laggard.start();
        three.commit();
    }

    /** It hears the leader's entries, but no answer to its request. */
    private TestMember namedBeforeItResumes() {
        group.member(2).kill();
        TestMember restarted = group.member(1);
        restarted.kill();
        group.dropped = LogFrame.ResumeAnswer.class::isInstance;
        restarted.start();
        long boot = restarted.log.status().boot();
        group.await("a roll", () -> restarted.disk.durable().roll().names("s1", boot));
        return restarted;
    }

    @Test
    void aProcessThatIsKilledAgainAfterARollHasNamedItResumesNextTime() {
        TestMember restarted = namedBeforeItResumes();
        restarted.kill();
        group.dropped = _ -> false;
        restarted.start();

        assertThat(group.commit()).isLessThan(1_000);
    }

    @Test
    void aDiskThatLacksWhatItAcknowledgedBeforeResumingDoesNotResume() {
        TestMember restarted = namedBeforeItResumes();
        MemoryStorage old = restarted.disk.copy();
        group.member(0).propose();
        group.run(50);
        group.dropped = _ -> false;

        restartsUnverified(restarted, old);
    }

    @Test
    void restartsOnItsOldMachineDoNotHideThatAServerHasRunOnAnother() {
        TestMember moved = group.member(1);
        MemoryStorage leftBehind = moveToAnotherMachine(moved);
        group.member(2).kill();

        restartsUnverified(moved, leftBehind);
        restartsUnverified(moved, leftBehind);
    }
}
