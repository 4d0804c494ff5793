package dev.hopmail.sim.check;

import dev.hopmail.sim.world.World;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** A timer fires once, unless it was replaced or cancelled, and then never. */
final class TimersOnce extends Checker {
    private record Key(String agent, String name) {}

    private final Set<String> retiring;
    private final Map<Key, Long> set = new LinkedHashMap<>();

    TimersOnce(World world, Set<String> retiring) {
        super(world);
        this.retiring = retiring;
    }

    @Override
    void committed(String agent, Step.Deed deed) {
        if (deed instanceof Step.TimerSet(String name, long timer)) {
            set.put(new Key(agent, name), timer);
        } else if (deed instanceof Step.TimerCancelled(String name)) {
            set.remove(new Key(agent, name));
        } else if (deed instanceof Step.Retired) {
            set.keySet().removeIf(key -> key.agent.equals(agent));
        } else if (deed instanceof Step.TimerFired(String name, long timer)) {
            require(
                    Objects.equals(set.remove(new Key(agent, name)), timer),
                    () -> "timer " + name + " (" + timer + ") of " + agent + " fired when it was not set");
        }
    }

    @Override
    Optional<String> owed() {
        return set.keySet().stream()
                .filter(key -> !retiring.contains(key.agent))
                .findFirst()
                .map(key -> "timer " + key.name + " of " + key.agent + " has not fired");
    }
}
