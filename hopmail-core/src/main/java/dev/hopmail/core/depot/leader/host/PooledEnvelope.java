package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.route.EnvelopeBytes;

/** An envelope that has arrived. Mail stays in it for as long as only its host has it: see {@link EarlyDelivery}. */
public final class PooledEnvelope extends EnvelopeBytes {
    /** Its number in its {@link EnvelopePool}. */
    public final int slot;

    /** Its agent's while it is handed, and otherwise 0. */
    long attachment;
    /** The slot of the mail that its agent was handed next. */
    int next;
    /** A record that would save it has been proposed: its turn, or the mail itself. */
    boolean proposed;

    PooledEnvelope(int slot) {
        this.slot = slot;
    }

    /** Brings its fields into the cache. The result means nothing. */
    long peek() {
        return length() + round() + vouched() + attachment + next;
    }
}
