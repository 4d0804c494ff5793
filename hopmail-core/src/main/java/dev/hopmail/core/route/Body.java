package dev.hopmail.core.route;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Spawn;
import dev.hopmail.core.uplink.Crash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an {@link Envelope} holds. */
public sealed interface Body {
    // The tags of those that are written and read in place.
    int MAIL = 1;
    int RESPONSE = 2;
    int ASK_MARK = 3;
    int MARK = 4;

    /** What its sender keeps until it has been answered. */
    sealed interface Awaited extends Body {
        String sender();

        long seq();

        long round();

        Place origin();

        /** An answer that echoes the round, on its way to the sender. */
        default Envelope answer(String receiver, Place place, Verdict verdict) {
            return Envelope.hinted(sender(), origin(), new Response(receiver, place, verdict, seq(), round()));
        }
    }

    /**
     * One transmission of a message.
     *
     * @param prev the sender's previous unacknowledged number to this receiver, or 0
     * @param round echoed in the answer, so that the sender goes back once for each loss and not once for each message
     * @param origin where the sender is
     */
    @Tag(MAIL)
    record Mail(
            Entry.Letter letter,
            long prev,
            long vouched,
            long round,
            Place origin,
            @Nullable Spawn spawn) implements Awaited {
        @Override
        public String sender() {
            return letter.sender();
        }

        @Override
        public long seq() {
            return letter.seq();
        }
    }

    /** What became of a transmission. The order is part of the disk format. */
    enum Verdict {
        /** Everything up to {@code seq} is saved. The detail is the round, or 0. */
        SAVED,
        /** Something before {@code seq} is missing. The detail is the round. */
        GAP,
        /** It may be a repeat from a forgotten lane. The detail is the count of sweeps to vouch with. */
        DOUBT,
        FULL,
        NO_SUCH_AGENT,
        RETIRED,
        NAME_TAKEN,
        BAD_SPAWN,
        /** A forwarder could not pass it on. The place is the best that it knows. */
        MOVED,
        /** Only in logs of format 4, whose homes refused a creation behind its creator's earlier mail. */
        OVERTAKES
    }

    /** The answer to mail, on its way to the sender. */
    @Tag(RESPONSE)
    record Response(String receiver, Place place, Verdict verdict, long seq, long detail) implements Body {
        /** As the detail of a logged RETIRED, from level 8: its record gives back only a little, since the disk is nearly full. */
        public static final long RETURN_LITTLE = -1;

        /** Whether it is what a {@link Probe} gets when mail or its answer has been lost. */
        public boolean answersProbe() {
            return verdict == Verdict.GAP || (verdict == Verdict.SAVED && detail == 0);
        }
    }

    /** A sweep's question to the sender of an idle lane. */
    @Tag(ASK_MARK)
    record AskMark(String receiver, Place place) implements Body {}

    @Tag(MARK)
    record Mark(String sender, long mark) implements Body {}

    /** A client's request. */
    @Tag(5)
    record Query(Ticket ticket, AgentRequest.Op op) implements Body {}

    /** Asks whether a sender's mail has been saved, through {@code seq}. */
    @Tag(6)
    record Probe(String sender, long seq, long round, Place origin) implements Awaited {}

    /** Asks for a {@link RouteFrame.Room}, for that sender or, if it is empty, for any in the group. */
    @Tag(7)
    record RoomRequest(int group, String sender) implements Body {}

    /**
     * Asks that a sender's unsaved mail up to {@code through} never be saved.
     *
     * @param creations the numbers of those letters that would create their receiver
     * @param first the oldest of those letters, if it may have created its receiver already. Such a letter is saved, not barred
     */
    @Tag(10)
    record Bar(
            String sender,
            Place origin,
            long through,
            List<Long> creations,
            @Since(Bar.FIRST_LEVEL) Entry.@Nullable Letter first)
            implements Body {
        public static final int FIRST_LEVEL = 7;

        /** The same for only the mail before that number. */
        public Bar before(long seq) {
            return new Bar(sender, origin, seq - 1, List.of(), null);
        }
    }

    /** Of the mail up to {@code through}, that up to {@code saved} is saved, and the rest never will be. */
    @Tag(11)
    record Barred(String receiver, long through, long saved) implements Body {}

    /**
     * The addressee's mail to {@code receiver} is passed on to an agent that is too slow for it.
     *
     * @param reach how many agents this word may still slow, or 0 once the mail flows again
     */
    @Tag(21)
    record SlowDown(String receiver, int reach) implements Body {}

    /** That host's process ended itself while the addressee was at work. */
    @Tag(25)
    @Since(Crash.LEVEL)
    record Crashed(String host, Crash crash) implements Body {}

    /** That depot keeps the addressee's command as unknown, and is to hear if it has been resolved, or if that attempt is over. */
    @Tag(30)
    @Since(8)
    record AskResolved(
            int depot, long number, String id, @Since(9) int attempt) implements Body {}
}
