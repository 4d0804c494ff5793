package dev.hopmail.examples.feeder;

import java.util.List;

/**
 * A radial feeder, and the crew that looks after it.
 *
 * @param switches in order from the substation's breaker, which is first, to the normally open tie, which is last
 */
public record Feeder(List<Switch> switches, List<String> crew) {
    /** A breaker or switch, with the host beside it. Its {@link Indicator} agent has the same name. */
    public record Switch(String name, String host) {}
}
