package dev.hopmail.core.log;

import static dev.hopmail.core.log.TestGroup.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One behaviour at a time. Every duration is on the simulated clock. */
class RaftTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void thePreferredMemberWinsAColdStartInAnyOrder(int size) {
        for (int seed = 0; seed < 50; seed++) {
            TestGroup group = new TestGroup(seed, size, LogTuning.DEFAULT);
            group.members.values().forEach(member -> group.after(group.random.nextLong(3_000 * MILLI), member::start));
            group.commit();
            assertThat(group.leader()).isSameAs(group.member(0));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aKilledLeaderIsReplacedWithoutWaitingForSilence(int size) {
        for (int seed = 0; seed < 100; seed++) {
            TestGroup group = TestGroup.running(seed, size);
            group.leader().propose();
            group.leader().kill();
            assertThat(group.commit()).isLessThan(LogTuning.DEFAULT.heartbeatMillis());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aSilentLeaderIsReplacedInOneElection(int size) {
        for (int seed = 0; seed < 100; seed++) {
            TestGroup group = TestGroup.running(seed, size);
            group.leader().powerCut();
            assertThat(group.commit()).isBetween(500L, 1_000L);
            assertThat(group.leader().log.term()).isEqualTo(2);
        }
    }

    @Test
    void falseAlarmsSlowSyncsAndStallsDeposeNobody() {
        TestGroup group = TestGroup.running(1, 3);
        group.members.values().forEach(member -> member.disk.syncDelay(200 * MILLI, 200 * MILLI));
        for (int i = 0; i < 20; i++) {
            group.commit();
            group.member(1).act(log -> log.linkClosed("s0"));
            group.commit();
            group.isolate("s0");
            group.run(420);
            group.heal();
            group.run(200);
        }
        assertThat(group.leaderOfTerm).hasSize(1);
    }

    @Test
    void twoFollowersCommitWithoutTheLeadersDisk() {
        TestGroup group = TestGroup.running(1, 3);
        group.member(0).disk.syncDelay(10_000 * MILLI, 10_000 * MILLI);
        assertThat(group.commit()).isLessThan(10);
    }

    @Test
    void leadershipDoesNotReturnToASlowDisk() {
        TestGroup group = TestGroup.running(1, 3);
        group.member(0).act(log -> log.transferTo("s1"));
        group.await("another leader", () -> group.member(1).leading);
        group.member(0).disk.syncDelay(700 * MILLI, 700 * MILLI);
        for (int i = 0; i < 100; i++) {
            group.commit();
            group.run(10);
        }
        for (int i = 0; i < 3_000; i++) {
            group.commit();
            group.leader().act(log -> log.transferTo("s0"));
            group.run(10);
        }
        assertThat(group.leaderOfTerm).hasSize(2);
    }

    @Test
    void aCommitCostsOneAppendAndOneAckForEachFollower() {
        TestGroup group = TestGroup.running(1, 3);
        group.framesSent.clear();
        for (int i = 0; i < 1_000; i++) {
            group.commit();
            group.run(2);
        }
        assertThat(group.framesSent).containsOnlyKeys(LogFrame.Append.class, LogFrame.Ack.class);
        assertThat(group.framesSent.values()).allMatch(count -> count <= 2_005);
    }

    @ParameterizedTest
    @CsvSource({"'', 1000", "s2, 32", "s1 s2, 1000"})
    void aCongestedFollowerIsSentLittleAheadOnlyWhileAQuorumDoesWithoutIt(String congested, int entriesAhead) {
        TestGroup group = TestGroup.running(1, 3);
        long before = group.member(2).log.status().lastIndex();
        group.member(0).act(log -> log.linesMeasured(false, Set.of(congested.split(" "))));
        group.cut("s2", "s0");
        IntStream.range(0, 1_000).forEach(_ -> group.member(0).propose());
        group.run(50);
        assertThat(group.history).hasSize(1_001);
        assertThat(group.member(2).log.status().lastIndex() - before).isCloseTo(entriesAhead, withinPercentage(25));
    }

    @Test
    void aTransferLosesNothingThatWasProposed() {
        TestGroup group = TestGroup.running(1, 3);
        long value = group.member(0).propose();
        group.member(0).act(log -> log.transferTo("s2"));
        group.await("the successor", () -> group.member(2).leading);
        assertThat(group.member(2).values).contains(value);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void afterAMajorityRestartsASurvivorLeadsWithoutWaitingForTheirReplay(int size) {
        for (int seed = 0; seed < 20; seed++) {
            TestGroup group = new TestGroup(seed, size, new LogTuning(100, 650, 64, 4 << 20, 16 << 20));
            group.members.values().forEach(TestMember::start);
            IntStream.range(0, 1_000).forEach(_ -> group.commit());
            List<TestMember> restarted =
                    IntStream.rangeClosed(0, size / 2).mapToObj(group::member).toList();
            restarted.forEach(TestMember::kill);
            group.run(3_000);
            restarted.forEach(TestMember::start);
            group.commit();

            assertThat(restarted).allMatch(member -> !member.leading && member.values.size() < 1_000);
            group.awaitAgreement();
        }
    }

    /** As two other members on the same server would, if they never rested. */
    private static void spendBudget(TestGroup group, ReplayBudget budget) {
        group.after(TestGroup.MILLI, () -> {
            budget.charge(group.now - TestGroup.MILLI, group.now);
            budget.charge(group.now - TestGroup.MILLI, group.now);
            spendBudget(group, budget);
        });
    }

    /** Restarts a follower that has 2,000 entries to replay, a few at a time. */
    private static TestGroup replayingAt(int member, boolean budgetSpent) {
        TestGroup group = new TestGroup(1, 3, new LogTuning(100, 650, 512, 4 << 20, 1 << 10));
        group.members.values().forEach(TestMember::start);
        IntStream.range(0, 2_000).forEach(_ -> group.commit());
        group.member(member).kill();
        if (budgetSpent) {
            spendBudget(group, group.member(member).disk.replayBudget());
        }
        group.member(member).start();
        group.await("its first step", () -> !group.member(member).values.isEmpty());
        return group;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFollowersReplayRestsOnlyOnceItsServersBudgetIsSpent(boolean spent) {
        TestGroup group = replayingAt(2, spent);
        group.run(300);
        assertThat(group.member(2).values.size() < 2_000).isEqualTo(spent);
        group.awaitAgreement();
    }

    @Test
    void replaysThatKeepToTheBudgetShareOneThreadsTime() {
        ReplayBudget budget = new ReplayBudget();
        long[] nextAt = new long[5];
        int steps = 0;
        for (long now = 0; now < 1_000; now++) {
            for (int member = 0; member < nextAt.length; member++) {
                if (nextAt[member] + 2 == now) {
                    budget.charge(nextAt[member], now);
                    nextAt[member] = now + budget.restNanos(now);
                    steps++;
                }
            }
        }
        assertThat(2 * steps).isBetween(990, 1_010);
    }

    @Test
    void otherWorkRunsBetweenTheSlicesOfOneRead() {
        TestGroup group = new TestGroup(1, 3, new LogTuning(100, 650, 16 << 10, 4 << 20, 1 << 10));
        group.members.values().forEach(TestMember::start);
        IntStream.range(0, 2_000).forEach(_ -> group.commit());
        TestMember back = group.member(2);
        back.kill();
        back.start();
        // A read holds about 300 entries. Each wait ends with the task that applied some.
        while (back.values.size() < 1_500) {
            int before = back.values.size();
            group.await("its next slice", () -> back.values.size() > before);
            assertThat(back.values.size() - before).isLessThan(50);
        }
        group.awaitAgreement();
    }

    /** Restarts a follower that holds 2,000 entries and lacks as many, which reach it slowly. */
    private static TestGroup fetchingAt(int member) {
        TestGroup group = new TestGroup(1, 3, new LogTuning(100, 650, 512, 1 << 10, 1 << 10));
        group.members.values().forEach(TestMember::start);
        IntStream.range(0, 2_000).forEach(_ -> group.commit());
        group.member(member).kill();
        IntStream.range(0, 2_000).forEach(_ -> group.commit());
        group.delayNanos = 20 * TestGroup.MILLI;
        group.member(member).start();
        group.await("its first step", () -> !group.member(member).values.isEmpty());
        return group;
    }

    @Test
    void aFollowerFetchesWhatItLacksBeforeItReplays() {
        TestGroup group = fetchingAt(2);
        TestMember back = group.member(2);
        int firstStep = back.values.size();
        group.await("nearly the whole log", () -> back.log.status().lastIndex() > 3_500);
        assertThat(back.values.size()).isLessThan(firstStep + 100);
        group.awaitAgreement();
    }

    @Test
    void aFollowerReplaysAnywayOnceItsFetchingStalls() {
        TestGroup group = fetchingAt(2);
        group.cut("s2", group.leader().name);
        group.await("its replay", () -> group.member(2).values.size() >= 1_990);
        assertThat(group.member(2).log.status().lastIndex()).isLessThan(3_000);
    }

    @Test
    void aReplayThatRestsStillOvertakesABusyLeader() {
        TestGroup group = replayingAt(2, true);
        for (int millis = 0;
                group.member(2).values.size() < group.leader().values.size() - 50;
                millis++) {
            assertThat(millis).isLessThan(5_000);
            IntStream.range(0, 4).forEach(_ -> group.leader().propose());
            group.run(1);
        }
    }

    @Test
    void aCutOffLeaderConfirmsNoReadAndResigns() {
        TestGroup group = TestGroup.running(1, 3);
        TestMember old = group.leader();
        old.read();
        group.await("the first read", () -> old.reads == 1);
        group.isolate(old.name);
        old.read();
        group.await("its resignation", () -> !old.leading);
        assertThat(old.reads).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"empty", "old", "damaged"})
    void aBadDiskCannotHelpALaggardToWin(String disk) {
        TestGroup group = TestGroup.running(1, 3);
        MemoryStorage old = group.member(1).disk.copy();
        group.isolate("s2");
        group.commit();
        group.run(10);
        group.member(0).kill();
        group.member(1).kill();
        switch (disk) {
            case "empty" -> group.member(1).emptyDisk();
            case "old" -> group.member(1).disk = old;
            default -> group.member(1).disk.damage();
        }
        group.member(1).start();
        group.heal();

        assertThat(group.runUntil(10_000, () -> group.leader() != null)).isFalse();
        assertThat(group.member(2).log.status().waitingFor())
                .isEqualTo("no answer from s0; s1 restarted and cannot rule out an old disk");

        group.member(0).start();
        group.commit();
        group.awaitAgreement();
    }

    @Test
    void anOperatorCanVouchForADisk() {
        TestGroup group = TestGroup.running(1, 3);
        group.member(2).kill();
        group.member(1).powerCut();
        group.member(1).start();
        group.run(5_000);
        assertThat(group.leader()).isNull();

        group.member(1).act(ReplicatedLog::trustDisk);
        group.commit();
        assertThat(group.history).hasSize(2);
    }

    /** Two empty disks would elect nobody anyway. A single one is stopped only by what it noted as it left. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void membersThatLeftAndRejoinDoNotElectADiskFromTheirFirstStay(int oldDisks) {
        TestGroup group = TestGroup.running(1, 3);
        List<MemoryStorage> old =
                List.of(group.member(0).disk.copy(), group.member(1).disk.copy());
        List<String> heirs = List.of("s3", "s4", "s5");
        heirs.forEach(name -> group.add(name).start());
        group.aimFor(heirs);
        group.awaitAgreement();
        group.commit();
        group.members.values().forEach(TestMember::powerCut);
        for (int i = 0; i < 3; i++) {
            TestMember former = group.member(i);
            if (i < oldDisks) {
                former.disk = old.get(i);
            } else {
                LogPosition end = former.disk.end();
                former.emptyDisk();
                former.disk.rejoinAfter(end);
            }
        }
        group.aimFor(group.founders);
        group.founders.forEach(name -> group.members.get(name).start());

        assertThat(group.runUntil(10_000, () -> group.leader() != null)).isFalse();

        heirs.forEach(name -> group.members.get(name).start());
        group.commit();
        group.awaitAgreement();
    }

    /** The first machine is only cut off, and its process stays verified. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProcessWhoseServerWasRebuiltElsewhereCountsNoLonger(boolean electionSince) {
        TestGroup group = TestGroup.running(1, 3);
        TestMember woken = group.member(2);
        woken.pause(60_000 * MILLI);
        TestMember rebuilt = group.add("s2");
        rebuilt.start();
        group.awaitAgreement();
        if (electionSince) {
            group.isolate("s2");
            group.member(0).act(log -> log.transferTo("s1"));
            group.await("a new term", () -> group.member(1).leading);
            group.run(500);
            group.heal();
        }
        group.member(0).kill();
        group.commit();
        group.member(1).kill();
        rebuilt.kill();
        group.members.put("s2", woken);
        woken.pause(0);
        group.member(0).start();

        assertThat(group.runUntil(10_000, () -> group.leader() != null)).isFalse();

        group.member(1).start();
        group.commit();
        group.awaitAgreement();
    }

    @Test
    void aLoneMemberWithDamageWaitsForAnOperator() {
        TestGroup group = TestGroup.running(1, 1);
        group.member(0).disk.damage();
        group.run(5_000);
        assertThat(group.member(0).log.status().waitingFor()).contains("s0's is damaged", "trust-disk");

        group.member(0).act(ReplicatedLog::trustDisk);
        group.await("a leader", () -> group.leader() != null);
    }

    @Test
    void aFailedDiskStopsItsMemberUntilItWorksAgain() {
        TestGroup group = TestGroup.running(1, 3);
        group.member(0).disk.fail("no space");
        group.await("another leader", () -> group.member(1).leading || group.member(2).leading);
        group.commit();
        assertThat(group.member(0).log.status().waitingFor()).contains("s0 has stopped", "no space");

        group.member(0).disk.fail("");
        group.awaitAgreement();
    }

    @Test
    void everyFounderCanBeReplacedThroughSnapshots() {
        TestGroup group = TestGroup.running(1, 3);
        group.members.values().forEach(member -> member.disk.snapshotEvery(500));
        IntStream.range(0, 300).forEach(_ -> group.commit());
        List<String> successors = List.of("s3", "s4", "s5");
        successors.forEach(name -> group.add(name).start());
        group.aimFor(successors);
        group.awaitAgreement();
        group.founders.forEach(name -> group.members.get(name).kill());
        group.commit();
        assertThat(group.member(3).restoredChunks).isPositive();
    }

    @Test
    void aLeaderWithAnOldAimDoesNotUndoAMove() {
        TestGroup group = TestGroup.running(1, 3);
        group.add("s3").start();
        group.aimFor(List.of("s0", "s1", "s3"));
        group.awaitAgreement();
        group.member(1).act(log -> log.aimFor(new MembershipGoal(group.founders, 0, false)));
        group.run(300);
        group.leader().act(log -> log.transferTo("s1"));
        group.await("the new leader", () -> group.member(1).leading);
        group.run(3_000);
        assertThat(group.member(1).log.status().voters()).containsExactlyInAnyOrder("s0", "s1", "s3");

        group.aimFor(group.founders);
        group.awaitAgreement();
    }

    @Test
    void aLeaderWithAnOldAimDoesNotCarryOutAMoveThatWasCancelledBeforeItsFirstStep() {
        TestGroup group = TestGroup.running(1, 3);
        group.add("s3").start();
        group.member(1).act(log -> log.aimFor(new MembershipGoal(List.of("s0", "s1", "s3"), 1, true)));
        group.member(0).act(log -> log.aimFor(new MembershipGoal(group.founders, 2, true)));
        group.run(300);
        group.leader().act(log -> log.transferTo("s1"));
        group.await("the new leader", () -> group.member(1).leading);
        group.run(3_000);
        assertThat(group.member(1).log.status().voters()).containsExactly("s0", "s1", "s2");
    }

    /** Starts to refill s2 from a snapshot of 4,000 values in one chunk, which takes about 160 pieces. */
    private static TestGroup refilling() {
        return refilling(Integer.MAX_VALUE);
    }

    private static TestGroup refilling(int chunkValues) {
        TestGroup group = new TestGroup(1, 3, new LogTuning(100, 650, 200, 1_000, 1 << 10));
        group.chunkValues = chunkValues;
        group.members.values().forEach(TestMember::start);
        IntStream.range(0, 4_000).forEach(_ -> group.commit());
        group.member(0).disk.snapshotEvery(1);
        group.run(300);
        group.member(2).kill();
        group.member(2).emptyDisk();
        group.largestFrameBytes = 0;
        group.member(2).start();
        group.await("half of it", () -> piecesSent(group) >= 80);
        return group;
    }

    /** Beyond the 62 that the trail of 4,000 entries takes. */
    private static int piecesSent(TestGroup group) {
        return group.framesSent.getOrDefault(LogFrame.SnapshotPiece.class, 0) - 62;
    }

    @Test
    void aChunkOfAnySizeCrossesInSmallPieces() {
        TestGroup group = refilling();
        group.awaitAgreement();
        assertThat(group.member(2).restoredChunks).isEqualTo(1);
        assertThat(group.largestFrameBytes).isLessThan(300);
    }

    @Test
    void aSnapshotGoesOnAfterABrokenLinkFromWhereItWas() {
        TestGroup group = refilling();
        group.isolate("s2");
        group.member(2).act(log -> log.linkClosed("s0"));
        group.run(3_000);
        group.heal();
        group.awaitAgreement();
        // One window was lost.
        assertThat(piecesSent(group)).isBetween(160, 166);
    }

    @Test
    void aPauseOfItsLineDoesNotLetTheLeadersNextSnapshotSpoilATransfer() {
        // A chunk to each piece, so that the leader has to go on reading its snapshot.
        TestGroup group = refilling(25);
        group.isolate("s2");
        group.commit();
        group.run(5_000);
        group.heal();
        group.awaitAgreement();
        assertThat(piecesSent(group)).isBetween(160, 166);
    }

    @Test
    void piecesThatAreOnlyQueuedAreNotSentAgain() {
        TestGroup group = refilling();
        group.member(2).pause(5_000 * MILLI);
        group.awaitAgreement();
        assertThat(piecesSent(group)).isEqualTo(161);
    }

    @Test
    void neitherJoinersNorWipedFoundersFoundASecondGroup() {
        TestGroup group = new TestGroup(1, 3, LogTuning.DEFAULT);
        List.of("s3", "s4", "s5").forEach(group::add);
        group.aimFor(List.of("s3", "s4", "s5"));
        group.members.values().forEach(TestMember::start);
        group.run(10_000);
        assertThat(group.leaderOfTerm).isEmpty();
        assertThat(group.member(3).log.status().waitingFor()).isEqualTo("a leader, to bring s3 into the group");
    }

    @Test
    void aLearnerThatAloneHoldsTheNewestEntryAfterAPowerCutLeads() {
        TestGroup group = TestGroup.running(1, 3);
        TestMember learner = group.add("s3");
        List<TestMember> followers = List.of(group.member(1), group.member(2));
        group.aimFor(List.of("s0", "s1", "s3"));
        learner.start();
        group.await("a verified learner", () -> learner.log.status().verified());
        group.isolate("s0");
        group.await(
                "a promotion that nobody else holds",
                () -> group.member(0).log.status().voters().size() == 4);
        group.await("a new leader", () -> followers.stream().anyMatch(member -> member.log.elected()));
        // Of the new term's roll, only the learner's copy is synced in time.
        List<MemoryStorage> synced =
                followers.stream().map(member -> member.disk.copy()).toList();
        followers.forEach(member -> member.disk.syncDelay(20 * MILLI, 20 * MILLI));
        group.run(10);
        group.members.values().forEach(TestMember::powerCut);
        group.member(1).disk = synced.get(0);
        group.member(2).disk = synced.get(1);
        group.heal();
        group.members.values().forEach(TestMember::start);

        group.commit();
        assertThat(group.leader()).isSameAs(learner);
        group.awaitAgreement();
    }
}
