package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cold quorums of all but one, and the joint consensus that they need. */
class EvenGroupTest {
    @ParameterizedTest
    @CsvSource({"3, false", "4, true", "5, false", "6, true"})
    void onlyAnEvenGroupGoesOnAfterAPowerCutFromWhichItsLeaderNeverReturns(int size, boolean goesOn) {
        TestGroup group = TestGroup.running(1, size);
        TestMember lost = group.leader();
        group.members.values().forEach(TestMember::powerCut);
        startAllBut(group, lost);

        assertThat(group.runUntil(5_000, () -> group.leader() != null)).isEqualTo(goesOn);
        if (goesOn) {
            group.commit();
            assertThat(group.leader().values).isEqualTo(group.history).hasSize(2);
        }
    }

    @Test
    void anOldImageAndALaggardLoseNothingThatTheThirdMemberHas() {
        TestGroup group = TestGroup.running(1, 4);
        MemoryStorage image = group.member(1).disk.copyToAnotherMachine();
        group.isolate("s2");
        group.commit();
        group.members.values().forEach(TestMember::powerCut);
        group.heal();
        group.member(1).disk = image;
        startAllBut(group, group.member(0));

        group.commit();
        assertThat(group.leader().values).isEqualTo(group.history).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void emptyDisksNeverStandInForASilentMember(int emptied) {
        TestGroup group = TestGroup.running(1, 4);
        group.members.values().forEach(TestMember::powerCut);
        for (int i = 0; i < emptied; i++) {
            group.member(i).emptyDisk();
        }
        startAllBut(group, group.member(3));

        assertThat(group.runUntil(20_000, () -> group.leader() != null)).isFalse();
    }

    /** If two could commit it, the wiping of one would let the other three elect a leader without it. */
    @Test
    void aChangeOfVotersCommitsNothingWithoutTheFormerMajority() {
        TestGroup group = TestGroup.running(1, 4);
        TestMember leader = group.member(0);
        group.isolate("s2");
        group.isolate("s3");
        group.aimFor(List.of("s0", "s1", "s2"));
        group.await("the change", () -> leader.log.status().joint());
        long value = leader.propose();
        group.run(1_000);
        assertThat(group.history).doesNotContain(value);

        group.run(10_000);
        assertThat(group.members.values()).noneMatch(member -> member.log.elected());
        group.heal();
        group.commit();
        group.awaitAgreement();
    }

    /** The former voters may have gone on without the change, and verified another boot of this server. */
    @Test
    void evidenceOfAnUnfinishedChangeNeedsTheFormerVotersAsWitnesses() {
        TestGroup group = TestGroup.running(1, 3);
        List<String> newcomers = List.of("s3", "s4", "s5");
        newcomers.forEach(name -> group.add(name).start());
        group.aimFor(newcomers);
        group.await("the change", () -> group.member(0).log.status().joint());
        group.isolate("s1");
        group.isolate("s2");
        group.run(100);
        group.isolate("s0");
        group.member(3).kill();
        group.member(3).start();

        assertThat(group.runUntil(5_000, () -> group.member(3).log.status().verified()))
                .isFalse();
        group.heal();
        group.awaitAgreement();
    }

    @Test
    void threeVotersBecomeSixWithNoSizeBetween() {
        TestGroup group = TestGroup.running(1, 3);
        List.of("s3", "s4", "s5").forEach(group::add);
        group.aimFor(List.copyOf(group.members.keySet()));
        Set<Integer> sizes = new HashSet<>();
        for (int newcomer = 3; newcomer < 6; newcomer++) {
            group.member(newcomer).start();
            group.runUntil(3_000, () -> {
                sizes.add(group.leader().log.status().voters().size());
                return false;
            });
        }
        assertThat(sizes).containsExactlyInAnyOrder(3, 6);
    }

    /** Release 0.4.0 committed the removal of a fourth voter with two of the other three, so one old disk leaves one witness. */
    @ParameterizedTest
    @ValueSource(ints = {4, 6})
    void aMoveThatRelease040LeftHalfDoneWaitsForEveryVoter(int size) {
        TestGroup group = leftByRelease040(size);
        List<String> staying = group.founders.subList(0, size - 1);
        TestMember witness = group.member(1);
        group.history.add(group.nextValue());
        witness.disk.install(
                new Snapshot(3, 1, rollOf040(staying)),
                List.of(ByteBuffer.allocate(8).putLong(group.history.getFirst()).array()));
        group.aimFor(staying);
        startAllBut(group, witness);

        assertThat(group.runUntil(20_000, () -> group.leader() != null)).isFalse();
        witness.start();
        group.commit();
        group.awaitAgreement();
        assertThat(group.history).hasSize(2);
    }

    /** Until then those that lack it can still go on as the three that they were. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itDoesSoUntilANewLeadersRollHasCommitted(boolean committed) {
        TestGroup group = leftByRelease040(4);
        group.members.values().forEach(TestMember::start);
        group.await("an election", () -> group.member(0).log.elected());
        if (!committed) {
            group.isolate("s0");
        }
        group.run(500);
        group.members.values().forEach(TestMember::powerCut);
        group.heal();
        startAllBut(group, group.member(1));

        assertThat(group.runUntil(20_000, () -> group.leader() != null)).isEqualTo(committed);
    }

    private static TestGroup leftByRelease040(int size) {
        TestGroup group = new TestGroup(1, size, LogTuning.DEFAULT);
        Snapshot moving = new Snapshot(1, 1, rollOf040(group.founders));
        group.members.values().forEach(member -> member.disk.install(moving, List.of()));
        return group;
    }

    private static MembershipEntry rollOf040(List<String> voters) {
        return new MembershipEntry(voters, List.of(), Map.of("s0", 1L));
    }

    private static void startAllBut(TestGroup group, TestMember lost) {
        group.members.values().stream().filter(member -> !member.equals(lost)).forEach(TestMember::start);
    }
}
