package dev.hopmail.core.mail;

import dev.hopmail.core.store.Arena;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.NameTables;
import dev.hopmail.core.store.Slab;

/** What the agents of one depot share: the arena that holds their bytes, and running totals that each keeps up to date. */
public final class MailStore {
    public final Arena arena = new Arena();
    public final NameTables tables = new NameTables(arena);

    final Slab slab = new Slab();

    long inMailboxes;
    long inOutboxes;
    long lanes;
    private long footprint;

    public long inMailboxes() {
        return inMailboxes;
    }

    public long inOutboxes() {
        return inOutboxes;
    }

    public long lanes() {
        return lanes;
    }

    /** Counts a change in a mailbox, an outbox or an agent's values and timers. */
    public void grow(long moreFootprint) {
        footprint += moreFootprint;
    }

    public long footprint() {
        return footprint + Footprint.ITEM * lanes;
    }
}
