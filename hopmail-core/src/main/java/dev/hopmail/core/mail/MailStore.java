package dev.hopmail.core.mail;

import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.store.Arena;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.NameTables;
import dev.hopmail.core.store.Slab;
import java.util.HashSet;
import java.util.Set;

/** What the agents of one depot share: the arena that holds their bytes, and running totals that each keeps up to date. */
public final class MailStore {
    public final Arena arena = new Arena();
    public final NameTables tables;

    public final Spiller spiller;

    final Slab slab = new Slab();
    /** Those that are not empty. */
    final Set<Backlog> backlogs = new HashSet<>();

    long inMailboxes;
    long inOutboxes;
    long lanes;
    /** That of all mailboxes and outboxes, spilled or not. */
    long mailFootprint;
    /** That of agents' slots and replies that are not spilled. */
    long lanesInHeap;
    /** What long names add to receivers' queues. */
    long receiverNames;

    private long footprint;

    /** One that never spills. */
    public MailStore() {
        this(SpillDisk.NONE, 0);
    }

    public MailStore(SpillDisk disk, long hashKey) {
        tables = new NameTables(arena, hashKey);
        spiller = new Spiller(disk, this::mailInHeap);
    }

    private long mailInHeap() {
        return mailFootprint - spiller.lettersOut + spiller.heldBytes + lanesInHeap;
    }

    public long inMailboxes() {
        return inMailboxes;
    }

    public long inOutboxes() {
        return inOutboxes;
    }

    /** The footprint of all mailboxes and outboxes, spilled or not. */
    public long waitingBytes() {
        return mailFootprint;
    }

    public long lanes() {
        return lanes;
    }

    /** Counts a change in an agent's values and timers. */
    public void grow(long moreFootprint) {
        footprint += moreFootprint;
    }

    /** That of agents' mail, lanes, values and timers, spilled or not. */
    public long footprint() {
        return footprint + mailFootprint + Footprint.ITEM * lanes;
    }

    /** The part of that which is in the arena. */
    public long heapFootprint() {
        return footprint() - spiller.lettersOut;
    }

    /** The heap that backlogs, spilling and receivers' names take, less what outside lanes count and have spilled. It may be negative. */
    public long footprintBeyondArena() {
        return spiller.footprint() + receiverNames - spiller.lanesOut;
    }

    /** For the simulator: throws unless each run is held by as many as it counts. Takes the sum of {@link MailHeader#runs}. */
    public void checkRuns(long ofAgents) {
        Invariant.check(
                spiller.file.holders()
                        == ofAgents + backlogs.stream().mapToLong(Backlog::runs).sum(),
                "every run has its holders");
    }

    /** For the simulator: how many backlogs have yet to be released. */
    public int backlogs() {
        return backlogs.size();
    }
}
