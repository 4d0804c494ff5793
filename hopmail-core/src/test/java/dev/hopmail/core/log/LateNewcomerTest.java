package dev.hopmail.core.log;

import static dev.hopmail.core.log.TestGroup.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member is replaced under a steady load, by one that starts a minute behind. */
class LateNewcomerTest {
    private static final int ENTRY_BYTES = 2_000;
    private static final int ENTRY_MILLIS = 200;

    private final TestGroup group = TestGroup.running(1, 3);
    private final TestMember newcomer = group.add("s3");

    @BeforeEach
    void fillTheLog() {
        group.members.values().forEach(member -> member.disk.snapshotEvery(Long.MAX_VALUE));
        load(60);
    }

    private void load(int seconds) {
        for (int millis = 0; millis < seconds * 1_000; millis += ENTRY_MILLIS) {
            group.leader().propose(ENTRY_BYTES);
            group.run(ENTRY_MILLIS);
        }
    }

    /** Its disk takes that many times what the load writes. */
    private void join(double pace) {
        newcomer.disk.writeDelay(bytes -> (long) (bytes * ENTRY_MILLIS * MILLI / (ENTRY_BYTES * pace)));
        newcomer.start();
        group.aimFor(List.of("s0", "s1", "s3"));
    }

    private void joinInPlaceOfALostOne(double pace) {
        group.member(2).kill();
        join(pace);
    }

    private boolean joinsWithin(int seconds) {
        for (int second = 0; second < seconds && !votes(); second++) {
            load(1);
        }
        return votes();
    }

    private boolean votes() {
        return group.leader().log.status().voters().contains("s3");
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0.7})
    void oneThatComesNoCloserVotesWhileTheLoadLasts(double pace) {
        joinInPlaceOfALostOne(pace);

        assertThat(joinsWithin(900)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0.7})
    void butNotInPlaceOfASoundOneUntilThatIsSwitchedOff(double pace) {
        join(pace);
        assertThat(joinsWithin(900)).isFalse();

        group.member(2).kill();
        assertThat(joinsWithin(900)).isTrue();
    }

    @Test
    void norOfOneThatOnlyPauses() {
        join(0.7);
        for (int pauses = 0; pauses < 60; pauses++) {
            group.member(2).pause(2_000 * MILLI);
            assertThat(joinsWithin(15)).isFalse();
        }
    }

    @Test
    void oneThatGainsOnTheLogVotesOnlyOnceItIsClose() {
        joinInPlaceOfALostOne(1.6);

        assertThat(joinsWithin(900)).isTrue();
        assertThat(group.leader().log.lastIndex() - newcomer.log.syncedIndex()).isLessThan(12_000 / ENTRY_MILLIS);
    }

    @Test
    void oneWhoseDiskHangsOnTheWayDoesNot() {
        joinInPlaceOfALostOne(1);
        load(30);
        newcomer.disk.writeDelay(_ -> 1_000_000 * MILLI);

        assertThat(joinsWithin(900)).isFalse();
    }

    @Test
    void norDoesOneThatCommitsWouldWaitFor() {
        join(1);
        group.member(1).kill();

        assertThat(joinsWithin(900)).isFalse();
    }
}
