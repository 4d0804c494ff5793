package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Lets agents take turns to have their commands given up. One hold, deadline or lost host can end every command of a depot, and the
 * records for all of them would not fit its heap. Meanwhile none of an agent's commands is released.
 */
final class Endings {
    private static final int MOST_UNCOMMITTED = 2_048;

    // An agent with few commands need not wait behind those with thousands.
    private static final int FEW_COMMANDS = 16;
    private static final int MOST_WITH_FEW = 8 * MOST_UNCOMMITTED;

    private final GroupContext<DepotRecord> context;
    private final SequencedSet<Resident> waiting = new LinkedHashSet<>();
    private int committing;
    private int inThisReview;

    Endings(GroupContext<DepotRecord> context) {
        this.context = context;
    }

    /** Says whether it did. An agent's turn lasts for its whole review. */
    boolean propose(Resident agent, DepotRecord record) {
        if (committing >= (agent.effects.size() <= FEW_COMMANDS ? MOST_WITH_FEW : MOST_UNCOMMITTED)) {
            waiting.add(agent);
            return false;
        }
        inThisReview++;
        context.propose(record);
        return true;
    }

    boolean waits(Resident agent) {
        return !waiting.isEmpty() && waiting.contains(agent);
    }

    /** Follows each review. */
    void reviewed() {
        int proposed = inThisReview;
        if (proposed > 0) {
            inThisReview = 0;
            committing += proposed;
            context.afterCommit(() -> committing -= proposed);
        }
    }

    /** Names the agents whose turn has come. */
    void tick(Consumer<Resident> resume) {
        for (int room = MOST_UNCOMMITTED - committing; room > 0 && !waiting.isEmpty(); ) {
            Resident agent = waiting.removeFirst();
            room -= Math.max(1, agent.effects.size());
            resume.accept(agent);
        }
    }
}
