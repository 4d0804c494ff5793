package dev.hopmail.core.depot.state;

import dev.hopmail.client.HoldScope;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.uplink.Action;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unknown outcomes of this depot's agents, and those of any other agent at a device that this district may command.
 * It also has the attempts that were under way as their agents left.
 */
public final class UnknownOutcomes {
    private final NavigableMap<String, UnknownOutcome> byId = new TreeMap<>();
    private final Map<String, Map<String, UnknownOutcome>> byDevice = new HashMap<>();
    private final NavigableMap<String, UnknownOutcome> underWay = new TreeMap<>();
    private final NavigableMap<Long, UnknownOutcome> byAddition = new TreeMap<>();
    private final Map<String, Long> additionOf = new HashMap<>();
    private long footprint;
    private long additions;

    public static UnknownOutcome of(Resident agent, Effects.Pending effect) {
        Action.Act act = effect.act();
        return new UnknownOutcome(
                act.id(agent.name, effect.number()),
                agent.name,
                effect.number(),
                Binding.hostOf(agent, effect),
                act.connector(),
                act.device(),
                List.of(),
                0);
    }

    public boolean isEmpty() {
        return byId.isEmpty();
    }

    public int size() {
        return byId.size();
    }

    /** Grows with each outcome or heir that is added. Not replicated. */
    public long additions() {
        return additions;
    }

    public @Nullable UnknownOutcome get(String id) {
        return byId.get(id);
    }

    /** Those whose ids come after that one, in order. */
    public Stream<UnknownOutcome> after(String id) {
        return byId.tailMap(id, false).values().stream();
    }

    /** The same, of the attempts alone. */
    public Stream<UnknownOutcome> underWayAfter(String id) {
        return underWay.tailMap(id, false).values().stream();
    }

    /** In order, by the count of {@link #additions} at which each last changed. */
    public Iterable<Map.Entry<Long, UnknownOutcome>> addedAfter(long count) {
        return byAddition.tailMap(count, false).entrySet();
    }

    /** The outcomes at any device of that name. */
    public Stream<UnknownOutcome> on(String device) {
        return allAt(device).filter(outcome -> !outcome.underWay());
    }

    public Stream<UnknownOutcome> underWayAt(String device) {
        return allAt(device).filter(UnknownOutcome::underWay);
    }

    private Stream<UnknownOutcome> allAt(String device) {
        return byDevice.getOrDefault(HoldScope.fold(device), Map.of()).values().stream();
    }

    /** Whether it lacks that outcome, or one of its heirs. An outcome takes the place of its attempts. */
    public boolean lacks(UnknownOutcome outcome) {
        UnknownOutcome known = get(outcome.id());
        return known == null ? get(outcome.commandId()) == null : !known.heirs().containsAll(outcome.heirs());
    }

    void add(UnknownOutcome heard, DepotEvents events) {
        if (lacks(heard)) {
            UnknownOutcome before = remove(heard.id());
            UnknownOutcome outcome = before == null ? heard : before.alsoAt(heard.heirs());
            byId.put(outcome.id(), outcome);
            byDevice.computeIfAbsent(HoldScope.fold(outcome.device()), _ -> new TreeMap<>())
                    .put(outcome.id(), outcome);
            footprint += outcome.footprint();
            byAddition.put(++additions, outcome);
            additionOf.put(outcome.id(), additions);
            if (outcome.underWay()) {
                underWay.put(outcome.id(), outcome);
            } else {
                String prefix = UnknownOutcome.prefixOfAttempts(outcome.id());
                List.copyOf(underWay.subMap(prefix, prefix + Character.MAX_VALUE)
                                .keySet())
                        .forEach(this::remove);
                events.outcomeUnknown(outcome);
            }
        }
    }

    @Nullable
    UnknownOutcome remove(String id) {
        UnknownOutcome outcome = byId.remove(id);
        if (outcome != null) {
            byDevice.computeIfPresent(
                    HoldScope.fold(outcome.device()),
                    (_, same) -> same.remove(id) != null && same.isEmpty() ? null : same);
            underWay.remove(id);
            byAddition.remove(additionOf.remove(id));
            footprint -= outcome.footprint();
        }
        return outcome;
    }

    void clear() {
        byId.clear();
        byDevice.clear();
        underWay.clear();
        byAddition.clear();
        additionOf.clear();
        footprint = 0;
    }

    long footprint() {
        return footprint;
    }
}
