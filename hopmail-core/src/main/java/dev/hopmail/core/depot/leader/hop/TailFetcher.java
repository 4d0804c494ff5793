package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.leader.admission.MemoryGuard;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.Hold;
import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Mailbox;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.mail.Tail;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.parcel.PieceQueue;
import dev.hopmail.core.parcel.SegmentFrame;
import dev.hopmail.core.store.Footprint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the {@link Tail}s of residents' mailboxes, one piece at a time for each. An agent that may soon hop again gets little more
 * than it is about to handle. One that has stayed gets all, so that it no longer depends on other depots.
 */
public final class TailFetcher implements Reviewer {
    private static final int HEADS_PER_PIECE = 4;
    private static final long MOST_PIECE_BYTES = 128 << 10;

    /** From all depots together, since any grant lets one large letter through. */
    private static final long MOST_ASKED_BYTES = 16 << 20;

    /** An agent has stayed once it has rested this many times as long as it takes for its home to be told. */
    private static final int RESTS_PER_STAY = 10;

    private static final long PATIENCE_NANOS = 1_000_000_000L;
    private static final long MOST_PATIENCE_NANOS = 16_000_000_000L;
    private static final long ALERT_NANOS = 5_000_000_000L;
    private static final int MOST_ALERTS = 20;
    private static final int TICKS_PER_REVIEW = 10;

    private enum Phase {
        IDLE,
        /** It waits for credit. */
        QUEUED,
        ASKED,
        PROPOSED
    }

    private static final class Fetch {
        final Resident agent;
        Phase phase = Phase.IDLE;

        /** The depot that has the piece, unless it is idle. */
        int holder;

        /** The credit that its unanswered request has taken. */
        long cost;

        /** The cost of its next letter, if its holder has refused to send that for less. */
        long priceBytes;

        /** Since when it has wanted its next piece. */
        @Nullable
        Long wantedNanos;

        long probeAt;

        /** Whether a probe has followed its latest request. */
        boolean probed;

        long patience = PATIENCE_NANOS;

        Fetch(Resident agent) {
            this.agent = agent;
        }

        Tail tail() {
            return Objects.requireNonNull(agent.mailbox().tail());
        }
    }

    private final GroupContext<DepotRecord> context;
    private final SegmentKeeper keeper;
    private final MemoryGuard memory;

    /** Of every resident that has a tail. */
    private final Map<String, Fetch> fetches = new LinkedHashMap<>();

    private final Map<Integer, PieceQueue<Fetch>> byHolder = new TreeMap<>();
    private long askedBytes;
    private long ticks;

    public TailFetcher(GroupContext<DepotRecord> context, SegmentKeeper keeper, MemoryGuard memory) {
        this.context = context;
        this.keeper = keeper;
        this.memory = memory;
    }

    /** The footprint of the letters that a parcel carries. */
    static int headBytes(GroupContext<?> context) {
        return Math.ceilDiv(context.tuning().pieceBytes(), HEADS_PER_PIECE);
    }

    /** Whether all of its letters are in its tail, and the next can be fetched now. */
    static boolean awaitsLetters(GroupContext<?> context, Resident agent) {
        Tail tail = agent.mailbox().tail();
        return tail != null
                && !agent.mailbox().headHasLetters()
                && context.connected(tail.first().depot());
    }

    @Override
    public boolean review(Resident agent) {
        if (!agent.mailbox().hasTail()) {
            return forget(agent);
        }
        Fetch fetch = fetches.computeIfAbsent(agent.name, _ -> new Fetch(agent));
        if (!enqueue(fetch)) {
            return false;
        }
        serve(fetch.holder);
        return true;
    }

    @Override
    public boolean polls(Resident agent) {
        return agent.mailbox().hasTail() && fetches.containsKey(agent.name);
    }

    /** It has left, or has no tail any more. Says whether it had one. */
    public boolean forget(Resident agent) {
        Fetch fetch = fetches.isEmpty() ? null : fetches.remove(agent.name);
        if (fetch != null) {
            callOff(fetch);
        }
        return fetch != null;
    }

    private boolean enqueue(Fetch fetch) {
        if (fetch.phase != Phase.IDLE) {
            return false;
        } else if (wantedBytes(fetch) == 0) {
            fetch.wantedNanos = null;
            return false;
        }
        fetch.wantedNanos =
                Objects.requireNonNullElse(fetch.wantedNanos, context.env().nanos());
        fetch.phase = Phase.QUEUED;
        fetch.holder = fetch.tail().first().depot();
        queueOf(fetch.holder).add(fetch);
        return true;
    }

    /** The footprint of the piece that it should have now, or 0. */
    private long wantedBytes(Fetch fetch) {
        Resident agent = fetch.agent;
        AgentSession stay = AgentSession.of(agent);
        Mailbox mailbox = agent.mailbox();
        if (stay.leaving || !mailbox.hasTail()) {
            return 0;
        }
        long head = Math.max(1, headBytes(context));
        if (memory.roomForNewWork() < memory.margin()) {
            Hold hold = stay.hold();
            if (hold != null && !hold.timer() && mayFetchForPasses()) {
                return MOST_PIECE_BYTES;
            }
            // Handling mail is what frees room, so that must go on.
            return mailbox.size() == 0 && agent.attachment != 0 ? Math.min(head, Math.max(1, memory.share())) : 0;
        }
        long stayedNanos = context.env().nanos() - stay.sinceNanos;
        if (stayedNanos >= RESTS_PER_STAY * 1_000_000L * context.tuning().restMillis()) {
            return MOST_PIECE_BYTES;
        }
        // No more than it has handled here, so what a hop leaves behind again has cost no more than that did.
        long ahead = Math.min(MOST_PIECE_BYTES, head + mailbox.taken() * Footprint.ENTRY);
        return mailbox.headFootprint() < ahead || !mailbox.headHasLetters() ? ahead : 0;
    }

