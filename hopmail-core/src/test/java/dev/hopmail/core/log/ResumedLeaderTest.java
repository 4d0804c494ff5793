package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader is put back with its memory, and writes other entries under the indexes and the term of its lost future. */
class ResumedLeaderTest {
    private TestGroup group;
    private TestMember resumed;
    private List<Long> acknowledged;

    @BeforeEach
    void begin() {
        beginWith(1);
    }

    private void beginWith(long seed) {
        group = TestGroup.running(seed, 3);
        resumed = group.member(0);
        acknowledged = List.of(group.nextValue(), group.nextValue());
    }

    /** Both followers get entries in its name that it knows nothing of. It is then cut off, and writes that many. */
    private void resumeAndWrite(int entries) {
        resumeAndWrite(entries, List.of(group.member(1), group.member(2)));
    }

    private void resumeAndWrite(int entries, List<TestMember> holders) {
        long term = resumed.log.term();
        long last = resumed.log.lastIndex();
        List<LogEntry> future = acknowledged.stream()
                .map(value -> new LogEntry(
                        term, false, ByteBuffer.allocate(8).putLong(value).array()))
                .toList();
        group.isolate("s0");
        for (TestMember follower : holders) {
            follower.act(log -> log.receive("s0", new LogFrame.Append(term, 0, last, term, future, last, 0, 0)));
        }
        for (int i = 0; i < entries; i++) {
            resumed.propose();
        }
        group.run(10);
    }

    private void assertAllHaveWhatWasAcknowledged() {
        group.heal();
        group.run(3_000);
        group.commit();
        group.awaitAgreement();
        assertThat(resumed.values).containsSequence(acknowledged);
    }

    @Test
    void itGivesThemUpToItsSuccessor() {
        resumeAndWrite(1);
        group.run(3_000);
        assertAllHaveWhatWasAcknowledged();
    }

    @Test
    void itStepsDownWhenAFollowerHasMoreThanItWrote() {
        resumeAndWrite(1);
        assertAllHaveWhatWasAcknowledged();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void itStepsDownThoughItHasOutgrownItsLostFuture(int entries) {
        resumeAndWrite(entries);
        assertAllHaveWhatWasAcknowledged();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "5, 0", "1, 3000", "2, 3000", "5, 3000"})
    void aRestartNeitherHidesItsForkNorGetsItElected(int entries, int downMillis) {
        resumeAndWrite(entries);
        resumed.kill();
        group.run(downMillis);
        resumed.start();
        assertAllHaveWhatWasAcknowledged();
    }

    @Test
    void aPowerCutOfAllNeedsNoOperatorEither() {
        // In one seed of ten the other two poll at the same moment, and split the vote.
        for (int seed = 1; seed <= 100; seed++) {
            beginWith(seed);
            resumeAndWrite(5);
            group.members.values().forEach(TestMember::powerCut);
            group.members.values().forEach(TestMember::start);
            assertAllHaveWhatWasAcknowledged();
        }
    }

    @Test
    void itAsksForNoRestoreOnceItHasGivenUpItsSide() {
        resumeAndWrite(5);
        group.members.values().forEach(TestMember::powerCut);
        group.members.values().forEach(TestMember::start);
        group.heal();
        group.dropped = LogFrame.Vote.class::isInstance;
        for (int second = 0; second < 30; second++) {
            group.run(1_000);
            assertThat(resumed.log.status().waitingFor()).doesNotContain("restore");
        }
        group.dropped = _ -> false;
        assertAllHaveWhatWasAcknowledged();
    }

    @Test
    void itsForkDoesNotOutlastASnapshotOfTheOtherSide() {
        resumeAndWrite(5);
        for (TestMember follower : List.of(group.member(1), group.member(2))) {
            long last = follower.log.lastIndex();
            follower.disk.snapshotEvery(1);
            follower.act(log -> log.receive("s0", new LogFrame.Append(1, 0, last, 1, List.of(), last, 0, 0)));
        }
        group.history.addAll(acknowledged);
        group.run(500);
        for (TestMember follower : List.of(group.member(1), group.member(2))) {
            follower.disk.snapshotEvery(1 << 30);
            follower.kill();
            follower.start();
        }
        group.run(3_000);
        group.heal();
        group.await("its snapshot", () -> resumed.disk.durable().snapshot().index() > 0);

        assertThat(resumed.disk.durable().entries()).isEmpty();
        assertAllHaveWhatWasAcknowledged();
    }

