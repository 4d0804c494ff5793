package dev.hopmail.core.route;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Spawn;
import org.jspecify.annotations.Nullable;

/** What an {@link Envelope} holds. */
public sealed interface Body {
    /**
     * One transmission of a message.
     *
     * @param prev the sender's previous unacknowledged number to this receiver, or 0
     * @param round echoed in a gap, so that the sender goes back once for each loss and not once for each message
     * @param origin where the sender is
     */
    @Tag(1)
    record Mail(
            Entry.Letter letter,
            long prev,
            long vouched,
            int round,
            Place origin,
            @Nullable Spawn spawn) implements Body {}

    /** What became of a transmission. The order is part of the disk format. */
    enum Verdict {
        /** Everything up to {@code seq} is saved. */
        SAVED,
        /** Something before {@code seq} is missing. The detail is the round. */
        GAP,
        /** It may be a repeat from a forgotten lane. The detail is the count of sweeps to vouch with. */
        DOUBT,
        FULL,
        NO_SUCH_AGENT,
        RETIRED,
        NAME_TAKEN,
        BAD_SPAWN
    }

    /** The answer to mail, on its way to the sender. */
    @Tag(2)
    record Response(String receiver, Place place, Verdict verdict, long seq, long detail) implements Body {}

    /** A sweep's question to the sender of an idle lane. */
    @Tag(3)
    record AskMark(String receiver, Place place) implements Body {}

    @Tag(4)
    record Mark(String sender, long mark) implements Body {}

    /** A client's request. */
    @Tag(5)
    record Query(Ticket ticket, AgentRequest.Op op) implements Body {}
}
