package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Lookahead;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.uplink.HostFrame;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Judges a host's offer. A copy is kept if every turn of it has committed. A district stands still until all its offers
 * are judged, so this reads each agent once, in batches whose waits for memory overlap. See journal/large-depots.md.
 */
final class KeptCopies {
    private final DepotState state;
    private final HostSession session;
    private final HostFrame.Offer offer;
    private final boolean firstSession;
    private final BitSet copies;
    private final BitSet seats;
    private final List<Resident> toResume = new ArrayList<>();

    /** In a leader's first session with the host, a kept agent that is at rest needs nothing more, and is marked as loaded here. */
    KeptCopies(DepotState state, HostSession session, HostFrame.Offer offer, boolean firstSession, Runnable progress) {
        this.state = state;
        this.session = session;
        this.offer = offer;
        this.firstSession = firstSession;
        copies = new BitSet(offer.copies());
        seats = new BitSet(session.agents.size());
        for (int from = 0; from < offer.copies(); from += Lookahead.WIDTH) {
            judgeBatch(from, Math.min(Lookahead.WIDTH, offer.copies() - from), progress);
        }
    }

    private void judgeBatch(int from, int count, Runnable progress) {
        long[] attachments = new long[count];
        for (int i = 0; i < count; i++) {
            attachments[i] = offer.attachment(from + i);
        }
        @Nullable Resident[] agents = state.attached(attachments);
        for (int i = 0; i < count; i++) {
            progress.run();
            judge(from + i, agents[i]);
        }
    }

    private void judge(int copy, @Nullable Resident agent) {
        if (agent != null && offer.turns(copy) == agent.turns) {
            AgentSession stay = AgentSession.of(agent);
            if (stay.host == session) {
                copies.set(copy);
                seats.set(stay.seat);
                keep(agent, stay);
            }
        }
    }

    private void keep(Resident agent, AgentSession stay) {
        if (firstSession && agent.atRest() && !stay.timersWait()) {
            stay.loaded = true;
        } else {
            toResume.add(agent);
        }
    }

    /** One for each copy of the offer, which is set if that is kept. */
    byte[] bits() {
        return copies.toByteArray();
    }

    /** The kept agents that have yet to be marked as loaded, and given their work. */
    List<Resident> toResume() {
        return toResume;
    }

    /** The host's other agents. Those that have work before them come first. */
    List<Resident> withoutCopy() {
        List<Resident> busy = new ArrayList<>();
        List<Resident> resting = new ArrayList<>();
        for (int seat = seats.nextClearBit(0); seat < session.agents.size(); seat = seats.nextClearBit(seat + 1)) {
            Resident agent = session.agents.get(seat);
            (agent.atRest() ? resting : busy).add(agent);
        }
        busy.addAll(resting);
        return busy;
    }
}
