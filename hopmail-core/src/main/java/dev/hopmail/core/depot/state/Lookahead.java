package dev.hopmail.core.depot.state;

import dev.hopmail.api.Limits;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.store.Arena;
import dev.hopmail.core.uplink.ActionReader;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.ParsedAction;
import java.util.Collection;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a batch of records or frames is about to touch, and changes nothing. Handled one by one, each would wait for a
 * chain of cache misses. Here each pass reads one link of every chain, in a loop so short that the processor overlaps the
 * misses of dozens of agents.
 *
 * <pre>index -> resident -> its tables, its oldest mail and its session -> a lane, a patched value</pre>
 */
public final class Lookahead {
    public static final int WIDTH = 64;

    // The parts of an agent that a visit needs besides its header.
    /** It is found by its name's hash, not by its attachment. */
    public static final int NAME = 1;
    /** Its oldest entry. */
    public static final int MAILBOX = 2;

    public static final int LANE = 4;
    /** Its oldest letter. */
    public static final int OUTBOX = 8;

    public static final int SESSION = 16;

    private static final int VALUES = 32;
    private static final int TIMER = 64;
    /** It gets a letter from the agent of the visit before, which needs that one's name. */
    private static final int FROM_PREVIOUS = 128;

    private static final int TURN = 256;

    private static final int MOST_VISITS = 2 * WIDTH;

    private final Rules rules;
    private final Arena arena;

    // One element for each visit to an agent.
    private final int[] needs = new int[MOST_VISITS];
    /** Its attachment or, if it needs its name, that name's hash. */
    private final long[] keys = new long[MOST_VISITS];
    /** The hash of a lane's sender, or of a timer's name. */
    private final int[] inputHashes = new int[MOST_VISITS];
    /** A turn's place in its window. */
    private final int[] records = new int[MOST_VISITS];

    private int visits;

    // The names whose hints a leader will use.
    private final int[] hintHashes = new int[MOST_VISITS];
    private int hints;

    // Stored, so that the compiler keeps the reads.
    long sink;

    Lookahead(Rules rules) {
        this.rules = rules;
        this.arena = rules.state.totals.mail.arena;
    }

    /** Plans a visit, of at most twice {@link #WIDTH} before each {@link #read}. The hash matters only with {@link #LANE}. */
    public void visit(long key, int parts, int senderHash) {
        keys[visits] = key;
        inputHashes[visits] = senderHash;
        needs[visits++] = parts;
    }

    /** Plans a look at the leader's hint for the name with that hash, as often as {@link #visit}. */
    public void hint(int nameHash) {
        hintHashes[hints++] = nameHash;
    }

    /** Makes the visits that have been planned. */
    public void read() {
        if (visits > 1) {
            readAgents(null);
        }
        visits = 0;
        hints = 0;
    }

    /** An entry has left the cache while it waited for its commit, and parsing skips too much of it to be foreseen. */
    void readBytes(byte[] bytes, int from, int length) {
        int sum = 0;
        for (int at = from; at < from + length; at += Arena.UNIT_BYTES) {
            sum += bytes[at];
        }
        sink += sum;
    }

    /** Reads the first {@link #WIDTH} of those agents, which a snapshot is about to take. The result means nothing. */
    static long readForSnapshot(DepotState state, Collection<Resident> agents) {
        long sum = 0;
        Iterator<Resident> headers = agents.iterator();
        for (int i = 0; i < WIDTH && headers.hasNext(); i++) {
            Resident agent = headers.next();
            sum += agent.peekMailHeader() + agent.peekHeader();
        }
        Iterator<Resident> rest = agents.iterator();
        for (int i = 0; i < WIDTH && rest.hasNext(); i++) {
            Resident agent = rest.next();
            sum += state.awaitsSnapshot(agent) ? agent.foreseeAll() : 0;
        }
        return sum + state.totals.mail.arena.readAhead();
    }

    /** Takes records that are about to be applied. */
    void read(RecordWindow window) {
        visits = 0;
        hints = 0;
        int session = rules.listening() ? SESSION : 0;
        for (int i = 0; i < window.size(); i++) {
            ParsedRecord record = window.record(i);
            records[visits] = i;
            switch (record.type) {
                case ParsedRecord.TURN -> planTurn(record, session);
                case ParsedRecord.SETTLE -> visit(record.attachment, OUTBOX, 0);
                case ParsedRecord.FORGET -> visit(record.attachment, LANE, record.keyHash);
                default -> {
                    if (window.decoded(i) instanceof DepotRecord.Accept accept) {
                        planEnvelope(accept.envelope());
                    }
                }
            }
        }
        if (visits > 1) {
            readAgents(window);
        }
        visits = 0;
        hints = 0;
    }

