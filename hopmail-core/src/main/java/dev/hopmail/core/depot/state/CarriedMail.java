package dev.hopmail.core.depot.state;

import dev.hopmail.core.depot.state.compat.OldRule;
import java.util.List;
import java.util.stream.Stream;

/** Notes how far an agent's mail was numbered at its last moves. That is stored state, so members of two releases must agree on it. */
public final class CarriedMail {
    private static final int MOVES = 4;

    private CarriedMail() {}

    /** A source's record bears its own time, so only its number says when it came. */
    static void moved(Rules rules, Resident agent) {
        if (agent.sources.isEmpty()) {
            agent.numberedAtMoves = List.of();
        } else if (!rules.follows(OldRule.MOVES_UNNUMBERED)) {
            List<Long> before = agent.numberedAtMoves;
            long now = agent.mailbox().imageWithoutEntries().numbered();
            agent.numberedAtMoves = Stream.concat(before.stream().skip(before.size() == MOVES ? 1 : 0), Stream.of(now))
                    .toList();
        }
    }
}
