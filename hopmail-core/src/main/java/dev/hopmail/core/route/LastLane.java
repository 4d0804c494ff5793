package dev.hopmail.core.route;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.source.SourceMark;
import org.jspecify.annotations.Nullable;

/** An outside sender's lane as it stood when its agent retired. With a {@code mark} it is a source's, and has no epoch. */
public record LastLane(
        String sender,
        String agent,
        long epoch,
        long last,
        @Since(5) @Nullable SourceMark mark) {}
