package dev.hopmail.core.feed;

import dev.hopmail.core.codec.Since;
import java.util.Locale;
import java.util.stream.Stream;

/** The feeds. Each has room of its own, so that chatter evicts no command. The order is part of the disk and wire formats. */
public enum Feed {
    COMMANDS(64 << 20),
    AGENTS(16 << 20),
    EMITS(64 << 20),
    @Since(6)
    REJECTS(64 << 20);

    /** What each home keeps of it, until an operator says otherwise. Replaying a log depends on it. */
    final long usualBytes;

    Feed(long usualBytes) {
        this.usualBytes = usualBytes;
    }

    /** Whether a cluster at that level has it. */
    public boolean existsAt(int level) {
        return this != REJECTS || level >= 6;
    }

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static Feed named(String word) {
        return Stream.of(values())
                .filter(feed -> feed.word().equals(word))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("no feed is named " + word + "; the feeds are "
                        + Stream.of(values()).map(Feed::word).toList()));
    }
}
