package dev.hopmail.core.mail;

import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.Slab;

/** What the mailboxes, outboxes and lanes of one depot share: a slab, and running totals that each keeps up to date. */
public final class MailStore {
    final Slab slab = new Slab();

    long inMailboxes;
    long inOutboxes;
    long lanes;
    long queuesFootprint;

    public long inMailboxes() {
        return inMailboxes;
    }

    public long inOutboxes() {
        return inOutboxes;
    }

    public long lanes() {
        return lanes;
    }

    public long footprint() {
        return queuesFootprint + Footprint.ITEM * lanes;
    }
}
