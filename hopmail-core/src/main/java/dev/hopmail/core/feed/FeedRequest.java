package dev.hopmail.core.feed;

import dev.hopmail.core.call.Need;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Right;
import org.jspecify.annotations.Nullable;

/** What a reader of feeds asks of a home's leader. */
public sealed interface FeedRequest extends Request {
    @Override
    default Right right() {
        return switch (this) {
            case Describe _ -> Right.STATUS;
            case Read _ -> Right.READ;
            case Keep _ -> Right.ADMINISTER;
        };
    }

    @Override
    default Need need() {
        return this instanceof Read read
                ? Need.at(
                        right(),
                        read.filter().agent().isEmpty()
                                ? read.filter().prefix()
                                : read.filter().agent(),
                        "")
                : Request.super.need();
    }

    /** An empty part matches anything. */
    record Filter(String topic, String agent, String prefix, String device) {
        boolean matches(Slice record) {
            if (topic.isEmpty() && agent.isEmpty() && prefix.isEmpty() && device.isEmpty()) {
                return true;
            }
            KeptRecord.Head head = KeptRecord.Head.CODEC.read(record.in());
            return (topic.isEmpty() || topic.equals(head.topic()))
                    && (agent.isEmpty() || agent.equals(head.agent()))
                    && (device.isEmpty() || device.equals(head.device()))
                    && head.agent().startsWith(prefix);
        }
    }

    /**
     * Answered with {@link FeedAnswer.Records} or {@link FeedAnswer.Broken}.
     *
     * @param after or null for the feed's start, or for its end if {@code fromEnd}
     * @param bytes the answer ends with the record that passes this
     */
    @Tag(150)
    record Read(Feed feed, Filter filter, @Nullable FeedPosition after, boolean fromEnd, int limit, int bytes)
            implements FeedRequest {}

    /** Answered with {@link FeedAnswer.Sizes}. */
    @Tag(151)
    record Describe() implements FeedRequest {}

    /** Takes effect only after exactly that many others, so a late copy trims nothing. */
    @Tag(152)
    record Keep(Feed feed, long bytes, long resizes) implements FeedRequest {
        private static final long LEAST_BYTES = 1 << 10;
        private static final long MOST_BYTES = 1 << 30;

        /** Null if it is within the limits. */
        public @Nullable String refusal() {
            return bytes < LEAST_BYTES || bytes > MOST_BYTES
                    ? "a partition may keep from 1 KiB to 1 GiB, not " + bytes + " bytes"
                    : null;
        }
    }
}
