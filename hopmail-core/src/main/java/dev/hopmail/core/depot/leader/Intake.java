package dev.hopmail.core.depot.leader;

import dev.hopmail.core.depot.leader.host.EnvelopePool;
import dev.hopmail.core.depot.leader.host.PooledEnvelope;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.leader.mail.OutboxSender;
import dev.hopmail.core.depot.state.Lookahead;
import dev.hopmail.core.node.FrameBytes;
import dev.hopmail.core.route.EnvelopeBytes;
import dev.hopmail.core.uplink.ActionReader;
import dev.hopmail.core.uplink.TurnBytes;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Turns and envelopes wait here for the end of their burst, so that their agents can be read ahead together. */
public final class Intake {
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

    Intake(
            Lookahead lookahead,
            EnvelopePool pool,
            BiConsumer<Uplinks.Uplink, TurnBytes> takeTurn,
            Consumer<PooledEnvelope> takeEnvelope) {
        this.lookahead = lookahead;
        this.pool = pool;
        this.takeTurn = takeTurn;
        this.takeEnvelope = takeEnvelope;
        Arrays.setAll(turns, _ -> new TurnBytes(reader));
    }

    public void addTurn(Uplinks.Uplink source, FrameBytes frame) {
        turns[turnCount].copy(frame);
        // Storing a reference into a long-lived array costs a memory fence.
        if (sources[turnCount] != source) {
            sources[turnCount] = source;
        }
        if (++turnCount + envelopeCount == Lookahead.WIDTH) {
            drain();
        }
    }

    public void addEnvelope(FrameBytes frame) {
        pool.spare().copy(frame);
        envelopes[envelopeCount] = pool.take().slot;
        if (++envelopeCount + turnCount == Lookahead.WIDTH) {
            drain();
        }
    }

    public void drain() {
        if (turnCount + envelopeCount > 1) {
            readAhead();
        }
        for (int i = 0; i < turnCount; i++) {
            takeTurn.accept(sources[i], turns[i]);
            if (turns[i].oversized()) {
                turns[i] = new TurnBytes(reader);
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
        for (int i = 0; i < turnCount; i++) {
            lookahead.visit(turns[i].attachment(), Lookahead.SESSION, 0);
        }
        for (int i = 0; i < envelopeCount; i++) {
            plan(pool.get(envelopes[i]));
        }
        lookahead.read();
    }

    private void plan(EnvelopeBytes envelope) {
        switch (envelope.kind()) {
            case MAIL -> {
                visit(envelope, Lookahead.LANE | Lookahead.SESSION);
                lookahead.hint(envelope.peer().hash());
            }
            case SAVED -> {
                if (!OutboxSender.wentAlone(envelope.round())) {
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
