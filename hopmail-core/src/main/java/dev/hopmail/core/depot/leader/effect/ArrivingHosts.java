package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.client.HoldScope;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Holders;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.PollFrame;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a device's turn for an attempt whose agent is in another depot. Either that agent has left with it, or its host is
 * moving here. The old depot names those attempts each time it cedes the host, and no leader serves the host before it has heard that.
 */
public final class ArrivingHosts {
    /** {@code complete} is false if the old depot could not name them, and has agents left. */
    private record Word(long moveVersion, boolean complete, Map<DeviceLines.Device, List<String>> agents) {}

    private final GroupContext<?> context;
    private final DepotState state;
    /** By host, while there is anything to wait for. */
    private final Map<String, Word> words = new HashMap<>();

    public ArrivingHosts(GroupContext<?> context, DepotState state) {
        this.context = context;
        this.state = state;
    }

    /** Those of this depot's agents, by the host that has been given them. The outcomes tell of agents that have left. */
    public static Map<String, List<PollFrame.Attempt>> attemptsByHost(DepotState state) {
        Map<String, List<PollFrame.Attempt>> attempts = new HashMap<>();
        for (Resident agent : state.totals.directory.unusual()) {
            agent.effects
                    .headStream()
                    .filter(Effects.Pending::isCommandUnderWay)
                    .forEach(effect -> {
                        Holders.Holder holder = effect.attempts().holders().latest();
                        if (holder != null) {
                            attempts.computeIfAbsent(holder.host(), _ -> new ArrayList<>())
                                    .add(new PollFrame.Attempt(
                                            agent.name,
                                            effect.act().host(),
                                            HoldScope.fold(effect.act().device())));
                        }
                    });
        }
        return attempts;
    }

    /** Takes the old depot's latest word, and says whether the agents of all attempts are here. */
    public boolean expect(DistrictFrame.Ceded ceded) {
        Map<DeviceLines.Device, List<String>> agents = new HashMap<>();
        Objects.requireNonNullElse(ceded.attempts(), List.<PollFrame.Attempt>of()).stream()
                .filter(attempt -> state.agent(attempt.agent()) == null)
                .forEach(attempt -> agents.computeIfAbsent(
                                new DeviceLines.Device(attempt.host(), attempt.device()), _ -> new ArrayList<>())
                        .add(attempt.agent()));
        boolean complete = ceded.attempts() != null || ceded.emptied();
        if (complete && agents.isEmpty()) {
            words.remove(ceded.host());
            return true;
        }
        words.put(ceded.host(), new Word(ceded.version(), complete, agents));
        return false;
    }

    /** Who is elsewhere and has an attempt at the command's device, or null. */
    @Nullable
    String ahead(Resident agent, Effects.Pending effect) {
        if (effect.act().read()) {
            return null;
        }
        String departed = departedAhead(agent, effect);
        if (departed != null || words.isEmpty()) {
            return departed;
        }
        words.entrySet().removeIf(word -> isOver(word.getKey(), word.getValue()));
        Word own = words.get(agent.host);
        if (own != null && !own.complete()) {
            return "an agent that has yet to follow " + agent.host + " may have";
        }
        DeviceLines.Device device = DeviceLines.Device.of(agent, effect);
        return words.values().stream()
                .flatMap(word -> word.agents().getOrDefault(device, List.of()).stream())
                .filter(name -> state.agent(name) == null)
                .findFirst()
                .orElse(null);
    }

    private @Nullable String departedAhead(Resident agent, Effects.Pending effect) {
        return state.unknownOutcomes.isEmpty()
                ? null
                : state.unknownOutcomes
                        .underWayAt(effect.act().device())
                        .filter(attempt -> state.agent(attempt.agent()) == null
                                && attempt.sharesDeviceWith(
                                        Binding.hostOf(agent, effect),
                                        effect.act().connector()))
                        .map(UnknownOutcome::agent)
                        .findFirst()
                        .orElse(null);
    }

    private boolean isOver(String name, Word word) {
        ClusterMap.Host host = context.topology().host(name);
        return host == null || host.moveVersion() != word.moveVersion();
    }
}
