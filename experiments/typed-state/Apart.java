package timed;

import dev.hopmail.api.StateMap;
import dev.hopmail.api.Turn;

/** In a file of its own, since 0.4.0 cannot compile it. */
public class Apart extends Relay {
    private static final StateMap<String, Reading> METERS = StateMap.of("meters", String.class, Reading.class);

    @Override
    void keep(Turn turn, Reading reading) {
        turn.map(METERS).put(reading.meter(), reading);
    }
}
