package dev.hopmail.core.depot.state;

import dev.hopmail.api.Arrival;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.store.Name;
import org.jspecify.annotations.Nullable;

/**
 * The message that created an agent, until it is handled. No other sender's may pass it.
 *
 * @param saved false while it follows behind its creator's earlier mail. Other mail then waits with its senders, where it cannot take
 *     the room that the creator needs
 */
public record FirstMessage(String creator, long seq, boolean saved) {
    public static final int LEVEL = 7;

    static @Nullable FirstMessage of(Newborn newborn) {
        if (newborn.records() != null && newborn.records().op() instanceof AgentRequest.Ingest ingest) {
            // A new mailbox keeps the number 1 for a client's.
            return new FirstMessage("@" + ingest.source(), 2, true);
        }
        return newborn.awaitedSeq() == 0
                ? null
                : new FirstMessage(
                        newborn.creator(),
                        newborn.awaitedSeq(),
                        !newborn.letters().isEmpty());
    }

    /** Whether that sender's mail must not be saved yet. A closed mailbox saves nothing, and so has nothing to keep in order. */
    public static boolean holdsBack(Resident agent, String sender) {
        FirstMessage first = agent.awaitedFirst;
        return first != null
                && !first.saved
                && !first.creator.equals(sender)
                && !agent.mailbox().closed();
    }

    /** False only if the mailbox may be handled out of its order. */
    public static boolean mayBeUnhandled(Resident agent) {
        FirstMessage first = agent.awaitedFirst;
        if (first == null) {
            return hasMailFromItsBirth(agent);
        }
        // It may have been skipped or purged.
        StoredEntry oldest = agent.mailbox().oldestFrom(first.creator);
        return oldest != null && oldest.seq() <= first.seq;
    }

    /** A client's needs no record, since it alone has the number 1. An agent's has none if it is from below this level. */
    private static boolean hasMailFromItsBirth(Resident agent) {
        StoredEntry oldest = agent.mailbox().entries().findFirst().orElse(null);
        AgentInfo.Hop birth = agent.trail().getFirst();
        return oldest != null
                && oldest.isLetter()
                && (oldest.fromOutside()
                        ? oldest.seq() == 1
                        : birth.cause() == Arrival.Cause.CREATED && oldest.sentMicros() <= birth.micros());
    }

    /** That sender's mail is saved through that number. */
    static void saved(Resident agent, Name sender, long seq) {
        FirstMessage first = agent.awaitedFirst;
        if (first != null && first.isAwaitedAmong(sender.toString(), seq)) {
            agent.awaitedFirst = new FirstMessage(first.creator, first.seq, true);
        }
    }

    /** A turn on that entry has committed. Only notices and the creator's earlier mail can have come before the first message. */
    static void handled(Resident agent, Name sender, long seq) {
        FirstMessage first = agent.awaitedFirst;
        if (first != null && sender.length() > 0 && (seq >= first.seq || !first.creator.equals(sender.toString()))) {
            agent.awaitedFirst = null;
        }
    }

    /** Its number, if that bar's sender has it and it can still be saved, or else {@link Lanes#NONE}. */
    static long awaitedAmong(Resident agent, Body.Bar bar) {
        FirstMessage first = agent.awaitedFirst;
        return first != null
                        && first.isAwaitedAmong(bar.sender(), bar.through())
                        && bar.creations().contains(first.seq)
                        && !agent.mailbox().closed()
                ? first.seq
                : Lanes.NONE;
    }

    static void barred(Resident agent, Body.Bar bar) {
        if (agent.awaitedFirst != null && agent.awaitedFirst.isAwaitedAmong(bar.sender(), bar.through())) {
            agent.awaitedFirst = null;
        }
    }

    private boolean isAwaitedAmong(String sender, long through) {
        return !saved && creator.equals(sender) && through >= seq;
    }
}
