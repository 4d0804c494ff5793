package dev.hopmail.core.depot.state;

import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.store.Arena;
import java.util.Collections;
import java.util.Iterator;

/**
 * Gives the heap back once much of an arena is free, by moving the few blocks that keep sparse pages alive. Otherwise a
 * backlog that has drained could hold its memory for ever. Each member does it in its own time.
 */
final class Compaction {
    private static final int AGENTS_PER_STEP = 256;
    private static final int LETTERS_PER_STEP = 16_384;

    private final Arena arena;
    private final Totals totals;
    private Iterator<Resident> left = Collections.emptyIterator();

    Compaction(Totals totals) {
        this.arena = totals.mail.arena;
        this.totals = totals;
    }

    void step() {
        if (!left.hasNext()) {
            if (!arena.fragmented()) {
                return;
            }
            arena.beginCompacting();
            left = new Walk(totals, AGENTS_PER_STEP);
        }
        for (int visits = 0, letters = 0;
                visits < AGENTS_PER_STEP && letters < LETTERS_PER_STEP && left.hasNext();
                visits++) {
            Resident agent = left.next();
            letters += agent.mailbox().size() + agent.outbox().size();
            agent.move();
        }
        Invariant.check(left.hasNext() || !arena.compacting(), "every block belongs to a resident");
    }
}
