package dev.hopmail.core.depot.leader;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.EnvelopePool;
import dev.hopmail.core.depot.leader.host.PooledEnvelope;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.leader.mail.LoneLetters;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Lookahead;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.node.FrameBytes;
import dev.hopmail.core.route.EnvelopeBytes;
import dev.hopmail.core.uplink.ActionReader;
import dev.hopmail.core.uplink.TurnBytes;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns and envelopes wait here for the end of their burst, so that their agents can be read ahead together. */
public final class Intake {
    private static final int SPARES_AHEAD = 16;

    private final DepotState state;
    private final Lookahead lookahead;
    private final EnvelopePool pool;
    private final BiConsumer<Uplinks.Uplink, TurnBytes> takeTurn;
    private final Consumer<PooledEnvelope> takeEnvelope;
    private final ActionReader reader = new ActionReader();

    private final TurnBytes[] turns = new TurnBytes[Lookahead.WIDTH];
    private final Uplinks.Uplink[] sources = new Uplinks.Uplink[Lookahead.WIDTH];
    private int turnCount;
    /** Slots of the pool. */
    private final int[] envelopes = new int[Lookahead.WIDTH];

    private int envelopeCount;
    // Stored, so that the compiler keeps the reads.
    long sink;

    Intake(
            DepotState state,
            Lookahead lookahead,
            EnvelopePool pool,
            BiConsumer<Uplinks.Uplink, TurnBytes> takeTurn,
            Consumer<PooledEnvelope> takeEnvelope) {
        this.state = state;
        this.lookahead = lookahead;
        this.pool = pool;
        this.takeTurn = takeTurn;
        this.takeEnvelope = takeEnvelope;
        Arrays.setAll(turns, _ -> new TurnBytes(reader));
    }

    public void addTurns(Uplinks.Uplink source, FrameBytes block) {
        do {
            turns[turnCount].copy(block);
            // Storing a reference into a long-lived array costs a memory fence.
            if (sources[turnCount] != source) {
                sources[turnCount] = source;
            }
            if (++turnCount + envelopeCount == Lookahead.WIDTH) {
                drain();
            }
        } while (block.next());
    }

    /** Gives the credit that they cost. */
    public long addEnvelopes(FrameBytes block) {
        long cost = 0;
        do {
            if (envelopeCount % SPARES_AHEAD == 1) {
                sink += pool.peekSpares(SPARES_AHEAD);
            }
            pool.spare().copy(block);
            PooledEnvelope envelope = pool.take();
            cost += cost(envelope);
            envelopes[envelopeCount] = envelope.slot;
            if (++envelopeCount + turnCount == Lookahead.WIDTH) {
                drain();
            }
        } while (block.next());
        return cost;
    }

    private static long cost(EnvelopeBytes envelope) {
        return switch (envelope.kind()) {
            case MAIL -> Credits.cost(envelope.payloadBytes());
            case OTHER -> Credits.OVERHEAD_BYTES;
            case SAVED, ASK_MARK, MARK -> 0;
        };
    }

    public void drain() {
        if (turnCount + envelopeCount > 1) {
            readAhead();
        }
        for (int i = 0; i < turnCount; i++) {
            takeTurn.accept(sources[i], turns[i]);
            if (turns[i].oversized()) {
                turns[i] = new TurnBytes(reader);
                reader.close();
            }
        }
        turnCount = 0;
        for (int i = 0; i < envelopeCount; i++) {
            PooledEnvelope envelope = pool.get(envelopes[i]);
            takeEnvelope.accept(envelope);
            pool.giveBackUnlessHanded(envelope);
        }
        envelopeCount = 0;
    }

    private void readAhead() {
        readSessions();
        for (int i = 0; i < envelopeCount; i++) {
            plan(pool.get(envelopes[i]));
        }
        lookahead.read();
    }

    /** As {@link Lookahead}, but a turn needs nothing of its agent yet besides its session. */
    private void readSessions() {
        long sum = 0;
        for (int i = 0; i < turnCount; i++) {
            sum += state.peekAttached(turns[i].attachment());
        }
        // Objects, since storing into an array of any other class would read each one.
        @Nullable Object[] sessions = new Object[turnCount];
        for (int i = 0; i < sessions.length; i++) {
            Resident agent = state.attached(turns[i].attachment());
            sessions[i] = agent == null ? null : agent.session;
        }
        for (Object found : sessions) {
            sum += found instanceof AgentSession session ? session.peekHeader() : 0;
        }
        for (Object found : sessions) {
            sum += found instanceof AgentSession session ? session.peekQueues() : 0;
        }
        for (Object found : sessions) {
            sum += found instanceof AgentSession session ? session.peekSender() : 0;
        }
        sink += sum;
    }

    private void plan(EnvelopeBytes envelope) {
        switch (envelope.kind()) {
            case MAIL -> {
                visit(envelope, Lookahead.SESSION | Lookahead.HANDED | Lookahead.LANE);
                lookahead.hint(envelope.peer().hash());
            }
            case SAVED -> {
                if (!LoneLetters.wentAlone(envelope.round())) {
                    visit(envelope, Lookahead.OUTBOX);
                }
                lookahead.hint(envelope.peer().hash());
            }
            case MARK -> visit(envelope, Lookahead.LANE | Lookahead.SESSION);
            case ASK_MARK, OTHER -> visit(envelope, Lookahead.OUTBOX);
        }
    }

    private void visit(EnvelopeBytes envelope, int parts) {
        lookahead.visit(
                envelope.to().hash(), Lookahead.NAME | parts, envelope.peer().hash());
    }
}