    private boolean mayFetchForPasses() {
        return memory.mayFetchForPasses() || (askedBytes == 0 && memory.mayFetchOnePiece());
    }

    private PieceQueue<Fetch> queueOf(int holder) {
        return byHolder.computeIfAbsent(holder, _ -> new PieceQueue<>());
    }

    private boolean canAsk(int holder) {
        return holder == context.group() || context.connected(holder);
    }

    /** A holder sends only what it is asked for, so this depot's own grant to it is spent here. */
    private void serve(int holder) {
        if (canAsk(holder) && askedBytes < MOST_ASKED_BYTES) {
            queueOf(holder).serve(context.grantTo(holder), this::ask);
        }
    }

    private boolean ask(Fetch fetch) {
        long bytes = wantedBytes(fetch);
        if (bytes == 0) {
            fetch.phase = Phase.IDLE;
            return false;
        }
        Segment segment = fetch.tail().first();
        Invariant.check(segment.depot() == fetch.holder, "a piece is asked of the depot that has it");
        long letterCost = Credits.cost((int) (segment.bytes() / segment.letters()));
        // A guess, to which the holder keeps. Its margin spares letters of about one size a second request.
        long guess = letterCost * Math.clamp(bytes / letterCost, 1, segment.letters()) + letterCost / 4;
        charge(fetch, Math.max(guess, fetch.priceBytes));
        fetch.phase = Phase.ASKED;
        fetch.probed = false;
        fetch.probeAt = context.env().nanos() + fetch.patience;
        request(fetch, bytes);
        return false;
    }

    private void request(Fetch fetch, long bytes) {
        Segment segment = fetch.tail().first();
        long paid = context.env().levels().has(Feature.BOUNDED_LISTS) ? fetch.cost : 0;
        SegmentFrame.Ask ask = new SegmentFrame.Ask(segment.idFor(fetch.agent.name), segment.next(), bytes, paid);
        if (fetch.holder == context.group()) {
            keeper.cut(ask).ifPresent(piece -> take(context.group(), piece));
        } else {
            context.send(fetch.holder, ask);
        }
    }

    private void charge(Fetch fetch, long bytes) {
        fetch.cost += bytes;
        askedBytes += bytes;
        queueOf(fetch.holder).charge(bytes);
    }

    private void callOff(Fetch fetch) {
        if (fetch.phase != Phase.IDLE) {
            queueOf(fetch.holder).remove(fetch);
            charge(fetch, -fetch.cost);
            fetch.phase = Phase.IDLE;
        }
    }

    public void take(int holder, SegmentFrame.Piece piece) {
        context.took(holder, piece.cost());
        Fetch fetch = fetches.get(piece.segment().agent());
        if (fetch == null
                || fetch.phase != Phase.ASKED
                || !fetch.tail().isAt(piece.segment().number(), piece.from())) {
            return;
        }
        if (piece.letters().isEmpty()) {
            fetch.priceBytes = Math.max(fetch.priceBytes, piece.priceBytes());
            if (fetch.probed || piece.priceBytes() > fetch.cost) {
                // The request paid too little, or it or its answer was lost. The next tick asks again.
                callOff(fetch);
                var _ = enqueue(fetch);
            }
            return;
        }
        fetch.wantedNanos = null;
        fetch.patience = PATIENCE_NANOS;
        fetch.priceBytes = 0;
        if (AgentSession.of(fetch.agent).leaving) {
            // It would be logged behind the departure, for nothing.
            callOff(fetch);
            return;
        }
        fetch.phase = Phase.PROPOSED;
        context.propose(new DepotRecord.Fetched(piece));
    }

    /** Its piece has been applied. The caller must have it reviewed. */
    public void fetched(Resident agent) {
        Fetch fetch = fetches.get(agent.name);
        if (fetch != null) {
            callOff(fetch);
        }
    }

    /** What was asked of that group has been lost. */
    public void leaderChanged(int group) {
        for (Fetch fetch : fetches.values()) {
            if (fetch.phase == Phase.ASKED && fetch.holder == group) {
                callOff(fetch);
                var _ = enqueue(fetch);
            }
        }
    }

    public void tick() {
        if (fetches.isEmpty()) {
            return;
        }
        if (++ticks % TICKS_PER_REVIEW == 0) {
            fetches.values().forEach(this::look);
        }
        byHolder.keySet().forEach(this::serve);
    }

    private void look(Fetch fetch) {
        if (fetch.phase == Phase.ASKED && !canAsk(fetch.holder)) {
            callOff(fetch);
        } else if (fetch.phase == Phase.ASKED && context.env().nanos() - fetch.probeAt >= 0) {
            probe(fetch);
        }
        var _ = enqueue(fetch);
    }

    /** The piece may only be slow, and a second copy would make the line slower still. */
    private void probe(Fetch fetch) {
        fetch.patience = Math.min(2 * fetch.patience, MOST_PATIENCE_NANOS);
        fetch.probeAt = context.env().nanos() + fetch.patience;
        fetch.probed = true;
        request(fetch, 0);
    }

    public void addAlerts(List<DepotStatus.Alert> alerts) {
        long now = context.env().nanos();
        fetches.values().stream()
                .filter(fetch -> fetch.wantedNanos != null && now - fetch.wantedNanos > ALERT_NANOS)
                .limit(MOST_ALERTS)
                .forEach(fetch -> alerts.add(new DepotStatus.Alert(
                        "mail-held",
                        fetch.agent.name,
                        "its mail waits for depot " + fetch.holder + ", where it left "
                                + fetch.tail().first().letters() + " messages when it hopped")));
    }
}
