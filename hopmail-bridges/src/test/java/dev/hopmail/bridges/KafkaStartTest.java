package dev.hopmail.bridges;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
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
            KafkaStart choice = new KafkaStart(bridge, consumer, PARTITION, "id", "owner", rewindTo);
            return choice.checkedUpTo(choice.from(note == null ? null : new OffsetAndMetadata(100, note)), furthest);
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
    void anOffsetThatNoBridgeHasCommittedIsAGapOnce() throws IOException {
        assertThat(start(0, "", Instant.EPOCH).place().offset()).isZero();
        assertThat(deadLetters).isEmptyFile();
        KafkaBookmark foreign = start(0, "", null);
        assertThat(start(0, foreign.stored().metadata(), null).place().offset()).isEqualTo(100);

        assertThat(deadLetters).content().containsOnlyOnce("no bridge committed the group's offset 100");
    }

    @Test
    void theClientCanReadAnOAuthToken() {
        assertThat(OAuthBearerUnsecuredJws.toMap("eyJzdWIiOiJzY2FkYSJ9")).containsEntry("sub", "scada");
    }

    @Test
    void aNoteIsReadBackWholeAndNoDamagedOneEndsTheBridge() {
        SplittableRandom random = new SplittableRandom(62);
        for (int i = 0; i < 5_000; i++) {
            var place = new OffsetAndMetadata(
                    random.nextLong(1L << 40), Optional.of(random.nextInt(99)).filter(_ -> random.nextBoolean()), "");
            var mark = new KafkaBookmark(
                    place,
                    new Owner("live", "feeds", "a, b;" + (char) random.nextInt(0x500), null).id(),
                    "id",
                    random.nextLong(1L << 45),
                    random.nextBoolean() ? KafkaBookmark.NEVER : random.nextLong(1L << 45),
                    random.nextBoolean()
                            ? KafkaBookmark.NO_REACH
                            : new OffsetAndMetadata(place.offset() + 1 + i, Optional.of(i), ""),
                    random.nextBoolean(),
                    random.nextBoolean() ? "" : "a1.b2.3+c4.d5." + i);
            assertThat(KafkaBookmark.of(mark.stored())).hasValue(mark);
            String note = mark.stored().metadata();
            assertThat(note).as("too large an era for 0.6.0").matches("hopmail [^\\s,]+ 9{20}");
            int at = random.nextInt(note.length());
            String damaged = note.substring(0, at) + note.substring(random.nextInt(note.length()));
            KafkaBookmark.of(new OffsetAndMetadata(7, damaged))
                    .ifPresent(read -> assertThat(read.place().offset()).isEqualTo(7));
        }
    }

    @Test
    void aNoteOfTheLastReleaseKeepsItsFactsAndGainsAnOwner() throws IOException {
        assertThat(start(0, "hopmail id,rewound=7,reused=2-900 1 3", null))
                .isEqualTo(new KafkaBookmark(
                        new OffsetAndMetadata(100, Optional.of(3), ""),
                        "owner",
                        "id",
                        1,
                        7,
                        KafkaBookmark.NO_REACH,
                        false,
                        ""));
    }

    @Test
    void aReplayKeepsTheReachOfTheRunBeforeUntilItHasPassedIt() throws IOException {
        furthest = new OffsetAndMetadata(180, Optional.of(3), "");
        KafkaBookmark mark = start(0, "hopmail id 1 3", null);
        assertThat(mark.havingRead(new OffsetAndMetadata(120, Optional.of(3), ""))
                        .stored()
                        .metadata())
                .contains(";read=180@3");
        assertThat(mark.havingRead(new OffsetAndMetadata(190, Optional.of(4), ""))
                        .stored()
                        .metadata())
                .contains(";read=190@4");
    }

    @Test
    void anOffsetThatIsHeldBackHidesNoCutOfTheLog() throws IOException {
        furthest = new OffsetAndMetadata(180, Optional.of(3), "");
        assertThat(start(0, "hopmail id 1 3", null).reach()).isEqualTo(furthest);
        assertThat(deadLetters).isEmptyFile();
        fork = new OffsetAndMetadata(150);
        assertThat(start(0, "hopmail id 1 3", null).reach()).isEqualTo(KafkaBookmark.NO_REACH);
        furthest = new OffsetAndMetadata(180);
        start(0, "hopmail id 1 3", null);
        assertThat(deadLetters).content().contains("as far as 150", "as far as 100");
    }

    @Test
    void aRewindHidesNoCutOfTheLog() throws IOException {
        end = 60;
        start(0, "hopmail id 0", Instant.EPOCH);
        end = 200;
        fork = new OffsetAndMetadata(50);
        start(0, "hopmail id 0 3", Instant.EPOCH);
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
