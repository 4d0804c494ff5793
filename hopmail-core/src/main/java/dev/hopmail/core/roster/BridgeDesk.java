package dev.hopmail.core.roster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.BridgeNotes;
import dev.hopmail.core.roster.state.RosterRecord;

/** Decides changes to the notes that bridges keep in the roster. */
final class BridgeDesk {
    static final int MOST_CHARS = 512;
    static final int MOST_NOTES_OF_A_NAME = 4_096;

    private BridgeDesk() {}

    static RosterAnswer.BridgeNote swap(Decision decision, RosterRequest.SwapBridgeNote swap) {
        if (swap.key().length() > MOST_CHARS || swap.next().length() > MOST_CHARS) {
            throw new IllegalArgumentException(
                    "a bridge's note and its key may each have " + MOST_CHARS + " characters");
        }
        String name = swap.key().substring(0, Math.max(0, swap.key().indexOf('/')));
        String caller = decision.caller;
        if (!name.equals(caller)
                && decision.state.map().grants().stream().noneMatch(grant -> grant.coversSource(caller, swap.key()))) {
            throw new HopmailException(
                    Problem.DENIED,
                    caller + " may not send under the name " + name + "; an admin can allow that with: hopmail allow "
                            + caller + " --source " + name);
        }
        BridgeNotes notes = decision.state.bridges;
        String present = notes.get(swap.key());
        if (!present.equals(swap.expected()) || present.equals(swap.next())) {
            return new RosterAnswer.BridgeNote(present);
        }
        if (present.isEmpty() && notes.countUnder(name + "/") >= MOST_NOTES_OF_A_NAME) {
            throw new IllegalArgumentException("the bridges of " + name + " have used " + MOST_NOTES_OF_A_NAME
                    + " client ids and topics, which is the most for one name");
        }
        decision.records.add(new RosterRecord.BridgeNoted(swap.key(), swap.next()));
        return new RosterAnswer.BridgeNote(swap.next());
    }
}
