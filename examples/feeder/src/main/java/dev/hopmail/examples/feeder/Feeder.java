package dev.hopmail.examples.feeder;

import dev.hopmail.api.StateKey;
import java.util.List;

/**
 * A radial feeder, and the crew that looks after it. It names no hosts: agents find each by its devices.
 *
 * @param switches in order from the substation's breaker, which is first, to the normally open tie, which is last
 */
public record Feeder(List<String> switches, List<String> crew) {
    /** Each host's connector to the unit beside it. */
    static final String CONNECTOR = "rtu";

    /** Where an agent keeps the feeder that it serves. */
    static final StateKey<Feeder> KEY = StateKey.of("feeder", Feeder.class);

    /** The input that shows whether that switch saw fault current. */
    static String indicatorOf(String name) {
        return name + "-fault";
    }
}
