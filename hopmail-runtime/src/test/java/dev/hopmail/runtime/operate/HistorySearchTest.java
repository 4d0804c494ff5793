package dev.hopmail.runtime.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.FeedInfo;
import dev.hopmail.client.FeedPage;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.FeedRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistorySearchTest {
    private final List<FeedRecord> records = new ArrayList<>();
    private Instant wholeSince;
    private Runnable afterFirstPage = () -> {};

    private void add(String feed, String topic, String id, long second) {
        records.add(new FeedRecord(
                feed,
                1,
                records.size(),
                "a",
                second,
                Instant.ofEpochSecond(second),
                topic,
                "s1",
                Map.of("id", id, "status", "confirmed"),
                null,
                null));
    }

    private CompletableFuture<FeedPage> page(FeedQuery query, String cursor) {
        List<FeedRecord> found = records.stream()
                .skip(cursor.equals(FeedPage.START) ? 0 : Integer.parseInt(cursor))
                .filter(record -> record.feed().equals(query.feed()))
                .toList();
        FeedPage page = new FeedPage(found, Integer.toString(records.size()), false);
        afterFirstPage.run();
        afterFirstPage = () -> {};
        return CompletableFuture.completedFuture(page);
    }

    private History search(int limit) {
        return new History(
                this::page,
                () -> Stream.of("commands", "emits")
                        .map(feed -> new FeedInfo(feed, 2, 0, 0, 0, 0, wholeSince, null))
                        .toList(),
                "a",
                limit);
    }

    @Test
    void aFullAnswerTellsOfTrimmingThatReachesIntoIt() {
        add("commands", "recorded", "a#1", 10);
        add("commands", "recorded", "a#2", 20);

        wholeSince = Instant.ofEpochSecond(19);
        assertThat(search(1).commands("s1").notes()).noneMatch(note -> note.contains("trimmed"));
        wholeSince = Instant.ofEpochSecond(30);
        assertThat(search(1).commands("s1").notes()).anyMatch(note -> note.contains("trimmed"));
        assertThat(search(1).all().notes()).anyMatch(note -> note.contains("trimmed"));
    }

    @Test
    void anOutcomeWhoseCommandHasNoRecordIsTold() {
        add("commands", "ended", "a#1", 10);

        assertThat(search(5).commands("s1").notes()).singleElement().asString().contains("a#1 to s1, confirmed");
    }

    @Test
    void aCommandPastTheLimitIsToldOnlyIfItEndedLast() {
        for (int number = 1; number <= 3; number++) {
            add("commands", "recorded", "a#" + number, number);
        }
        add("commands", "ended", "a#2", 4);
        add("commands", "ended", "a#3", 5);
        assertThat(search(1).commands("s1").notes()).noneMatch(note -> note.contains("not shown"));

        add("commands", "ended", "a#1", 6);

        assertThat(search(1).commands("s1").notes()).anyMatch(note -> note.contains("not shown: a#1"));
        assertThat(search(2).commands("s1").notes()).anyMatch(note -> note.contains("not shown: a#1"));
        assertThat(search(3).commands("s1").notes()).isEmpty();
    }

    @Test
    void anAgentThatWorksDuringTheSearchHasNoHoleInItsHistory() {
        add("emits", "alarms", "", 1);
        afterFirstPage = () -> {
            add("commands", "recorded", "a#1", 2);
            add("emits", "outages", "", 3);
        };

        assertThat(search(5).all().items()).map(FeedRecord::topic).containsExactly("alarms", "recorded", "outages");
    }
}
