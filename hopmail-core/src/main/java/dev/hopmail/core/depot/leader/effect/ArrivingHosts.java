package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.client.HoldScope;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.state.AgentImage;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Holders;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.PollFrame;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a device's turn for an attempt at a host that is moving here, until its agent has landed. The old depot names those
 * attempts each time it cedes the host, and no leader serves the host before it has heard that.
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

    /** Those that the host has been given for the agents of this depot, and for those in its parcels. */
    public static List<PollFrame.Attempt> attemptsAt(String host, DepotState state) {
        List<PollFrame.Attempt> attempts =
                new ArrayList<>(inParcels(host, state).toList());
        for (Resident agent : state.totals.directory.unusual()) {
            among(host, agent.name, agent.effects.headStream()).forEach(attempts::add);
        }
        return attempts;
    }

    private static Stream<PollFrame.Attempt> inParcels(String host, DepotState state) {
        return state.outbound.parcels().stream()
                .flatMap(parcel -> parcel.cargo() instanceof AgentImage agent
                        ? among(host, agent.name(), agent.effects().pending().stream())
                        : Stream.empty());
    }

    private static Stream<PollFrame.Attempt> among(String host, String agent, Stream<Effects.Pending> effects) {
        return effects.filter(effect ->
                        effect.released() && !effect.unknown() && !effect.act().read() && isHeldBy(host, effect))
                .map(effect -> new PollFrame.Attempt(
                        agent, effect.act().host(), HoldScope.fold(effect.act().device())));
    }

    private static boolean isHeldBy(String host, Effects.Pending effect) {
        Holders.Holder holder = effect.attempts().holders().latest();
        return holder != null && holder.host().equals(host);
    }

    /** Takes the old depot's latest word, and says whether the agents of all attempts are here. */
    public boolean expect(DistrictFrame.Ceded ceded) {
        Map<DeviceLines.Device, List<String>> agents = new HashMap<>();
        // If the host is coming back, the other depot knows nothing yet of the agents that are still on their way to
        // it.
        Stream.concat(
                        Objects.requireNonNullElse(ceded.attempts(), List.<PollFrame.Attempt>of()).stream(),
                        inParcels(ceded.host(), state))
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

    /** Who has an attempt at the command's device and has yet to land, or null. */
    @Nullable
    String ahead(Resident agent, Effects.Pending effect) {
        if (words.isEmpty() || effect.act().read()) {
            return null;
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

    private boolean isOver(String name, Word word) {
        ClusterMap.Host host = context.topology().host(name);
        return host == null || host.moveVersion() != word.moveVersion();
    }
}
