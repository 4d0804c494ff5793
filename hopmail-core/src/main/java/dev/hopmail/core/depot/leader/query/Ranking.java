package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.depot.state.Resident;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** The few residents with the highest scores over 0, of those that it has been shown. */
final class Ranking {
    private record Scored(Resident agent, long score) {}

    private static final Comparator<Scored> HIGHEST_FIRST =
            Comparator.comparingLong(Scored::score).reversed();

    private final int places;
    private final ToLongFunction<Resident> scoring;
    private final List<Scored> ranked = new ArrayList<>();
    private long toBeat;

    Ranking(int places, ToLongFunction<Resident> scoring) {
        this.places = places;
        this.scoring = scoring;
    }

    void offer(Resident agent) {
        long score = scoring.applyAsLong(agent);
        if (score > toBeat) {
            ranked.removeIf(each -> each.agent().equals(agent));
            ranked.add(new Scored(agent, score));
            rank();
        }
    }

    /** Scores its agents again, so that one which has shrunk or left keeps no other out. */
    void review() {
        ranked.removeIf(each -> each.agent().session == null);
        ranked.replaceAll(each -> new Scored(each.agent(), scoring.applyAsLong(each.agent())));
        ranked.removeIf(each -> each.score() <= 0);
        rank();
    }

    /** Highest first, by their scores now. */
    List<Resident> top() {
        review();
        return ranked.stream().map(Scored::agent).toList();
    }

    private void rank() {
        ranked.sort(HIGHEST_FIRST);
        if (ranked.size() > places) {
            ranked.removeLast();
        }
        toBeat = ranked.size() < places ? 0 : ranked.getLast().score();
    }
}
