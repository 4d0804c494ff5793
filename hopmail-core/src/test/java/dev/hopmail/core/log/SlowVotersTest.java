package dev.hopmail.core.log;

import static dev.hopmail.core.log.TestGroup.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A quorum that can talk elects a leader and keeps it, however slow its disks and lines are. */
class SlowVotersTest {
    private static void slow(TestMember member, long syncMillis, long roundTripMillis) {
        member.disk.syncDelay(syncMillis * MILLI, syncMillis * MILLI);
        member.distanceNanos = roundTripMillis * MILLI / 2;
    }

    private static void strike(TestGroup group, boolean powerCut) {
        if (powerCut) {
            group.members.values().forEach(TestMember::powerCut);
            group.members.values().forEach(TestMember::start);
        } else {
            group.member(0).kill();
        }
    }

    private static boolean electsAndKeeps(TestGroup group, long withinMillis) {
        long deadline = group.now + withinMillis * MILLI;
        while (group.now < deadline && group.runUntil((deadline - group.now) / MILLI, () -> group.leader() != null)) {
            TestMember leader = group.leader();
            long value = leader.propose();
            if (!group.runUntil(30_000, () -> !leader.leading)) {
                return group.history.contains(value);
            }
        }
        return false;
    }

    @ParameterizedTest
    @CsvSource({"3, 1200, 0, false", "4, 2500, 0, false", "3, 1500, 0, true", "3, 1, 1000, false", "3, 1, 1000, true"})
    void oneSlowVoterCostsAFewOfItsDelays(int size, long syncMillis, long roundTripMillis, boolean powerCut) {
        TestGroup group = TestGroup.running(1, size);
        TestMember slow = group.member(size - 1);
        slow(slow, syncMillis, roundTripMillis);
        group.run(3_000);
        strike(group, powerCut);
        slow.act(log -> log.linesMeasured(true, Set.of()));

        assertThat(electsAndKeeps(group, 6 * (syncMillis + roundTripMillis)))
                .as(group::describe)
                .isTrue();
    }

    @Test
    void anyMixOfSyncsAndRoundTripsOfSecondsElects() {
        assertThat(failing(400, SlowVotersTest::elects)).isEmpty();
    }

    private static boolean elects(long seed) {
        TestGroup group = TestGroup.running(seed, 3 + (int) (seed % 4));
        List<Long> delays = List.of(1L, 1L, 400L, 1_000L, 3_000L);
        for (TestMember member : group.members.values()) {
            slow(member, delays.get(group.random.nextInt(5)), delays.get(group.random.nextInt(5)));
        }
        strike(group, group.random.nextBoolean());
        return electsAndKeeps(group, 180_000);
    }

    private static List<Long> failing(long seeds, LongPredicate passes) {
        return LongStream.rangeClosed(1, seeds)
                .parallel()
                .filter(passes.negate())
                .boxed()
                .toList();
    }

    @Test
    void aLeavingLeaderDoesNotKeepOfferingItsLeadToAVoterThatIsTooFarToWin() {
        assertThat(failing(20, seed -> {
                    TestGroup group = TestGroup.running(seed, 3);
                    slow(group.member(1), 1, 1_000);
                    slow(group.add("s3"), 1, 3_000);
                    group.add("s4").start();
                    group.member(3).start();
                    group.aimFor(List.of("s1", "s3", "s4"));
                    return group.runUntil(
                            120_000, () -> group.member(4).log.status().voters().equals(group.aim));
                }))
                .isEmpty();
    }

    @Test
    void twoVotersThatAreBothLeavingDoNotSplitEveryVote() {
        assertThat(failing(200, seed -> {
                    TestGroup group = TestGroup.running(seed, 3);
                    slow(group.member(1), 1, 3_000);
                    group.member(0).kill();
                    group.aimFor(List.of("s0"));
                    return group.runUntil(40_000, () -> group.leader() != null);
                }))
                .isEmpty();
    }

