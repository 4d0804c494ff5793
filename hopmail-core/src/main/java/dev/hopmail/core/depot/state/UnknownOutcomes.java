package dev.hopmail.core.depot.state;

import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.uplink.Action;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The unknown outcomes of this depot's agents, and those of any other agent at a device that this district may command. */
public final class UnknownOutcomes {
    private final NavigableMap<String, UnknownOutcome> byId = new TreeMap<>();
    private final Map<String, Map<String, UnknownOutcome>> byDevice = new HashMap<>();
    private long footprint;

    public static UnknownOutcome of(Resident agent, Effects.Pending effect) {
        Action.Act act = effect.act();
        return new UnknownOutcome(
                act.id(agent.name, effect.number()),
                agent.name,
                effect.number(),
                Binding.hostOf(agent, effect),
                act.connector(),
                act.device());
    }

    public boolean isEmpty() {
        return byId.isEmpty();
    }

    public @Nullable UnknownOutcome get(String id) {
        return byId.get(id);
    }

    /** Those whose ids come after that one, in order. */
    public Stream<UnknownOutcome> after(String id) {
        return byId.tailMap(id, false).values().stream();
    }

    /** Those at any device of that name. */
    public Stream<UnknownOutcome> on(String device) {
        return byDevice.getOrDefault(device, Map.of()).values().stream();
    }

    void add(UnknownOutcome outcome, DepotEvents events) {
        if (byId.putIfAbsent(outcome.id(), outcome) == null) {
            byDevice.computeIfAbsent(outcome.device(), _ -> new TreeMap<>()).put(outcome.id(), outcome);
            footprint += outcome.footprint();
            events.outcomeUnknown(outcome);
        }
    }

    void remove(String id) {
        UnknownOutcome outcome = byId.remove(id);
        if (outcome != null) {
            byDevice.computeIfPresent(
                    outcome.device(), (_, same) -> same.remove(id) != null && same.isEmpty() ? null : same);
            footprint -= outcome.footprint();
        }
    }

    void clear() {
        byId.clear();
        byDevice.clear();
        footprint = 0;
    }

    long footprint() {
        return footprint;
    }
}
