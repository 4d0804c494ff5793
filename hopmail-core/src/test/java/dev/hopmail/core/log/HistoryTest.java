package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Out;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryTest {
    /** A roll as format 4 declared it. */
    public record BareRoll(List<String> voters, List<String> learners, Map<String, Long> boots) {}

    public record BareSnapshot(long index, long term, BareRoll roll) {}

    private static Landmark landmark(long index, long term, long boot) {
        return new Landmark(new LogPosition(index, term), boot, index);
    }

    /** Term T has the entries up to 10 T, by boot 100 + T. */
    private static History ofTerms(int terms) {
        History history = History.NONE;
        for (int term = 1; term <= terms; term++) {
            history = history.continued(new LogPosition(10L * (term - 1), term - 1), 0, 100 + term, () -> "key");
        }
        return history;
    }

    @Test
    void anEntryIsLackedUnlessItsOwnLeaderWroteThatFar() {
        History history = ofTerms(3);
        LogPosition end = new LogPosition(30, 3);

        assertThat(List.of(Landmark.NONE, landmark(10, 1, 101), landmark(11, 2, 102), landmark(30, 3, 103)))
                .noneMatch(seen -> history.lacks(seen, end));
        assertThat(List.of(landmark(11, 1, 101), landmark(15, 2, 7), landmark(31, 3, 103), landmark(25, 4, 104)))
                .allMatch(seen -> history.lacks(seen, end));
    }

    @Test
    void aTermThatIsTooOldToBeRememberedIsNotCalledLost() {
        int terms = History.MOST_REIGNS + 50;
        History history = ofTerms(terms);
        LogPosition end = new LogPosition(10L * terms, terms);

        assertThat(history.earlier()).hasSize(History.MOST_REIGNS);
        for (int term = 1; term <= terms; term++) {
            assertThat(history.lacks(landmark(10L * term, term, 100 + term), end))
                    .isFalse();
            assertThat(history.lacks(landmark(10L * term, term, 7), end)).isEqualTo(term >= 50);
        }
    }

    @Test
    void snapshotsKeepTheTermsThatRollsForgetAndPassThemToANewDisk() {
        TestGroup group = TestGroup.running(1, 3);
        List<Landmark> seen = new ArrayList<>();
        for (int term = 0; term < History.MOST_REIGNS + 40; term++) {
            group.members.values().forEach(member -> member.disk.snapshotEvery(20_000));
            group.commit();
            TestMember leader = group.leader();
            seen.add(leader.log.landmark());
            leader.kill();
            if (term % 5 == 0) {
                leader.emptyDisk();
            }
            leader.start();
            group.awaitAgreement();
        }

        for (TestMember member : group.members.values()) {
            assertThat(seen).noneMatch(member.log::lacks);
            assertThat(seen).allMatch(each -> member.log.lacks(new Landmark(each.position(), 7, 0)));
        }
    }

    @Test
    void aLogThatLacksAnEntryIsBehindItOrHasForked() {
        History history = ofTerms(3);
        LogPosition end = new LogPosition(30, 3);

        assertThat(history.relationTo(landmark(20, 2, 102), end)).isEqualTo(History.Relation.CONTAINS);
        assertThat(List.of(landmark(31, 3, 103), landmark(35, 4, 104)))
                .allMatch(seen -> history.relationTo(seen, end) == History.Relation.BEHIND);
        assertThat(List.of(landmark(40, 2, 102), landmark(31, 3, 7), landmark(25, 4, 104)))
                .allMatch(seen -> history.relationTo(seen, end) == History.Relation.FORKED);
    }

    @Test
    void anEntryOfAForgottenTermIsUnknownUnlessLaterTermsHaveItsIndex() {
        History history = ofTerms(200);
        LogPosition end = new LogPosition(2000, 200);

        assertThat(history.relationTo(landmark(30, 3, 103), end)).isEqualTo(History.Relation.UNKNOWN);
        assertThat(history.relationTo(landmark(900, 3, 103), end)).isEqualTo(History.Relation.FORKED);
    }

    @Test
    void aWitnessGivesUpOnlyTheLandmarkThatWasJudged() {
        Seen seen = Seen.in(new HashMap<>());
        seen.replace(2, 0, landmark(5, 1, 1));
        seen.replace(2, 0, landmark(9, 2, 2));
        assertThat(seen.of(2)).isEqualTo(landmark(5, 1, 1));

        seen.replace(2, 5, landmark(9, 2, 2));
        assertThat(seen.of(2)).isEqualTo(landmark(9, 2, 2));
    }

    @Test
    void rollsAndDescriptionsOfFormat4StillOpen() {
        BareRoll bare = new BareRoll(List.of("a", "b"), List.of("c"), Map.of("a", 7L));
        MembershipEntry roll = new MembershipEntry(bare.voters(), bare.learners(), bare.boots());

        assertThat(MembershipEntry.STORED.decode(Codec.of(BareRoll.class).encode(bare)))
                .isEqualTo(roll);
        assertThat(Snapshot.STORED.decode(Codec.of(BareSnapshot.class).encode(new BareSnapshot(9, 2, bare))))
                .isEqualTo(new Snapshot(9, 2, roll));
    }

    @Test
    void aRollOfALaterFormatIsRefusedByItsNumber() {
        Out out = new Out(16);
        out.writeLong(-(Codec.FORMAT + 1));

        assertThatThrownBy(() -> MembershipEntry.STORED.decode(out.toBytes()))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("format " + (Codec.FORMAT + 1));
    }
}
