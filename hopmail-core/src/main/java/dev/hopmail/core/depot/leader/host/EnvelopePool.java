package dev.hopmail.core.depot.leader.host;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The envelopes that a leader uses again and again. Others refer to them by slot, since storing a reference into a
 * long-lived object costs a memory fence.
 */
public final class EnvelopePool {
    /** The slot of no envelope. A blank one stands there, so that reading ahead needs no test. */
    public static final int NONE = 0;

    private @Nullable PooledEnvelope[] envelopes = new PooledEnvelope[64];
    private int slots = NONE + 1;
    // A stack, since the last one used is still in the cache.
    private final IntArrayList free = new IntArrayList();
    /** The stack's least height since it was last trimmed. */
    private int unused;

    public EnvelopePool() {
        envelopes[NONE] = new PooledEnvelope(NONE);
    }

    /** Brings as many spares into the cache. The result means nothing. */
    public long peekSpares(int count) {
        long sum = 0;
        int lowest = Math.max(0, free.size() - count);
        for (int i = lowest; i < free.size(); i++) {
            PooledEnvelope spare = envelopes[free.getInt(i)];
            sum += spare == null ? 0 : spare.peek();
        }
        for (int i = lowest; i < free.size(); i++) {
            PooledEnvelope spare = envelopes[free.getInt(i)];
            sum += spare == null ? 0 : spare.peekRoom();
        }
        return sum;
    }

    /** One that stays in the pool until it is {@linkplain #take taken}, so that filling it may fail. */
    public PooledEnvelope spare() {
        if (free.isEmpty()) {
            envelopes = slots < envelopes.length ? envelopes : Arrays.copyOf(envelopes, 2 * slots);
            free.addInt(slots++);
        }
        int slot = free.getInt(free.size() - 1);
        PooledEnvelope spare = envelopes[slot];
        if (spare == null) {
            spare = new PooledEnvelope(slot);
            envelopes[slot] = spare;
        }
        return spare;
    }

    /** Takes the {@link #spare}. */
    public PooledEnvelope take() {
        unused = Math.min(unused, free.size() - 1);
        return get(free.removeAt(free.size() - 1));
    }

    public void giveBackUnlessHanded(PooledEnvelope envelope) {
        if (envelope.attachment == 0) {
            giveBack(envelope);
        }
    }

    void giveBack(PooledEnvelope envelope) {
        envelope.attachment = 0;
        if (envelope.oversized()) {
            envelopes[envelope.slot] = null;
        }
        free.addInt(envelope.slot);
    }

    /** Lets go of those that have not been needed since the last call. */
    public void trim() {
        for (int i = 0; i < unused; i++) {
            envelopes[free.getInt(i)] = null;
        }
        unused = free.size();
    }

    public PooledEnvelope get(int slot) {
        return Objects.requireNonNull(envelopes[slot]);
    }

    /** Null for {@link #NONE}. */
    public @Nullable PooledEnvelope find(int slot) {
        return slot == NONE ? null : get(slot);
    }
}
