package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.DepotStatus.HeldCommand;
import dev.hopmail.core.depot.state.AgentImage;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Holders;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.parcel.Outbound;
import dev.hopmail.core.parcel.Parcel;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds the hosts that may still send a command of this depot's agents, so that no drain calls them safe. */
public final class HeldCommands {
    // Depots are asked at different moments, so an agent on the move could be seen by neither.
    private static final long LINGER_NANOS = 3_000_000_000L;
    private static final Comparator<HeldCommand> BY_HOST_AND_KIND =
            Comparator.comparing(HeldCommand::host).thenComparing(HeldCommand::unknown);

    private final Env env;
    private final Outbound outbound;
    private final Map<HeldCommand, Long> leftNanos = new TreeMap<>(BY_HOST_AND_KIND);

    public HeldCommands(Env env, Outbound outbound) {
        this.env = env;
        this.outbound = outbound;
    }

    static Set<HeldCommand> newSet() {
        return new TreeSet<>(BY_HOST_AND_KIND);
    }

    static Stream<HeldCommand> of(String agent, Stream<Effects.Pending> effects) {
        return effects.filter(effect -> !effect.act().read()).flatMap(effect -> {
            Holders holders = effect.attempts().holders();
            return Stream.concat(Stream.ofNullable(holders.latest()), holders.open().stream())
                    .map(holder -> new HeldCommand(holder.host(), agent, effect.unknown()));
        });
    }

    private static Stream<HeldCommand> of(Parcel parcel) {
        return parcel.cargo() instanceof AgentImage agent
                        && !agent.effects().pending().isEmpty()
                ? of(agent.name(), agent.effects().pending().stream())
                : Stream.empty();
    }

    public void shipped(Parcel parcel) {
        of(parcel).forEach(held -> leftNanos.put(held, env.nanos()));
    }

    /** Those of the residents, and of the agents that have just left. */
    List<HeldCommand> with(Set<HeldCommand> ofResidents) {
        leftNanos.values().removeIf(nanos -> env.nanos() - nanos > LINGER_NANOS);
        Set<HeldCommand> all = newSet();
        all.addAll(ofResidents);
        all.addAll(leftNanos.keySet());
        outbound.parcels().stream().flatMap(HeldCommands::of).forEach(all::add);
        return List.copyOf(all);
    }
}
