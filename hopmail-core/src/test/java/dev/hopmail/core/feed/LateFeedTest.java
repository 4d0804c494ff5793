package dev.hopmail.core.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.SpillDisk;
import org.junit.jupiter.api.Test;

class LateFeedTest {
    @Test
    void anUnusedFeedIsInNoSnapshotAndStillKnowsOfEveryRestore() {
        Feeds restored = new Feeds(SpillDisk.NONE);
        restored.fork(77);

        Feeds loaded = new Feeds(SpillDisk.NONE);
        restored.heads().forEach(loaded::restore);

        assertThat(restored.heads()).noneMatch(head -> head.feed() == Feed.REJECTS);
        assertThat(loaded.of(Feed.REJECTS).end())
                .isEqualTo(restored.of(Feed.REJECTS).end());
    }
}
