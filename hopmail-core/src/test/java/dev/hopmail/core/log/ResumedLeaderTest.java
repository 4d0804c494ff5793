package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader is put back with its memory, and writes other entries under the indexes and the term of its lost future. */
class ResumedLeaderTest {
    private final TestGroup group = TestGroup.running(1, 3);
    private final TestMember resumed = group.member(0);
    private final List<Long> acknowledged = List.of(group.nextValue(), group.nextValue());

    /** Both followers get entries in its name that it knows nothing of. It is then cut off, and writes that many. */
    private void resumeAndWrite(int entries) {
        long term = resumed.log.term();
        long last = resumed.log.lastIndex();
        List<LogEntry> future = acknowledged.stream()
                .map(value -> new LogEntry(
                        term, false, ByteBuffer.allocate(8).putLong(value).array()))
                .toList();
        group.isolate("s0");
        for (TestMember follower : List.of(group.member(1), group.member(2))) {
            follower.act(log -> log.receive("s0", new LogFrame.Append(term, 0, last, term, future, last, 0)));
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
}
