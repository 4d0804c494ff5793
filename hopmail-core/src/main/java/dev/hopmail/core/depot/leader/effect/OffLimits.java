package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotHolds;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.UnknownOutcomes;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.PastHolds;
import dev.hopmail.core.hold.UnknownOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Says which commands a depot must not release. The host's gate stops those that it had released already. */
public final class OffLimits {
    private final GroupContext<DepotRecord> context;
    private final DepotHolds holds;
    private final UnknownOutcomes unknown;
    private final Predicate<UnknownOutcome> mayHaveMoved;
    private final DepotState state;
    private long reviewedPolicy;

    /** {@code mayHaveMoved} says whether the roster has yet to tell where an unknown outcome's device is. */
    public OffLimits(GroupContext<DepotRecord> context, DepotState state, Predicate<UnknownOutcome> mayHaveMoved) {
        this.mayHaveMoved = mayHaveMoved;
        this.context = context;
        this.holds = state.holds;
        this.unknown = state.unknownOutcomes;
        this.state = state;
        this.reviewedPolicy = policy().version();
    }

    private Policy policy() {
        return context.topology().map().rules();
    }

    /** So that a command that waits is refused now, and does not act once its type is allowed again. */
    public void reviewIfPolicyChanged(Consumer<Resident> review) {
        if (reviewedPolicy != policy().version()) {
            reviewedPolicy = policy().version();
            List<Resident> unusual = new ArrayList<>();
            state.totals.directory.unusual().forEach(unusual::add);
            unusual.stream().filter(agent -> agent.effects.size() > 0).forEach(review);
        }
    }

    /** Whether it has yet to hear from the roster. A new or restored depot would otherwise miss holds that are in force. */
    boolean awaitsHolds(Effects.Pending effect) {
        return holds.version() == 0 && !effect.act().read();
    }

    /** Whether a restore's stop has yet to reach the host that is to refuse the command. An order could pass it on the way. */
    boolean awaitsHost(Resident agent, Effects.Pending effect) {
        return holds.book.active().get(Hold.RESTORE) != null
                && !effect.act().read()
                && !Objects.requireNonNull(AgentSession.of(agent).host).holds.inStep();
    }

    /** Whether its device may be one that has been rewired from a host where an outcome is unknown. */
    boolean awaitsRegister(Effects.Pending effect) {
        return !unknown.isEmpty()
                && !effect.act().read()
                && unknown.on(effect.act().device()).anyMatch(mayHaveMoved);
    }

    boolean awaitsApproval(Effects.Pending effect) {
        return effect.awaitsApproval(policy());
    }

    boolean any() {
        return !holds.book.active().isEmpty() || !unknown.isEmpty() || policy().limitsCommands();
    }

    /** Why the command gets no further attempt, or null. */
    @Nullable
    String why(Resident agent, Effects.Pending effect) {
        return why(agent, effect, false);
    }

    /**
     * Why the host's gate is to refuse a command if its connector is shared, or empty. The host that recorded it may have
     * lacked that connector, and bound it as a local one.
     */
    String refusalIfShared(Resident agent, Effects.Pending effect) {
        String why = Binding.hostOf(agent, effect).isEmpty() ? null : why(agent, effect, true);
        return why == null ? "" : why;
    }

    private @Nullable String why(Resident agent, Effects.Pending effect, boolean asIfShared) {
        if (effect.act().read() || !(any() || holds.past.anyAfter(effect.book()))) {
            return null;
        }
        String host = asIfShared ? "" : Binding.hostOf(agent, effect);
        Hold hold = holdOn(agent, effect, host);
        if (hold != null) {
            return "stopped by " + hold.label();
        }
        String outwaited = outwaited(agent, effect, host);
        if (outwaited != null) {
            return outwaited;
        }
        String region = context.topology().regionOfHost(host);
        if (!policy().mayCommand(agent.type, agent.name, region)) {
            return "its agent's type " + agent.type + " has no grant to command "
                    + (region.isEmpty() ? "a device that could be in any region" : "in region " + region)
                    + " as " + agent.name + ". See: hopmail grant";
        } else if (awaitsApproval(effect) && effect.act().deadlineMicros() == 0) {
            return effect.act().device() + " requires approval, so its command needs a deadline";
        }
        String connector = effect.act().connector();
        return unknown.on(effect.act().device())
                .filter(other -> other.sharesDeviceWith(host, connector))
                // An agent's own commands wait in line behind it, unless they are for another host.
                .filter(other -> !other.agent().equals(agent.name)
                        || !other.connector().equals(connector)
                        || other.heirs().contains(host))
                .findFirst()
                .map(other -> "stopped by the unknown outcome of " + other.id() + ", which holds " + other.device()
                        + " until it is resolved. See: hopmail inspect " + other.agent())
                .orElse(null);
    }

    /** A hold does not meet a command whose agent is between depots, or whose depot hears of it only after its release. */
    private @Nullable String outwaited(Resident agent, Effects.Pending effect, String bound) {
        if (holds.past.forgotAnyAfter(effect.book())) {
            return "over " + PastHolds.MOST + " holds were released while it waited, and one may have covered it";
        }
        return holds.past.after(effect.book()).stream()
                .filter(past -> !past.hold().id().equals(Hold.RESTORE)
                        && past.hold().scope().coversDevice(effect.act().device())
                        && coversPlace(past.hold().scope(), agent, bound))
                .findFirst()
                .map(past -> "stopped by " + past.label())
                .orElse(null);
    }

    /** Why the host's gate is to refuse a command that has outwaited a restore's stop, or empty. */
    String refusalAtGate(Effects.Pending effect) {
        return effect.act().read() || !holds.past.anyAfter(effect.book())
                ? ""
                : holds.past.after(effect.book()).stream()
                        .filter(past -> past.hold().id().equals(Hold.RESTORE))
                        .findFirst()
                        .map(past -> "stopped by " + past.label())
                        .orElse("");
    }

    /** A restore's stop is left to the host, where a lock must first withhold and count the repeats of lost commands. */
    @Nullable
    Hold holdOn(Resident agent, Effects.Pending effect) {
        return holdOn(agent, effect, Binding.hostOf(agent, effect));
    }

    private @Nullable Hold holdOn(Resident agent, Effects.Pending effect, String bound) {
        if (holds.book.active().isEmpty() || effect.act().read()) {
            return null;
        }
        return holds.book
                .active()
                .on(effect.act().device())
                .filter(hold ->
                        coversPlace(hold.scope(), agent, bound) && !hold.id().equals(Hold.RESTORE))
                .findFirst()
                .orElse(null);
    }

    /** A shared connector has the same device at every host, so it is held wherever its hold says that it is. */
    private boolean coversPlace(HoldScope scope, Resident agent, String bound) {
        String host = bound.isEmpty() ? agent.host : bound;
        return scope.coversHost(context.topology().regionOfHost(host), host)
                || (bound.isEmpty() && !scope.device().isEmpty());
    }
}
