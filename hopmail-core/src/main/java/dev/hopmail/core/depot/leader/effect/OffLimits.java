package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.client.Hold;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.depot.leader.effect.Verdict.Refuse;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSession;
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
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives the one verdict on a command, from holds, unknown outcomes, rights and approvals. Whenever one of those changes, it
 * has every command judged again, also those that a host has in a connector's queue.
 */
public final class OffLimits {
    private static final int COMMANDS_A_TICK = 4_096;

    /** All that can turn the verdict on a command to a refusal, while its agent stays where it is. */
    private record Grounds(HoldIndex.Stamp holds, long unknownOutcomes, long mapVersion) {}

    private final GroupContext<DepotRecord> context;
    private final DepotHolds holds;
    private final HoldIndex index;
    private final UnknownOutcomes unknown;
    private final Predicate<UnknownOutcome> mayHaveMoved;
    private final DepotState state;

    private Grounds grounds;
    private long changes;
    private long sweptChanges;
    private Iterator<Resident> sweep = Collections.emptyIterator();

    /** {@code mayHaveMoved} says whether the roster has yet to tell where an unknown outcome's device is. */
    public OffLimits(GroupContext<DepotRecord> context, DepotState state, Predicate<UnknownOutcome> mayHaveMoved) {
        this.mayHaveMoved = mayHaveMoved;
        this.context = context;
        this.holds = state.holds;
        this.index = new HoldIndex(holds);
        this.unknown = state.unknownOutcomes;
        this.state = state;
        this.grounds = grounds();
    }

    private Policy policy() {
        return context.topology().map().rules();
    }

    private Grounds grounds() {
        return new Grounds(
                index.stamp(), unknown.additions(), context.topology().map().version());
    }

    /** Counts the changes of the grounds. A command that was judged under another count must be judged again. */
    long changes() {
        Grounds now = grounds();
        if (!now.equals(grounds)) {
            grounds = now;
            changes++;
        }
        return changes;
    }

    /** Has a batch of agents reviewed after a change, so that a command which waits does not act once its obstacle has gone. */
    public void tick(Consumer<Resident> review) {
        if (!sweep.hasNext() && sweptChanges != changes()) {
            sweptChanges = changes;
            sweep = state.totals.directory.unusual().iterator();
        }
        for (int room = COMMANDS_A_TICK; room > 0 && sweep.hasNext(); room--) {
            Resident agent = sweep.next();
            if (agent.effects.size() > 0) {
                room -= agent.effects.size();
                review.accept(agent);
            }
        }
    }

    Verdict verdict(Resident agent, Effects.Pending effect) {
        if (effect.act().read()) {
            return Verdict.GO;
        }
        Refuse refusal = refusal(agent, effect, Binding.hostOf(agent, effect));
        if (refusal != null) {
            return refusal;
        }
        // A new or restored depot that has yet to hear from the roster would miss holds that are in force.
        return holds.version() == 0 || awaitsHost(agent) || awaitsApproval(effect) || awaitsRegister(effect)
                ? Verdict.WAIT
                : Verdict.GO;
    }

    /** Whether a restore's stop has yet to reach the host that is to refuse the command. An order could pass it on the way. */
    private boolean awaitsHost(Resident agent) {
        HostSession host = AgentSession.of(agent).host;
        return holds.book.active().get(Hold.RESTORE) != null && (host == null || !host.holds.inStep());
    }

    /** Whether its device may be one that has been rewired from a host where an outcome is unknown. */
    private boolean awaitsRegister(Effects.Pending effect) {
        return !unknown.isEmpty() && unknown.on(effect.act().device()).anyMatch(mayHaveMoved);
    }

    boolean awaitsApproval(Effects.Pending effect) {
        return effect.awaitsApproval(policy());
    }

    /**
     * Why the host is to refuse the attempt, or empty. A restore's stop is left to it alone, since a lock there must first
     * withhold and count the repeats of lost commands.
     */
    String refusalAtHost(Resident agent, Effects.Pending effect) {
        if (effect.act().read()) {
            return "";
        } else if (verdict(agent, effect) instanceof Refuse refusal) {
            return refusal.why();
        } else if (!effect.attempts().withdrawnBy().isEmpty()) {
            return "withdrawn by " + effect.attempts().withdrawnBy();
        }
        String restore = index.endedRestore(index.bookOf(effect));
        return restore == null ? "" : Refuse.stoppedBy(restore).why();
    }

    /** The same, if its connector is shared. The host that recorded it may have lacked that connector, and bound it as a local one. */
    String refusalIfShared(Resident agent, Effects.Pending effect) {
        Refuse refusal =
                effect.act().read() || Binding.hostOf(agent, effect).isEmpty() ? null : refusal(agent, effect, "");
        return refusal == null ? "" : refusal.why();
    }

    /** {@code bound} is the command's host, or empty for a shared connector. */
    private @Nullable Refuse refusal(Resident agent, Effects.Pending effect, String bound) {
        String device = effect.act().device();
        String host = bound.isEmpty() ? agent.host : bound;
        long book = index.bookOf(effect);
        String hold = index.stopping(device, context.topology().regionOfHost(host), host, bound.isEmpty(), book);
        if (hold != null) {
            return Refuse.stoppedBy(hold);
        } else if (holds.past.forgotAnyAfter(book)) {
            return Refuse.because(
                    "over " + PastHolds.MOST + " holds were released while it waited, and one may have covered it");
        }
        String region = context.topology().regionOfHost(bound);
        if (!policy().mayCommand(agent.type, agent.name, region)) {
            return Refuse.because("its agent's type " + agent.type + " has no grant to command "
                    + (region.isEmpty() ? "a device that could be in any region" : "in region " + region)
                    + " as " + agent.name + ". See: hopmail grant");
        } else if (awaitsApproval(effect) && effect.act().deadlineMicros() == 0) {
            return Refuse.because(device + " requires approval, so its command needs a deadline");
        }
        String lapse = policy().requiresApproval(device) ? Backing.lapse(agent, effect, context.topology()) : null;
        if (lapse != null) {
            return Refuse.because(lapse);
        }
        return unknown.isEmpty() ? null : blocked(agent, effect, bound);
    }

    private @Nullable Refuse blocked(Resident agent, Effects.Pending effect, String host) {
        String connector = effect.act().connector();
        return unknown.on(effect.act().device())
                .filter(other -> other.sharesDeviceWith(host, connector))
                // An agent's own commands wait in line behind it, unless they are for another host or spelling.
                .filter(other -> !other.agent().equals(agent.name)
                        || !other.connector().equals(connector)
                        || !other.device().equals(effect.act().device())
                        || other.heirs().contains(host))
                .findFirst()
                .map(other -> Refuse.stoppedBy("the unknown outcome of " + other.id() + ", which holds "
                        + other.device() + " until it is resolved. See: hopmail inspect " + other.agent()))
                .orElse(null);
    }
}
