package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.oauthbearer.internals.unsecured.OAuthBearerUnsecuredJws;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaStartTest {
    private static final TopicPartition PARTITION = new TopicPartition("alarms", 0);

    private final Path deadLetters;
    private long end = 200;
    private @Nullable OffsetAndMetadata fork;
    private OffsetAndMetadata furthest = new OffsetAndMetadata(0);
    private long unchangedBelow;
    /** Empty if its records have no timestamps. */
    private Map<TopicPartition, OffsetAndTimestamp> firstAtTheTime = Map.of();

    KafkaStartTest(@TempDir Path home) {
        deadLetters = home.resolve("dead");
    }

    private KafkaBookmark start(long oldest, @Nullable String note, @Nullable Instant rewindTo) throws IOException {
        MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none") {
            @Override
            public synchronized Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(
                    Map<TopicPartition, Long> times) {
                return firstAtTheTime;
            }

            @Override
            public synchronized long position(TopicPartition partition) {
                if (fork != null) {
                    throw new LogTruncationException(Map.of(partition, 100L), Map.of(partition, fork));
                }
                return super.position(partition);
            }
        };
        consumer.updateBeginningOffsets(Map.of(PARTITION, oldest));
        consumer.updateEndOffsets(Map.of(PARTITION, end));
        consumer.assign(List.of(PARTITION));
        try (Bridge bridge = new BridgeTest().bridge(deadLetters)) {
            KafkaStart choice = new KafkaStart(bridge, consumer, PARTITION, "id", rewindTo);
            KafkaBookmark start =
                    choice.checkedUpTo(choice.from(note == null ? null : new OffsetAndMetadata(100, note)), furthest);
            unchangedBelow = choice.unchangedBelow();
            return start;
        }
    }

    @Test
    void aRewindReadsRecordsThatHaveNoTimestamp() throws IOException {
        assertThat(start(0, "hopmail id 0", Instant.EPOCH).place().offset()).isZero();
        assertThat(start(0, "hopmail id 0", Instant.ofEpochSecond(5)).place().offset())
                .isZero();
        assertThat(deadLetters).isEmptyFile();
    }

    @Test
    void theSameRewindIsNotDoneAtEachStart() throws IOException {
        String note = start(0, "hopmail id 0", Instant.EPOCH).stored().metadata();
        assertThat(start(0, note, Instant.EPOCH).place().offset()).isEqualTo(100);
    }

    @Test
    void aTopicThatGainsAnIdStaysTheSameSource() throws IOException {
        KafkaBookmark upgraded = start(0, "hopmail " + Uuid.ZERO_UUID + " 1", null);
        assertThat(upgraded.place().offset()).isEqualTo(100);
        assertThat(start(0, upgraded.stored().metadata(), Instant.EPOCH).predatesId())
                .isTrue();
        assertThat(deadLetters).isEmptyFile();
    }

    @Test
    void deletedRecordsAreAGapThoughTheOffsetHasExpired() throws IOException {
        assertThat(start(20, null, null).place().offset()).isEqualTo(20);
        assertThat(deadLetters).content().contains("gap", "before offset 20");
    }

    @Test
    void theClientCanReadAnOAuthToken() {
        assertThat(OAuthBearerUnsecuredJws.toMap("eyJzdWIiOiJzY2FkYSJ9")).containsEntry("sub", "scada");
    }

    @Test
    void theLastReleaseTakesNoNoteForAnOperators() {
        for (boolean predatesId : new boolean[] {false, true}) {
            var mark = new KafkaBookmark(new OffsetAndMetadata(5, Optional.of(3), ""), "id", 0, 7, 2, 9, predatesId);
            assertThat(mark.stored().metadata()).matches("hopmail \\S+ \\d+ 3");
            assertThat(KafkaBookmark.of(mark.stored()))
                    .hasValue(predatesId ? new KafkaBookmark(mark.place(), "id", 0, KafkaBookmark.NEVER, true) : mark);
        }
    }

    @Test
    void onlyALeaderEpochShowsThatTheLogIsUnchanged() throws IOException {
        start(0, "hopmail id 0", Instant.EPOCH);
        assertThat(unchangedBelow).isZero();
        start(0, "hopmail id 0 3", Instant.EPOCH);
        assertThat(unchangedBelow).isEqualTo(100);
        furthest = new OffsetAndMetadata(180, Optional.of(3), "");
        start(0, "hopmail id 1 3", null);
        assertThat(unchangedBelow).isEqualTo(180);
        fork = new OffsetAndMetadata(150);
        start(0, "hopmail id 1 3", null);
        assertThat(unchangedBelow).isEqualTo(150);
    }

    @Test
    void anOffsetThatIsHeldBackHidesNoCutOfTheLog() throws IOException {
        furthest = new OffsetAndMetadata(180, Optional.of(3), "");
        assertThat(start(0, "hopmail id 1 3", null).isReused(179)).isFalse();
        assertThat(deadLetters).isEmptyFile();
        fork = new OffsetAndMetadata(150);
        assertThat(start(0, "hopmail id 1 3", null)).matches(mark -> mark.isReused(150) && !mark.isReused(149));
        furthest = new OffsetAndMetadata(180);
        assertThat(start(0, "hopmail id 1 3", null).isReused(100)).isTrue();
        assertThat(deadLetters).content().contains("as far as 150", "as far as 100");
    }

    @Test
    void aRewindHidesNoCutOfTheLog() throws IOException {
        end = 60;
        assertThat(start(0, "hopmail id 0", Instant.EPOCH).isReused(99)).isTrue();
        end = 200;
        fork = new OffsetAndMetadata(50);
        assertThat(start(0, "hopmail id 0 3", Instant.EPOCH)).matches(mark -> mark.isReused(50) && !mark.isReused(49));
        assertThat(deadLetters).content().contains("from offset 100 to 60", "from offset 100 to 50");
    }

    @Test
    void anEarlyTimestampDoesNotVouchForTheDeletedRecordsBeforeIt() throws IOException {
        firstAtTheTime = Map.of(PARTITION, new OffsetAndTimestamp(21, 5_000));
        start(0, "hopmail id 0", Instant.ofEpochSecond(5));
        assertThat(deadLetters).isEmptyFile();
        assertThat(start(20, "hopmail id 0", Instant.ofEpochSecond(5)).place().offset())
                .isEqualTo(21);
        assertThat(deadLetters).content().contains("gap", "before offset 20");
    }
}
