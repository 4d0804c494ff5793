package dev.hopmail.core.log;

import static dev.hopmail.core.log.TestGroup.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bad disk counts as one in commits as in elections, and through restarts, until its group has vouched for it. */
class EmptiedDisksTest {
    /** The leader sleeps through a commit, and wakes beside two members that have lost it. Any other is off. */
    private static TestGroup withWokenLeader(int size, boolean damaged) {
        TestGroup group = TestGroup.running(1, size);
        List<TestMember> others = group.members.values().stream().skip(1).toList();
        group.member(0).pause(5_000 * MILLI);
        group.isolate("s0");
        group.await("another leader", () -> others.contains(group.leader()));
        group.commit();
        others.forEach(TestMember::powerCut);
        group.heal();
        for (TestMember member : others.subList(0, 2)) {
            member.emptyDisk();
            if (damaged) {
                member.disk.damage();
            }
            member.start();
        }
        return group;
    }

    private static void assertNobodyIsVerifiedBy(TestGroup group) {
        assertThat(group.runUntil(20_000, () -> group.member(1).log.status().verified()))
                .isFalse();
        assertThat(group.member(0).log.status().waitingFor()).startsWith("too few of its disks are sound");
    }

    @ParameterizedTest
    @CsvSource({"3, false", "4, false", "3, true", "4, true"})
    void aLeaderThatWakesBesideTwoBadDisksCommitsNothing(int size, boolean damaged) {
        assertNobodyIsVerifiedBy(withWokenLeader(size, damaged));
    }

    @Test
    void anEmptiedDiskThatHasCopiedALogIsStillEmptyAfterARestart() {
        TestGroup group = withWokenLeader(3, false);
        group.await(
                "the copies",
                () -> group.member(1).log.syncedIndex() > 0
                        && group.member(2).log.syncedIndex() > 0);
        group.members.values().forEach(TestMember::powerCut);
        group.members.values().forEach(TestMember::start);

        assertThat(group.member(1).log.status().knownLoss()).contains("was empty");
        assertNobodyIsVerifiedBy(group);
    }

    @Test
    void aFounderThatVotedAndMissedTheFirstRollIsSound() {
        TestGroup group = new TestGroup(1, 4, LogTuning.DEFAULT);
        group.members.values().forEach(TestMember::start);
        group.await("an election", () -> group.member(0).log.elected());
        group.member(3).powerCut();
        group.commit();
        group.member(0).powerCut();
        group.run(100);
        group.member(3).start();
        assertThat(group.member(3).log.lastIndex()).isZero();

        group.commit();
        assertThat(group.leader().values).isEqualTo(group.history).hasSize(2);
    }

    @Test
    void aPowerCutAsNewcomersBecomeTheVotersNeedsNoOperator() {
        TestGroup group = TestGroup.running(1, 3);
        List<String> newcomers = List.of("s3", "s4", "s5");
        for (String name : newcomers) {
            group.add(name).disk.syncDelay(50 * MILLI, 50 * MILLI);
            group.members.get(name).start();
        }
        group.aimFor(newcomers);
        group.await("the change", () -> group.member(0).log.status().joint());
        group.run(5);
        group.members.values().forEach(TestMember::powerCut);
        group.members.values().forEach(TestMember::start);

        group.commit();
        group.awaitAgreement();
    }

    @Test
    void aTornEndIsSoundInAColdElectionButIsToldToWhoeverWouldTrustIt() {
        TestGroup group = TestGroup.running(1, 3);
        group.members.values().forEach(member -> member.disk.mark(DiskMark.TORN));
        group.commit();
        group.run(100);
        group.members.values().forEach(TestMember::powerCut);
        group.members.values().forEach(TestMember::start);
        assertThat(group.member(1).log.status().knownLoss()).contains("last write");

        group.commit();
        group.awaitAgreement();
        assertThat(group.member(1).log.status().knownLoss()).isEmpty();
    }

    @Test
    void foundersThatHoldTheFirstRollOutlastItsLeader() {
        TestGroup group = new TestGroup(1, 3, LogTuning.DEFAULT);
        group.members.values().forEach(TestMember::start);
        group.await(
                "the roll",
                () -> group.member(1).log.lastIndex() > 0 && group.member(2).log.lastIndex() > 0);
        group.member(0).powerCut();

        group.commit();
        assertThat(group.leader().values).hasSize(1);
    }
}
