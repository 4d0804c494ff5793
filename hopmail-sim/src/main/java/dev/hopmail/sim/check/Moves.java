package dev.hopmail.sim.check;

import dev.hopmail.api.Arrival;

/** One agent's moves, as its committed turns show them. */
final class Moves {
    private String host = "";
    private long incarnation;
    private int unasked;
    private boolean onChosenHost;

    /** The host that it has asked for and has not been seen to reach, before and after its latest turn. */
    private String soughtBefore = "";

    private String sought = "";

    void turned(Step step) {
        if (step.deeds().contains(new Step.Arrived(sought, step.incarnation(), Arrival.Cause.HOPPED))) {
            sought = "";
        }
        soughtBefore = sought;
        for (Step.Deed deed : step.deeds()) {
            if (deed instanceof Step.AskedToHop(String target)) {
                sought = target;
            }
        }
        if (step.incarnation() == incarnation) {
            return;
        }
        boolean oneMove = step.incarnation() == incarnation + 1;
        boolean chosen = step.incarnation() == 1
                || step.deeds().contains(new Step.Arrived(step.host(), step.incarnation(), Arrival.Cause.HOPPED));
        // A move that left no turn behind may have had any cause.
        unasked += chosen && oneMove ? 0 : 1;
        onChosenHost = chosen || (onChosenHost && oneMove && step.host().equals(host));
        host = step.host();
        incarnation = step.incarnation();
    }

    long incarnation() {
        return incarnation;
    }

    /** Rises with each move that a crash, a drain or a diversion may have caused. */
    int unasked() {
        return unasked;
    }

    /** Whether it is surely on the host that an effect is bound to, which names that host or, if empty, none. */
    boolean isAt(String named) {
        return onChosenHost && (named.isEmpty() ? soughtBefore.isEmpty() : named.equals(host));
    }
}
