package dev.hopmail.core.depot.state;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.mail.StoredEntry;
import java.util.List;
import java.util.stream.Stream;

/** Tells whether an agent has carried its oldest message through several moves. */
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

    public static boolean hasComeFar(Resident agent) {
        List<AgentInfo.Hop> trail = agent.trail();
        if (agent.mailbox().size() == 0
                || trail.size() <= MOVES
                || agent.mailbox().oldestMicros()
                        >= trail.get(trail.size() - MOVES).micros()) {
            return false;
        }
        List<Long> numbered = agent.numberedAtMoves;
        if (numbered.isEmpty()) {
            return true;
        }
        StoredEntry oldest = agent.mailbox().entries().findFirst().orElseThrow();
        return !(oldest.isLetter() && oldest.fromOutside())
                || (numbered.size() == MOVES && oldest.seq() <= numbered.getFirst());
    }
}
