package dev.hopmail.sim.check;

import java.util.HashSet;
import java.util.Set;

/** The one host that an agent's commands are for if they name none: the last that it asked for or was placed on. */
final class Goal {
    private record Placing(long micros, String host) {}

    /** Those since its latest turn. A later leader may tell of them again. */
    private final Set<Placing> placings = new HashSet<>();

    private long turns;
    private String before = "";
    private String host = "";

    void placed(long afterTurns, long micros, String on) {
        if (afterTurns == turns && placings.add(new Placing(micros, on))) {
            host = on;
        }
    }

    void turned(Step step) {
        turns++;
        placings.clear();
        before = host;
        for (Step.Deed deed : step.deeds()) {
            if (deed instanceof Step.AskedToHop(String target)) {
                host = target;
            }
        }
    }

    /** A turn's own hop counts only for later turns. */
    String ofLatestTurn() {
        return before;
    }
}
