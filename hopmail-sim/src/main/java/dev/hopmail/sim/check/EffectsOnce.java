package dev.hopmail.sim.check;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Outcome;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Only committed effects reach a device, in order, and none acts twice. Each gets one outcome, which is true.
 *
 * <p>A device that stores no ids cannot fence a host that wakes late, so a command whose outcome was unknown may act
 * at any later time, though still only once.
 */
public final class EffectsOnce extends Checker {
    private static final class Entry {
        final String agent;
        final Step.Commanded recorded;
        final @Nullable Entry previous;
        boolean handedOver;
        boolean acted;
        Outcome.@Nullable Status outcome;

        Entry(String agent, Step.Commanded recorded, @Nullable Entry previous) {
            this.agent = agent;
            this.recorded = recorded;
            this.previous = previous;
        }
    }

    private record Key(String agent, String device) {}

    private final Map<String, Entry> effects = new HashMap<>();
    private final Map<Key, Entry> latest = new HashMap<>();
    private final Set<String> unfinished = new LinkedHashSet<>();
    private final Set<String> resolving = new HashSet<>();

    EffectsOnce(World world) {
        super(world);
    }

    @Override
    void committed(String agent, Step.Deed deed) {
        if (deed instanceof Step.Commanded recorded) {
            Key key = new Key(agent, recorded.device());
            Entry entry = new Entry(agent, recorded, latest.get(key));
            latest.put(key, entry);
            require(effects.put(recorded.effect(), entry) == null, () -> "two effects share " + recorded.effect());
            unfinished.add(recorded.effect());
        } else if (deed instanceof Step.Heard(String id, Outcome.Status status)) {
            heard(agent, id, status);
        }
    }

    private void heard(String agent, String id, Outcome.Status status) {
        Entry entry = effects.get(id);
        if (entry == null || !entry.agent.equals(agent)) {
            broken(agent + " heard of effect " + id + ", which it never committed");
            return;
        }
        boolean byOperator = entry.outcome == Outcome.Status.UNKNOWN && resolving.contains(id);
        require(entry.outcome == null || byOperator, () -> id + " was " + entry.outcome + " and then " + status);
        unfinished.remove(id);
        if (byOperator) {
            return;
        }
        entry.outcome = status;
        boolean truthful = switch (status) {
            case CONFIRMED -> entry.acted;
            case REFUSED -> entry.handedOver && !entry.acted;
            case EXPIRED -> entry.recorded.mayExpire() && !entry.handedOver;
            case UNKNOWN -> !storesIds(entry.recorded.device());
        };
        require(truthful, () -> id + " is " + status + ": handed over " + entry.handedOver + ", acted " + entry.acted);
    }

    /** Breakers store ids, and coils do not. */
    public static boolean storesIds(String device) {
        return device.startsWith("breaker");
    }

    /** A connector was given this command. */
    public void handedOver(Connector.Command command) {
        String id = command.id();
        Entry entry = effects.get(id);
        if (entry == null
                || entry.recorded.command() != Letter.idOf(command.payload())
                || !entry.recorded.device().equals(command.device())) {
            broken(id + " was released, but the turn that recorded it has not committed");
            return;
        }
        require(!entry.handedOver || storesIds(command.device()), () -> id + " was retried on a device without ids");
        require(entry.outcome != Outcome.Status.EXPIRED, () -> id + " was released after it had expired");
        entry.handedOver = true;
        Entry previous = entry.previous;
        if (previous != null && previous.outcome == Outcome.Status.UNKNOWN) {
            require(
                    resolving.contains(previous.recorded.effect()),
                    () -> id + " was released while " + previous.recorded.effect() + " was unknown");
        }
    }

    /** The device did what the command says. */
    public void acted(String id) {
        Entry entry = effects.get(id);
        if (entry == null) {
            return;
        }
        require(!entry.acted, () -> id + " acted twice");
        require(
                entry.outcome == null || entry.outcome == Outcome.Status.UNKNOWN,
                () -> id + " acted after its outcome");
        entry.acted = true;
        Entry previous = entry.previous;
        if (previous != null && storesIds(entry.recorded.device())) {
            require(
                    previous.acted || previous.recorded.mayExpire(),
                    () -> id + " acted before " + previous.recorded.effect());
        }
    }

    /** An operator looks at the device, in order to resolve an unknown outcome. Returns whether it has acted. */
    public boolean inspect(String id) {
        resolving.add(id);
        Entry entry = effects.get(id);
        return entry != null && entry.acted;
    }

    @Override
    Optional<String> owed() {
        return unfinished.stream().findFirst().map(id -> "effect " + id + " has no outcome");
    }
}
