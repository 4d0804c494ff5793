package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.depot.state.Resident;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** The few residents with the highest scores over 0, of those that it has been shown. */
final class Ranking {
    private final int places;
    private final ToLongFunction<Resident> score;
    private final List<Resident> ranked = new ArrayList<>();
    private long toBeat;

    Ranking(int places, ToLongFunction<Resident> score) {
        this.places = places;
        this.score = score;
    }

    void offer(Resident agent) {
        if (score.applyAsLong(agent) > toBeat && !ranked.contains(agent)) {
            ranked.add(agent);
            rank();
        }
    }

    /** Highest first, by their scores now. */
    List<Resident> top() {
        rank();
        return List.copyOf(ranked);
    }

    private void rank() {
        ranked.removeIf(agent -> agent.session == null || score.applyAsLong(agent) <= 0);
        ranked.sort(Comparator.comparingLong(score).reversed());
        if (ranked.size() > places) {
            ranked.removeLast();
        }
        toBeat = ranked.size() < places ? 0 : score.applyAsLong(ranked.getLast());
    }
}
