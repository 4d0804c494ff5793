package dev.hopmail.core.depot.state;

import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a batch of records or frames is about to touch, and changes nothing. Handled one by one, each would wait for a
 * chain of cache misses. Here each pass reads one link of every chain, in a loop so short that the processor overlaps the
 * misses of dozens of agents.
 *
 * <pre>index -> resident -> its parts and its session -> their arrays and what they hold</pre>
 */
public final class Lookahead {
    public static final int WIDTH = 64;

    // The parts of an agent that a visit needs.
    private static final int NAME = 1;
    private static final int MAILBOX = 2;
    private static final int LANE = 4;
    private static final int OUTBOX = 8;
    private static final int MEMORY = 16;
    private static final int TIMER = 32;
    private static final int SESSION = 64;
    /** The mail in its outbox. */
    private static final int SENT_MAIL = 128;

    private static final int MOST_VISITS = 2 * WIDTH;

    private final Rules rules;

    // One element for each visit to an agent.
    private final int[] needs = new int[MOST_VISITS];
    /** Its attachment or, if it needs its name, that name's hash. */
    private final long[] keys = new long[MOST_VISITS];

    private final int[] senderHashes = new int[MOST_VISITS];
    private final int[] patchOffsets = new int[MOST_VISITS];
    private int visits;

    // The names whose hints a leader will use.
    private final int[] hintHashes = new int[WIDTH];
    private int hints;

    // Stored, so that the compiler keeps the reads.
    long sink;

    Lookahead(Rules rules) {
        this.rules = rules;
    }

    /** Takes at most {@link #WIDTH} records that are about to be applied, or frames that a leader is about to handle. */
    public void read(List<?> batch) {
        if (batch.size() < 2) {
            return;
        }
        visits = 0;
        hints = 0;
        for (int i = 0; i < batch.size(); i++) {
            plan(batch.get(i));
        }
        sink += readIndexes();
        @Nullable Object[] agents = find();
        sink += readResidents(agents);
        sink += readParts(agents);
        sink += readArrays(agents);
        sink += readQueues(agents);
    }

    private void plan(Object item) {
        if (item instanceof DepotRecord.SaveAndCommit both) {
            planTurn(both.turn(), LANE);
        } else if (item instanceof DepotRecord.Commit commit) {
            planTurn(commit.turn(), commit.turn().input().kind() == Input.Kind.TIMER ? TIMER : 0);
        } else if (item instanceof DepotRecord.Settle settle) {
            visit(settle.attachment(), MAILBOX | OUTBOX | SENT_MAIL);
        } else if (item instanceof HostFrame.Turned turn) {
            visit(turn.attachment(), SESSION);
        } else if (item instanceof Envelope envelope) {
            planEnvelope(envelope);
        } else if (item instanceof DepotRecord.Forget forget) {
            senderHashes[visits] = forget.sender().hashCode();
            visit(forget.attachment(), LANE);
        } else if (item instanceof DepotRecord.Accept accept) {
            planEnvelope(accept.envelope());
        }
    }

    private void planTurn(HostFrame.Turned turn, int inputNeeds) {
        Actions.Encoded actions = turn.actions().encoded();
        senderHashes[visits] = inputNeeds == LANE ? turn.input().key().hashCode() : 0;
        patchOffsets[visits] = actions.patchOffset();
        visit(turn.attachment(), MEMORY | MAILBOX | OUTBOX | SESSION | inputNeeds);
        if (actions.sends()) {
            visit(actions.receiverHash(), NAME | MAILBOX | SESSION);
            hintHashes[hints++] = actions.receiverHash();
        }
    }

    private void planEnvelope(Envelope envelope) {
        int parts = OUTBOX;
        if (envelope.body() instanceof Body.Mail mail) {
            parts = MAILBOX | LANE | SESSION;
            senderHashes[visits] = mail.sender().hashCode();
            hintHashes[hints++] = mail.sender().hashCode();
        } else if (envelope.body() instanceof Body.Response response) {
            parts = OUTBOX | SENT_MAIL;
            hintHashes[hints++] = response.receiver().hashCode();
        } else if (envelope.body() instanceof Body.Mark mark) {
            parts = LANE;
            senderHashes[visits] = mark.sender().hashCode();
        }
        visit(envelope.to().hashCode(), NAME | parts);
    }

    private void visit(long key, int parts) {
        keys[visits] = key;
        needs[visits++] = parts;
    }

    private long readIndexes() {
        DepotState state = rules.state;
        long sum = 0;
        for (int i = 0; i < visits; i++) {
            sum += (needs[i] & NAME) != 0 ? state.peekNamed((int) keys[i]) : state.peekAttached(keys[i]);
        }
        for (int i = 0; i < hints; i++) {
            sum += rules.events.peekHint(hintHashes[i]);
        }
        return sum;
    }

    /** Objects, since a check of their class would read them. In a new array, since an old one would cost a fence each. */
    private @Nullable Object[] find() {
        DepotState state = rules.state;
        @Nullable Object[] agents = new Object[visits];
        for (int i = 0; i < agents.length; i++) {
            agents[i] = (needs[i] & NAME) != 0 ? state.guessNamed((int) keys[i]) : state.guessAttached(keys[i]);
        }
        return agents;
    }

    private static long readResidents(@Nullable Object[] agents) {
        long sum = 0;
        for (Object found : agents) {
            sum += found instanceof Resident agent ? agent.snapshot + (agent.session == null ? 0 : 1) : 0;
        }
        return sum;
    }

    private long readParts(@Nullable Object[] agents) {
        long sum = 0;
        for (int i = 0; i < agents.length; i++) {
            if (agents[i] instanceof Resident agent) {
                int need = needs[i];
                sum += (need & NAME) == 0 ? 0 : agent.name.length();
                sum += (need & MAILBOX) == 0 ? 0 : agent.mailbox().peekHeader();
                sum += (need & LANE) == 0 ? 0 : agent.lanes().size();
                sum += (need & OUTBOX) == 0 ? 0 : agent.outbox().peekHeader();
                sum += (need & MEMORY) == 0 ? 0 : agent.memory().peekHeader() + agent.effects.size();
                sum += (need & SESSION) == 0 || agent.session == null ? 0 : agent.session.peekHeader();
            }
        }
        return sum;
    }

    private long readArrays(@Nullable Object[] agents) {
        long sum = 0;
        for (int i = 0; i < agents.length; i++) {
            if (agents[i] instanceof Resident agent) {
                int need = needs[i];
                sum += (need & LANE) == 0 ? 0 : agent.lanes().peekSlot(senderHashes[i]);
                sum += (need & MEMORY) == 0 ? 0 : agent.memory().peek(patchOffsets[i]);
                sum += (need & TIMER) == 0 ? 0 : agent.memory().peekTimer();
            }
        }
        return sum;
    }

    private long readQueues(@Nullable Object[] agents) {
        long sum = 0;
        for (int i = 0; i < agents.length; i++) {
            if (agents[i] instanceof Resident agent) {
                int need = needs[i];
                sum += (need & MEMORY) == 0 ? 0 : agent.mailbox().peek();
                sum += (need & SENT_MAIL) == 0 ? 0 : agent.outbox().peek();
                sum += (need & LANE) == 0 ? 0 : agent.lanes().peekEntry(senderHashes[i]);
                sum += (need & SESSION) == 0 || agent.session == null ? 0 : agent.session.peekQueues();
            }
        }
        return sum;
    }
}
