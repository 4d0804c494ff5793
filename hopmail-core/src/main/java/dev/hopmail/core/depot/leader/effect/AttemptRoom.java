package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the attempts that agents with many devices have under way at one connector of a host. Each takes a socket there, and a hold
 * must call each off. Agents with few devices never wait here.
 */
final class AttemptRoom {
    /** As many as a host may have devices. An agent may have what the others leave of that, or its equal share. */
    private static final int MOST = 4_096;

    private static final int LEAST = 64;

    /** What an agent had under way at its last review, for each connector at which it has work. */
    private record Use(Resident agent, String host, Map<String, Integer> byConnector) {}

    private final DepotState state;

    /** By host and agent. */
    private final Map<String, Map<String, Use>> uses = new HashMap<>();

    /** By connector, how many more the agent under review may begin. */
    private final Map<String, Integer> left = new HashMap<>();

    private Map<String, Integer> own = Map.of();

    AttemptRoom(DepotState state) {
        this.state = state;
    }

    /** Begins each review. */
    void review(Resident agent, Progress progress, List<Effects.Pending> heads) {
        left.clear();
        if (!EffectDispatcher.hasManyDevices(agent)) {
            return;
        }
        own = new HashMap<>();
        for (Effects.Pending effect : heads) {
            if (!effect.unknown() && !effect.act().read()) {
                boolean underWay = effect.released() || progress.busy(effect.number());
                own.merge(effect.act().connector(), underWay ? 1 : 0, Integer::sum);
            }
        }
        Map<String, Use> here = uses.computeIfAbsent(agent.host, _ -> new HashMap<>());
        here.values().removeIf(this::isOver);
        here.put(agent.name, new Use(agent, agent.host, own));
        own.forEach((connector, mine) -> {
            var counts = here.values().stream()
                    .map(use -> use.byConnector().get(connector))
                    .filter(Objects::nonNull)
                    .mapToInt(Integer::intValue)
                    .summaryStatistics();
            long share = Math.max(LEAST, MOST / counts.getCount());
            left.put(connector, (int) Math.max(share - mine, MOST - counts.getSum()));
        });
    }

    boolean isFull(Effects.Pending effect) {
        return !effect.act().read() && left.getOrDefault(effect.act().connector(), 1) <= 0;
    }

    void take(Effects.Pending effect) {
        String connector = effect.act().connector();
        if (!effect.act().read() && left.computeIfPresent(connector, (_, room) -> room - 1) != null) {
            own.merge(connector, 1, Integer::sum);
        }
    }

    /** Now and then, for the agents that have gone or finished. */
    void tidy() {
        uses.values().forEach(here -> here.values().removeIf(this::isOver));
        uses.values().removeIf(Map::isEmpty);
    }

    private boolean isOver(Use use) {
        Resident agent = use.agent();
        return !agent.equals(state.agent(agent.name))
                || !agent.host.equals(use.host())
                || !EffectDispatcher.hasManyDevices(agent);
    }
}
