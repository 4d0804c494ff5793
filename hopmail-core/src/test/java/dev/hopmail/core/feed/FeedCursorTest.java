package dev.hopmail.core.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedCursorTest {
    private static List<FeedPosition> readBack(int homes, int restores) {
        FeedPosition.Fork fork = new FeedPosition.Fork(1, 1L << 32, Integer.MAX_VALUE);
        FeedPosition position = new FeedPosition(1L << 32, 1, Collections.nCopies(restores, fork));
        return FeedCursor.decode(
                Feed.AGENTS, "", FeedCursor.encode(Feed.AGENTS, "", Collections.nCopies(homes, position)));
    }

    @Test
    void aLargeClusterMayBeRestoredOften() {
        assertThat(readBack(200, 150)).hasSize(200);
    }

    @Test
    void oneThatWouldFillTheHeapIsRefused() {
        assertThatThrownBy(() -> readBack(1, 100_000)).hasMessageContaining("characters");
    }
}
