package dev.hopmail.core.roster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.BridgeNotes;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.List;

/** Decides changes to the notes that bridges keep in the roster, and tells of bridges that have fallen silent. */
final class BridgeDesk {
    static final int MOST_CHARS = 512;
    static final int MOST_NOTES_OF_A_NAME = 4_096;

    private static final long SILENCE_MICROS = 45_000_000;
    /** So that a bridge whose machine has gone for good needs no operator. */
    private static final long FORGOTTEN_MICROS = 86_400_000_000L;

    private static final int MOST_ALERTS = 20;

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
        // Bridges of one group share a pulse, so none knows its last text.
        boolean pulse = decision.state.knowsSpools()
                && swap.key().contains(BridgeNotes.PULSE)
                && (swap.next() + swap.expected()).equals(BridgeNotes.RUNS);
        String next = pulse && !swap.next().isEmpty() ? Long.toString(decision.micros) : swap.next();
        if (!(pulse || present.equals(swap.expected())) || present.equals(next)) {
            return new RosterAnswer.BridgeNote(present);
        }
        if (present.isEmpty() && notes.countUnder(name + "/") >= MOST_NOTES_OF_A_NAME) {
            throw new IllegalArgumentException("the bridges of " + name + " have used " + MOST_NOTES_OF_A_NAME
                    + " client ids and topics, which is the most for one name");
        }
        decision.records.add(new RosterRecord.BridgeNoted(swap.key(), next));
        return new RosterAnswer.BridgeNote(next);
    }

    /** A new leader first gives bridges time to reach it. No bridge serves a drill. */
    static void addAlerts(RosterState state, long nowMicros, long ledNanos, List<DepotStatus.Alert> alerts) {
        if (ledNanos / 1_000 < SILENCE_MICROS || state.map().drill()) {
            return;
        }
        state.bridges.pulses().entrySet().stream()
                .filter(pulse -> nowMicros - pulse.getValue() > SILENCE_MICROS
                        && nowMicros - pulse.getValue() < FORGOTTEN_MICROS)
                .limit(MOST_ALERTS)
                .forEach(pulse -> alerts.add(new DepotStatus.Alert(
                        "bridge-silent",
                        pulse.getKey().replace(BridgeNotes.PULSE, " "),
                        "it has not reached the roster for " + (nowMicros - pulse.getValue()) / 1_000_000
                                + " s, and was not stopped in order. Its records may wait. See its log")));
    }
}
