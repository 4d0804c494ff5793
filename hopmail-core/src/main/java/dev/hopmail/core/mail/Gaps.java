package dev.hopmail.core.mail;

import static dev.hopmail.core.store.Arena.NONE;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.store.Arena;

/**
 * Moves a mailbox's entries out of its list and back. A <b>gap</b> is a block of that list which stands for {@link Stretches}. It is never
 * empty, and none of its entries is marked as sent. No count of the mailbox changes here.
 */
final class Gaps {
    private Gaps() {}

    static Stretches of(MailHeader agent, int gap) {
        return (Stretches) agent.store.slab.get(StoredEntry.slotOfGap(agent.store.arena, gap));
    }

    /** The block after that one, or the first if that is {@link Arena#NONE}. */
    static int after(MailHeader agent, int before) {
        return before == NONE ? agent.oldestEntry : StoredEntry.next(agent.store.arena, before);
    }

    private static void link(MailHeader agent, int before, int address) {
        if (before == NONE) {
            agent.oldestEntry = address;
        } else {
            StoredEntry.link(agent.store.arena, before, address);
        }
        if (address == NONE) {
            agent.newestEntry = before;
        }
    }

    private static int insertAfter(MailHeader agent, int before, int address) {
        link(agent, address, after(agent, before));
        link(agent, before, address);
        return address;
    }

    static int insertGapAfter(MailHeader agent, int before, Stretches entries) {
        return insertAfter(agent, before, StoredEntry.storeGap(agent.store.arena, agent.store.slab.put(entries)));
    }

    /** Frees the block after that one, which is an entry that has been copied or a gap that has been emptied. */
    static void removeAfter(MailHeader agent, int before) {
        Arena arena = agent.store.arena;
        int address = after(agent, before);
        link(agent, before, StoredEntry.next(arena, address));
        if (StoredEntry.isGap(arena, address)) {
            agent.store.slab.release(StoredEntry.slotOfGap(arena, address));
        }
        StoredEntry block = new StoredEntry(arena, address);
        unlinked(agent, block);
        arena.free(address, block.length());
    }

    /** A block has left the list. */
    static void unlinked(MailHeader agent, StoredEntry block) {
        if (block.isLoaded()) {
            agent.store.spiller.loadedBytes -= block.footprint();
        }
    }

    /** Brings the entry at that position of a gap into the list, and gives its address. */
    static int load(MailHeader agent, int gap, int index) {
        int before = NONE;
        int walked = 0;
        for (; after(agent, before) != gap; walked++) {
            before = after(agent, before);
        }
        Stretches rest = of(agent, gap);
        if (index > 0) {
            rest = rest.splitAt(index);
            insertGapAfter(agent, gap, rest);
            before = gap;
        }
        // Enough come with it to pay for the walk, and so few that many mailboxes can drain at once.
        int last = before;
        int count = 0;
        long share = agent.store.spiller.shareToLoad();
        for (long bytes = 0; count < rest.size() && bytes < agent.store.spiller.runBytes; count++) {
            boolean paysForWalk = count <= walked / 4;
            if (!paysForWalk
                    && (count >= rest.sizeOfFirst() || bytes + rest.entry(count).length() > share)) {
                break;
            }
            StoredEntry entry = rest.entry(count);
            last = insertAfter(agent, last, entry.copyTo(agent.store.arena));
            bytes += entry.length();
            new StoredEntry(agent.store.arena, last).markLoaded();
            agent.store.spiller.loadedBytes += entry.footprint();
        }
        rest.dropFirst(count);
        if (rest.size() == 0) {
            removeAfter(agent, last);
        }
        if (index == 0 && agent.oldestUnsent == gap) {
            agent.oldestUnsent = after(agent, before);
        }
        return after(agent, before);
    }

    /** As {@link Spillable#spillSome}, or else {@link Spillable#holdSome}. Unsent entries join the gap before them, or make a new one if they are enough. */
    static boolean spillSome(MailHeader agent, boolean toDisk) {
        Arena arena = agent.store.arena;
        Spiller spiller = agent.store.spiller;
        // The row of unsent entries that ends at the present block.
        int before = NONE;
        int count = 0;
        long footprint = 0;
        for (int address = agent.oldestEntry; address != NONE; address = StoredEntry.next(arena, address)) {
            StoredEntry block = new StoredEntry(arena, address);
            boolean gap = StoredEntry.isGap(arena, address);
            if (gap && toDisk && of(agent, address).spillHeld()) {
                return true;
            } else if (gap || block.isSent()) {
                before = address;
                count = 0;
                footprint = 0;
            } else {
                count++;
                footprint += block.footprint();
            }
            if (footprint >= 2L * spiller.runBytes) {
                break;
            }
        }
        if (count == 0
                || (!toDisk && footprint < 2L * spiller.runBytes)
                || (footprint < Math.min(spiller.longBytes, spiller.runBytes) && !StoredEntry.isGap(arena, before))) {
            return false;
        }
        spillAfter(agent, before, count, toDisk);
        return true;
    }

    private static void spillAfter(MailHeader agent, int before, int most, boolean toDisk) {
        Arena arena = agent.store.arena;
        Spiller spiller = agent.store.spiller;
        Out blocks = spiller.blocks();
        int count = 0;
        for (int address = after(agent, before);
                count < most && spiller.gather(new StoredEntry(arena, address), blocks);
                address = StoredEntry.next(arena, address)) {
            count++;
        }
        boolean joins = StoredEntry.isGap(arena, before);
        Stretches entries = joins ? of(agent, before) : new Stretches(spiller, true);
        Run run = Run.take(blocks);
        if (!toDisk) {
            entries.hold(run);
        }
        if (!toDisk || entries.spill(run)) {
            boolean wasNext = agent.oldestUnsent == after(agent, before);
            int gap = joins ? before : insertGapAfter(agent, before, entries);
            for (; count > 0; count--) {
                removeAfter(agent, gap);
            }
            agent.oldestUnsent = wasNext ? gap : agent.oldestUnsent;
        }
    }
}
