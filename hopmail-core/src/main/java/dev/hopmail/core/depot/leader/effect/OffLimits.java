package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.client.Hold;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotHolds;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.UnknownOutcomes;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Feature;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Says which commands a depot must not release. The host's gate stops those that it had released already. */
public final class OffLimits {
    private final GroupContext<DepotRecord> context;
    private final DepotHolds holds;
    private final UnknownOutcomes unknown;

    public OffLimits(GroupContext<DepotRecord> context, DepotState state) {
        this.context = context;
        this.holds = state.holds;
        this.unknown = state.unknownOutcomes;
    }

    /** Whether it has yet to hear from the roster. A new or restored depot would otherwise miss holds that are in force. */
    boolean awaitsHolds(Effects.Pending effect) {
        return holds.version() == 0
                && !effect.act().read()
                && context.env().levels().has(Feature.HOLDS);
    }

    /** Whether a restore's stop has yet to reach the host that is to refuse the command. An order could pass it on the way. */
    boolean awaitsHost(Resident agent, Effects.Pending effect) {
        return holds.book.active().get(Hold.RESTORE) != null
                && !effect.act().read()
                && !Objects.requireNonNull(AgentSession.of(agent).host).holds.inStep();
    }

    boolean any() {
        return !holds.book.active().isEmpty() || !unknown.isEmpty();
    }

    /** Why the command gets no further attempt, or null. */
    @Nullable
    String why(Resident agent, Effects.Pending effect) {
        if (!any() || effect.act().read()) {
            return null;
        }
        Hold hold = holdOn(agent, effect);
        if (hold != null) {
            return "stopped by " + hold.label();
        }
        String host = Binding.hostOf(agent, effect);
        String connector = effect.act().connector();
        return unknown.on(effect.act().device())
                .filter(other -> other.sharesDeviceWith(host, connector))
                // An agent's own commands wait in line behind it.
                .filter(other ->
                        !other.agent().equals(agent.name) || !other.connector().equals(connector))
                .findFirst()
                .map(other -> "stopped by the unknown outcome of " + other.id() + ", which holds " + other.device()
                        + " until it is resolved. See: hopmail inspect " + other.agent())
                .orElse(null);
    }

    /** A restore's stop is left to the host, where a lock must first withhold and count the repeats of lost commands. */
    @Nullable
    Hold holdOn(Resident agent, Effects.Pending effect) {
        if (holds.book.active().isEmpty() || effect.act().read()) {
            return null;
        }
        String bound = Binding.hostOf(agent, effect);
        String host = bound.isEmpty() ? agent.host : bound;
        String region = context.topology().regionOfHost(host);
        return holds.book
                .active()
                .on(effect.act().device())
                // A shared connector has the same device at every host, so it is held wherever its hold says that it
                // is.
                .filter(hold -> (hold.scope().coversHost(region, host)
                                || (bound.isEmpty() && !hold.scope().device().isEmpty()))
                        && !hold.id().equals(Hold.RESTORE))
                .findFirst()
                .orElse(null);
    }
}
