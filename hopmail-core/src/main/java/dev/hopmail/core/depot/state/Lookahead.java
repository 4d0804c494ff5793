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
 * misses of dozens of agents. Each pass has its own list of visits, since a test of what a visit needs would be mispredicted.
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

    /** The unsaved mail that its session has handed to its host. */
    public static final int HANDED = 32;

    private static final int MOST_VISITS = 2 * WIDTH;

    /** Some of the visits, by their numbers. */
    private static final class Visits {
        final int[] numbers = new int[MOST_VISITS + 1];
        int size;

        void addIf(boolean wanted, int visit) {
            numbers[size] = visit;
            size += wanted ? 1 : 0;
        }
    }

    private final Rules rules;
    private final Arena arena;

    // One element for each visit to an agent.

    /** Its attachment or, if it needs its name, that name's hash. */
    private final long[] keys = new long[MOST_VISITS];
    /** The hash of a lane's sender, or of a timer's name. */
    private final int[] inputHashes = new int[MOST_VISITS];
    /** A turn's place in its window. */
    private final int[] records = new int[MOST_VISITS];

    private int visits;

    private final Visits byAttachment = new Visits();
    private final Visits byName = new Visits();
    private final Visits toMailbox = new Visits();
    private final Visits toOutbox = new Visits();
    private final Visits toLane = new Visits();
    private final Visits toSession = new Visits();
    private final Visits toHanded = new Visits();
    private final Visits toTimer = new Visits();
    private final Visits toValues = new Visits();
    /** Each follows the visit of the turn that sends to it. */
    private final Visits toReceiver = new Visits();

    private final Visits[] lists = {
        byAttachment, byName, toMailbox, toOutbox, toLane, toSession, toHanded, toTimer, toValues, toReceiver
    };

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
        byAttachment.addIf((parts & NAME) == 0, visits);
        byName.addIf((parts & NAME) != 0, visits);
        toMailbox.addIf((parts & MAILBOX) != 0, visits);
        toOutbox.addIf((parts & OUTBOX) != 0, visits);
        toLane.addIf((parts & LANE) != 0, visits);
        toSession.addIf((parts & SESSION) != 0, visits);
        toHanded.addIf((parts & HANDED) != 0, visits);
        visits++;
    }

    /** Plans a look at the leader's hint for the name with that hash, as often as {@link #visit}. */
    public void hint(int nameHash) {
        hintHashes[hints++] = nameHash;
    }

    /** Makes the visits that have been planned. */
    public void read() {
        readAgents(null);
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
        forget();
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
        readAgents(window);
    }

    private void planTurn(ParsedRecord turn, int session) {
        boolean timer = turn.inputKind() == Input.Kind.TIMER;
        toTimer.addIf(timer, visits);
        toValues.addIf(turn.write >= 0, visits);
        int handed = session == 0 ? 0 : HANDED;
        visit(turn.attachment, session | OUTBOX | (turn.unsaved ? LANE | handed : MAILBOX), turn.keyHash);
        if (turn.send >= 0) {
            int receiverHash = turn.action(turn.send).nameHash;
            toReceiver.addIf(true, visits);
            visit(receiverHash, NAME | session, 0);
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
        if (visits > 1) {
            sink += readIndexes();
            @Nullable Object[] agents = find();
            sink += readHeaders(agents);
            foreseeMail(agents);
            if (window != null) {
                sink += foreseeState(agents, window);
            }
            sink += arena.readAhead() + readSessions(agents);
            foreseeLanes(agents);
            if (window != null) {
                foreseePatches(agents, window);
            }
            sink += readSessionsMail(agents) + arena.readAhead() + readSenders(agents);
        }
        forget();
    }

    private void forget() {
        visits = 0;
        hints = 0;
        for (Visits list : lists) {
            list.size = 0;
        }
    }

    private long readIndexes() {
        DepotState state = rules.state;
        long sum = 0;
        for (int i = 0; i < byAttachment.size; i++) {
            sum += state.peekAttached(keys[byAttachment.numbers[i]]);
        }
        for (int i = 0; i < byName.size; i++) {
            sum += state.peekNamed((int) keys[byName.numbers[i]]);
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
        for (int i = 0; i < byAttachment.size; i++) {
            agents[byAttachment.numbers[i]] = state.guessAttached(keys[byAttachment.numbers[i]]);
        }
        for (int i = 0; i < byName.size; i++) {
            agents[byName.numbers[i]] = state.guessNamed((int) keys[byName.numbers[i]]);
        }
        return agents;
    }

    private long readHeaders(@Nullable Object[] agents) {
        long sum = 0;
        for (Object found : agents) {
            sum += found instanceof Resident agent ? agent.peekMailHeader() : 0;
        }
        for (int i = 0; i < toValues.size; i++) {
            sum += agents[toValues.numbers[i]] instanceof Resident agent ? agent.peekHeader() : 0;
        }
        for (int i = 0; i < toSession.size; i++) {
            sum += agents[toSession.numbers[i]] instanceof Resident agent ? agent.peekHeader() + agent.peekRest() : 0;
        }
        return sum;
    }

    private void foreseeMail(@Nullable Object[] agents) {
        for (int i = 0; i < toLane.size; i++) {
            if (agents[toLane.numbers[i]] instanceof Resident agent) {
                agent.lanes().foreseeSlot(inputHashes[toLane.numbers[i]]);
            }
        }
        for (int i = 0; i < toMailbox.size; i++) {
            if (agents[toMailbox.numbers[i]] instanceof Resident agent) {
                agent.mailbox().foresee();
            }
        }
        for (int i = 0; i < toOutbox.size; i++) {
            if (agents[toOutbox.numbers[i]] instanceof Resident agent) {
                agent.outbox().foresee();
            }
        }
    }

    private long foreseeState(@Nullable Object[] agents, RecordWindow window) {
        for (int i = 0; i < toTimer.size; i++) {
            if (agents[toTimer.numbers[i]] instanceof Resident agent) {
                agent.memory().foreseeTimer(inputHashes[toTimer.numbers[i]]);
            }
        }
        for (int i = 0; i < toValues.size; i++) {
            if (agents[toValues.numbers[i]] instanceof Resident agent) {
                agent.memory().foreseeValue(firstWrite(window, toValues.numbers[i]).nameHash);
            }
        }
        long sum = 0;
        for (int i = 0; i < toReceiver.size; i++) {
            int visit = toReceiver.numbers[i];
            if (agents[visit] instanceof Resident receiver && agents[visit - 1] instanceof Resident sender) {
                sum += receiver.peekName() + sender.peekName();
            }
        }
        for (int i = 0; rules.state.snapshotting() && i < agents.length; i++) {
            sum += agents[i] instanceof Resident agent && rules.state.awaitsSnapshot(agent) ? agent.foreseeAll() : 0;
        }
        return sum;
    }

    private ParsedAction firstWrite(RecordWindow window, int visit) {
        ParsedRecord turn = window.record(records[visit]);
        return turn.action(turn.write);
    }

    private void foreseeLanes(@Nullable Object[] agents) {
        for (int i = 0; i < toLane.size; i++) {
            if (agents[toLane.numbers[i]] instanceof Resident agent) {
                agent.lanes().foreseeLane(inputHashes[toLane.numbers[i]]);
            }
        }
    }

    private void foreseePatches(@Nullable Object[] agents, RecordWindow window) {
        for (int i = 0; i < toValues.size; i++) {
            if (agents[toValues.numbers[i]] instanceof Resident agent
                    && !agent.memory().isSmall()) {
                ParsedAction write = firstWrite(window, toValues.numbers[i]);
                int offset =
                        write.kind() == ActionReader.Kind.PATCH ? Math.clamp(write.offset, 0, Limits.STATE_BYTES) : 0;
                int block = agent.memory().blockOf(window.name(write));
                arena.foresee(block, offset);
                arena.foresee(block, offset + Math.max(0, write.dataLength - 1));
            }
        }
    }

    private long readSessions(@Nullable Object[] agents) {
        long sum = 0;
        for (int i = 0; i < toSession.size; i++) {
            if (agents[toSession.numbers[i]] instanceof Resident agent && agent.session != null) {
                sum += agent.session.peekHeader() + agent.peekName() + agent.name.length();
            }
        }
        return sum;
    }

    private long readSenders(@Nullable Object[] agents) {
        long sum = 0;
        for (int i = 0; i < toHanded.size; i++) {
            if (agents[toHanded.numbers[i]] instanceof Resident agent && agent.session != null) {
                sum += agent.session.peekSender();
            }
        }
        return sum;
    }

    private long readSessionsMail(@Nullable Object[] agents) {
        long sum = 0;
        for (int i = 0; i < toHanded.size; i++) {
            if (agents[toHanded.numbers[i]] instanceof Resident agent && agent.session != null) {
                sum += agent.session.peekQueues();
            }
        }
        return sum;
    }
}
