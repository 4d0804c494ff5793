package dev.hopmail.core.group;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.node.Frame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What was sent lately to a server that was only guessed to lead. Otherwise only a lost frame's first sender could repeat
 * it, and that may be groups away and hear nothing.
 */
final class KeptFrames {
    private static final long KEEP_NANOS = 1_000_000_000;
    private static final int MOST_BYTES = 1 << 20;
    private static final Codec<Frame> FRAMES = Codec.of(Frame.class);

    // Encoded, since a frame may share live state.
    private @Nullable Out frames;
    private long since;

    void keep(Frame frame, long now) {
        if (!frame.mayBeCopied()) {
            return;
        }
        expire(now);
        if (frames == null) {
            frames = new Out(256);
            since = now;
        }
        if (frames.size() < MOST_BYTES) {
            FRAMES.write(frames, frame);
        }
    }

    void passOn(Consumer<Frame> leader) {
        if (frames != null) {
            for (In in = new In(frames.array(), 0, frames.size()); in.hasMore(); ) {
                leader.accept(FRAMES.read(in).asCopy());
            }
            forget();
        }
    }

    void expire(long now) {
        if (now - since > KEEP_NANOS) {
            forget();
        }
    }

    void forget() {
        frames = null;
    }
}
