package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.leader.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The two-commit path: hands mail to a seated agent's host before it is saved, so that the commit of the turn both
 * saves and applies it. Nothing is acknowledged before that commit, which runs the lane check again. If no turn comes
 * back soon, or the agent leaves its host, the mail is saved by itself after all.
 */
public final class EarlyDelivery {
    private static final int WINDOW = 64;
    private static final int WINDOW_BYTES = 64 << 10;
    private static final int PATIENCE_TICKS = 4;

    /** Mail that a host has and the mailbox does not. */
    public static final class Handed {
        final Resident agent;
        public final Envelope envelope;
        public final Body.Mail mail;
        private final long tick;
        /** A record that would save it has been proposed: its turn, or the mail itself. */
        private boolean proposed;

        private Handed(Resident agent, Envelope envelope, Body.Mail mail, long tick) {
            this.agent = agent;
            this.envelope = envelope;
            this.mail = mail;
            this.tick = tick;
        }

        /** Brings its letter into the cache. The result means nothing. */
        public long peek() {
            return mail.letter().sender().length() + envelope.seek();
        }
    }

    private final GroupContext<DepotRecord> context;
    private final ArrayDeque<Handed> byAge = new ArrayDeque<>();
    private long ticks;

    public EarlyDelivery(GroupContext<DepotRecord> context) {
        this.context = context;
    }

    /** Hands over mail that its lane has not saved, or says that it must be logged. */
    boolean hand(Resident agent, Envelope envelope, Body.Mail mail) {
        AgentSession stay = AgentSession.of(agent);
        Entry.Letter letter = mail.letter();
        long ahead = Lanes.NONE;
        for (Handed other : stay.handed) {
            Entry.Letter earlier = other.mail.letter();
            if (earlier.sender().equals(letter.sender())) {
                if (earlier.seq() == letter.seq()) {
                    return true;
                }
                ahead = earlier.seq();
            }
        }
        boolean next = ahead == Lanes.NONE
                ? agent.lanes().judge(letter.sender(), letter.seq(), mail.prev(), mail.vouched()) == Lanes.Verdict.NEXT
                : letter.seq() > ahead && mail.prev() <= ahead;
        if (!next || envelope.missed() || !receptive(agent, letter.bytes())) {
            // In their order, or this one would be judged early.
            stay.handed.forEach(this::save);
            return false;
        }
        Handed handed = new Handed(agent, envelope, mail, ticks);
        stay.handed.add(handed);
        byAge.add(handed);
        HostSessions.tell(agent, new DepotFrame.Deliver(agent.attachment, letter));
        return true;
    }

    /** Whether its host may be sent a message of that size ahead of its saving. */
    static boolean receptive(Resident agent, int bytes) {
        AgentSession stay = AgentSession.of(agent);
        return bytes <= WINDOW_BYTES
                && stay.loaded
                && !stay.leaving
                && stay.host != null
                && stay.host.inSession()
                && !agent.mailbox().hasUnsent()
                && (stay.delivered + stay.handed.size() == 0 || stay.host.deliveries.hasRoom())
                && stay.delivered + stay.handed.size() + stay.previews.size() < WINDOW
                && agent.wantedHost.isEmpty()
                && !agent.mailbox().closed()
                && !agent.health.careful();
    }

    static boolean hasMailFrom(Resident agent, String sender) {
        return AgentSession.of(agent).handed.find(handed -> handed.mail.sender().equals(sender)) != null;
    }

    /** The record for a turn. Only what this leader handed over may be consumed unsaved, whatever a host claims. */
    public DepotRecord recordFor(Resident agent, HostFrame.Turned turn) {
        Handed handed = find(agent, turn.input());
        if (handed == null) {
            DepotRecord previewed = EarlyPosts.recordFor(agent, turn);
            return previewed != null ? previewed : new DepotRecord.Commit(turn);
        }
        handed.proposed = true;
        return new DepotRecord.SaveAndCommit(turn, handed.mail.prev(), handed.mail.vouched());
    }

    /** Stops tracking mail that has been saved, one way or the other. Null if it was not handed over. */
    public @Nullable Handed settle(Resident agent, Input input) {
        Handed handed = find(agent, input);
        if (handed != null) {
            AgentSession.of(agent).handed.remove(handed);
            handed.proposed = true;
        }
        return handed;
    }

    private static @Nullable Handed find(Resident agent, Input input) {
        return input.kind() != Input.Kind.ENTRY
                ? null
                : AgentSession.of(agent).handed.find(handed -> input.is(handed.mail.letter()));
    }

    /** The host has lost what it was handed, and any turn on its way will be fenced. */
    public void recall(Resident agent) {
        for (Handed handed : AgentSession.of(agent).handed) {
            handed.proposed = false;
            save(handed);
        }
        AgentSession.of(agent).handed.clear();
        AgentSession.of(agent).previews.clear();
    }

    private void save(Handed handed) {
        if (!handed.proposed) {
            handed.proposed = true;
            context.count(Counter.MESSAGES_EXPRESS_LOGGED);
            context.propose(new DepotRecord.Accept(handed.envelope));
        }
    }

    public void tick() {
        ticks++;
        while (!byAge.isEmpty() && (byAge.getFirst().proposed || ticks - byAge.getFirst().tick >= PATIENCE_TICKS)) {
            save(byAge.remove());
        }
    }
}