    @Test
    void aDistantNewcomerNeedsOnlyOneSnapshotThoughItsLeaderWantsAnother() {
        assertThat(failing(20, seed -> snapshotsForADistantNewcomer(seed) == 1)).isEmpty();
    }

    private static int snapshotsForADistantNewcomer(long seed) {
        TestGroup group = new TestGroup(seed, 3, new LogTuning(100, 650, 600, 1_200, 0));
        group.members.values().forEach(TestMember::start);
        group.member(0).disk.snapshotEvery(1_000);
        for (int i = 0; i < 2_000; i++) {
            group.commit();
        }
        group.run(1_000);
        slow(group.add("s3"), 1, 3_000);
        group.member(3).start();
        group.aimFor(List.of("s0", "s1", "s2", "s3"));
        Set<Long> sent = new HashSet<>();
        for (int i = 0; i < 1_000; i++) {
            group.commit();
            group.run(250);
            if (group.lastSent.get(LogFrame.SnapshotPiece.class) instanceof LogFrame.SnapshotPiece piece
                    && piece.last()) {
                sent.add(piece.snapshot().index());
            }
        }
        return sent.size();
    }

    @Test
    void aLeaderWhoseEntriesStandUncommittedNamesTheDisksThatHang() {
        TestGroup group = TestGroup.running(1, 3);
        TestMember leader = group.leader();
        group.run(20_000);
        slow(group.member(0), 20_000, 0);
        slow(group.member(2), 20_000, 0);
        leader.propose();
        group.run(3_000);
        assertThat(leader.log.status().waitingFor()).isEmpty();
        group.run(9_000);
        assertThat(leader.log.status().waitingFor()).contains("s0, s2");
        group.run(9_000);
        assertThat(leader.log.status().waitingFor()).isEmpty();
    }

    @Test
    void aLeaderStepsDownOnlyForAnHeirThatCanWin() {
        TestGroup group = TestGroup.running(1, 3);
        TestMember leader = group.leader();
        group.member(2).powerCut();
        group.run(1_000);

        leader.propose();
        assertThat(leader.log.stepDownFor(List.of("s1"))).isFalse();

        group.run(100);
        assertThat(leader.log.stepDownFor(List.of("s1"))).isTrue();
        group.commit();
        assertThat(group.leader()).isEqualTo(group.member(1));
    }

    @Test
    void aNewcomerThatKeepsPaceSecondsBehindBecomesAVoterUnderLoad() {
        TestGroup loaded = TestGroup.running(1, 3);
        TestMember newcomer = loaded.add("s3");
        newcomer.disk.syncDelay(1_500 * TestGroup.MILLI, 1_500 * TestGroup.MILLI);
        newcomer.start();
        loaded.aimFor(List.of("s0", "s1", "s3"));
        for (int entry = 0; entry < 2_000; entry++) {
            loaded.leader().propose();
            loaded.run(20);
        }

        assertThat(loaded.leader().log.status().voters()).containsExactly("s0", "s1", "s3");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void electionsEndThoughEveryTakeoverSilencesItsLeaderForSeconds(int size) {
        assertThat(termAfterSilentTakeovers(size, 3_000)).isLessThan(10);
    }

    @Test
    void andThoughItDoesSoForSix() {
        assertThat(termAfterSilentTakeovers(5, 6_000)).isLessThan(10);
    }

    private static long termAfterSilentTakeovers(int size, long silenceMillis) {
        TestGroup busy = TestGroup.running(1, size);
        for (int election = 0; election < 12; election++) {
            TestMember leader = busy.leader();
            long term = leader.log.term();
            leader.pause(silenceMillis * TestGroup.MILLI);
            if (!busy.runUntil(
                    20_000, () -> busy.leader() != null && busy.leader().log.term() > term)) {
                break;
            }
        }
        return busy.leader().log.term();
    }
}