    private void planTurn(ParsedRecord turn, int session) {
        int parts = TURN | session | (turn.inputKind() == Input.Kind.TIMER ? TIMER : turn.unsaved ? LANE : MAILBOX);
        visit(turn.attachment, parts | (turn.write < 0 ? 0 : VALUES) | (turn.send < 0 ? 0 : OUTBOX), turn.keyHash);
        if (turn.send >= 0) {
            int receiverHash = turn.action(turn.send).nameHash;
            visit(receiverHash, NAME | FROM_PREVIOUS | session, 0);
            if (session != 0) {
                hint(receiverHash);
            }
        }
    }

    private void planEnvelope(Envelope envelope) {
        int parts = 0;
        int senderHash = 0;
        if (envelope.body() instanceof Body.Mail mail) {
            parts = LANE | SESSION;
            senderHash = mail.sender().hashCode();
            hint(senderHash);
        } else if (envelope.body() instanceof Body.Response response) {
            parts = OUTBOX;
            hint(response.receiver().hashCode());
        } else if (envelope.body() instanceof Body.Mark mark) {
            parts = LANE;
            senderHash = mark.sender().hashCode();
        }
        visit(envelope.to().hashCode(), NAME | parts, senderHash);
    }

    private void readAgents(@Nullable RecordWindow window) {
        sink += readIndexes();
        @Nullable Object[] agents = find();
        sink += readHeaders(agents);
        for (int i = 0; i < agents.length; i++) {
            if (agents[i] instanceof Resident agent) {
                foreseeBlocks(agent, i, window);
            }
        }
        sink += arena.readAhead() + readNamesAndSessions(agents);
        for (int i = 0; i < agents.length; i++) {
            if (agents[i] instanceof Resident agent) {
                foreseeItems(agent, i, window);
            }
        }
        sink += arena.readAhead() + (rules.listening() ? readSessionsMail(agents) : 0);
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

    private long readHeaders(@Nullable Object[] agents) {
        boolean leading = rules.listening();
        long sum = 0;
        for (int i = 0; i < agents.length; i++) {
            if (agents[i] instanceof Resident agent) {
                sum += agent.peekMailHeader();
                if ((needs[i] & (TURN | SESSION)) != 0) {
                    sum += agent.peekHeader() + (leading ? agent.peekRest() : 0);
                }
            }
        }
        return sum;
    }

    private void foreseeBlocks(Resident agent, int visit, @Nullable RecordWindow window) {
        int need = needs[visit];
        if (window != null && rules.state.awaitsSnapshot(agent)) {
            sink += agent.foreseeAll();
        }
        if ((need & LANE) != 0) {
            agent.lanes().foreseeSlot(inputHashes[visit]);
        } else if ((need & MAILBOX) != 0) {
            agent.mailbox().foresee();
        } else if ((need & TIMER) != 0) {
            agent.memory().foreseeTimer(inputHashes[visit]);
        }
        if ((need & OUTBOX) != 0) {
            agent.outbox().foresee();
        }
        if ((need & VALUES) != 0 && window != null) {
            ParsedRecord turn = window.record(records[visit]);
            agent.memory().foreseeValue(turn.action(turn.write).nameHash);
        }
    }

    private void foreseeItems(Resident agent, int visit, @Nullable RecordWindow window) {
        if ((needs[visit] & LANE) != 0) {
            agent.lanes().foreseeLane(inputHashes[visit]);
        }
        if ((needs[visit] & VALUES) != 0 && window != null && !agent.memory().isSmall()) {
            ParsedRecord turn = window.record(records[visit]);
            ParsedAction write = turn.action(turn.write);
            int offset = write.kind() == ActionReader.Kind.PATCH ? Math.clamp(write.offset, 0, Limits.STATE_BYTES) : 0;
            int block = agent.memory().blockOf(window.name(write));
            arena.foresee(block, offset);
            arena.foresee(block, offset + write.dataLength - Integer.signum(write.dataLength));
        }
    }

    private long readNamesAndSessions(@Nullable Object[] agents) {
        long sum = 0;
        for (int i = 0; i < agents.length; i++) {
            if (agents[i] instanceof Resident agent) {
                int need = needs[i];
                sum += (need & NAME) == 0 ? 0 : agent.peekName();
                sum += (need & FROM_PREVIOUS) != 0 && agents[i - 1] instanceof Resident sender ? sender.peekName() : 0;
                sum += (need & SESSION) == 0 || agent.session == null ? 0 : agent.session.peekHeader();
                sum += (need & (TURN | SESSION)) == (TURN | SESSION) ? agent.name.length() : 0;
            }
        }
        return sum;
    }

    private long readSessionsMail(@Nullable Object[] agents) {
        long sum = 0;
        for (int i = 0; i < agents.length; i++) {
            if ((needs[i] & SESSION) != 0 && agents[i] instanceof Resident agent && agent.session != null) {
                sum += agent.session.peekQueues();
            }
        }
        return sum;
    }
}