    @Test
    void twoSidesThatMayBothHaveCommittedWaitForARestore() {
        resumeAndWrite(5, List.of(group.member(1)));
        group.heal();
        group.isolate("s1");
        group.commit();
        group.heal();
        group.run(10_000);

        assertThat(group.leader()).isNull();
        assertThat(group.members.values())
                .anySatisfy(member ->
                        assertThat(member.log.status().waitingFor()).contains("restore", "different entries"));
    }

    /** The resumed leader and a laggard commit the other side, and keep no entry of it. */
    private void outgrowTheFutureOf(TestMember holder) {
        resumeAndWrite(5, List.of(holder));
        group.heal();
        group.isolate("s1");
        resumed.disk.snapshotEvery(1);
        group.member(2).disk.snapshotEvery(1);
        for (int i = 0; i < 4; i++) {
            group.commit();
            group.run(200);
        }
    }

    @Test
    void noSnapshotOfThatTermReplacesTheOtherSide() {
        outgrowTheFutureOf(group.member(1));
        long last = group.member(1).log.lastIndex();
        group.heal();
        group.run(10_000);

        assertThat(group.member(1).log.lastIndex()).isEqualTo(last);
        assertThat(group.leader()).isNull();
    }

    @Test
    void aMemberBearsWitnessAgainstALaterLeadersSnapshotThatLacksItsCommit() {
        TestGroup lostFuture = TestGroup.running(1, 3);
        lostFuture.commit();
        lostFuture.run(300);
        outgrowTheFutureOf(group.member(1));
        Snapshot snapshot = resumed.disk.durable().snapshot();
        List<byte[]> trail = List.of(DigestTrail.STORED.encode(snapshot.trail()), new byte[0]);
        for (int i = 0; i < trail.size(); i++) {
            var piece = new LogFrame.SnapshotPiece(
                    9, 0, snapshot.with(DigestTrail.NONE), i, List.of(), false, false, trail.get(i));
            lostFuture.member(1).act(log -> log.receive("s2", piece));
        }

        assertThat(lostFuture.lastSent.get(LogFrame.Contradicted.class))
                .isInstanceOfSatisfying(
                        LogFrame.Contradicted.class,
                        word -> assertThat(resumed.log.lacks(word.seen())).isTrue());
    }

    @Test
    void aFormerLeaderOfFiveThatGetsHalfItsTailBackHasForgottenNothing() {
        TestGroup five = TestGroup.running(1, 5);
        TestMember former = five.member(0);
        long last = former.log.lastIndex();
        five.isolate("s0");
        LogEntry own = new LogEntry(
                1, false, ByteBuffer.allocate(8).putLong(former.propose()).array());
        former.propose();
        five.run(10);
        LogEntry successors = new LogEntry(2, false, new byte[8]);
        former.act(log -> log.receive("s2", new LogFrame.Append(2, 0, last, 1, List.of(successors), last, 0, 0)));
        former.act(log -> log.receive("s1", new LogFrame.Append(3, 0, last, 1, List.of(own), last, 0, 0)));
        Tip whole = new Tip(last + 2, 1, Digests.UNKNOWN);
        former.act(log -> log.receive("s1", new LogFrame.PollAnswer(1, 1, true, false, DiskOrigin.OWN, whole)));

        assertThat(former.log.status().verified()).isTrue();
    }

    @Test
    void aWitnessTellsItsEntryFromAnotherOfTheSameLeader() {
        TestGroup lostFuture = TestGroup.running(1, 3);
        lostFuture.commit();
        Landmark seen = lostFuture.leader().log.landmark();
        group.commit();
        Landmark own = resumed.log.landmark();

        assertThat(List.of(seen.position(), seen.boot())).isEqualTo(List.of(own.position(), own.boot()));
        assertThat(resumed.log.lacks(seen)).isTrue();
        assertThat(resumed.log.lacks(own)).isFalse();
        assertThat(resumed.log.sealed(
                        new Landmark(own.position(), own.boot(), own.seal(), seen.digest(), own.digestSeal())))
                .isFalse();
    }
}
