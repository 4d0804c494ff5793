package dev.hopmail.core.roster;

import dev.hopmail.client.CanaryPlan;
import dev.hopmail.client.CanaryStatus;
import dev.hopmail.client.CanaryStatus.State;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Decides the beginning, the steps and the end of a canary deploy. */
final class CanaryChanges {
    private static final long ALERT_MICROS = TimeUnit.MINUTES.toMicros(15);

    private final Decision decision;
    private final RosterState state;

    CanaryChanges(Decision decision) {
        this.decision = decision;
        this.state = decision.state;
    }

    void start(RosterRequest.StartCanary order) {

        CanaryPlan plan = order.plan().checked();
        Bundle bundle = new BundleChanges(decision).store(order.jar());
        CanaryStatus last = state.canary();
        if (last != null
                && last.running()
                && last.version() == bundle.version()
                && last.plan().equals(plan)) {
            return;
        }
        state.bundles().requireNoCanary();
        if (state.stagedBundle() != 0) {
            throw conflict("hosts are still fetching version " + state.stagedBundle() + "; wait until it is active");
        }
        if (bundle.version() == state.map().bundle()) {
            throw conflict(order.jar().name() + " is the active version already");
        }
        if (order.compared() != 0 && order.compared() != state.map().bundle()) {
            throw conflict(order.jar().name() + " was compared with version " + order.compared() + ", but version "
                    + state.map().bundle() + " is active now; deploy it again");
        }
        Bundle active = state.shelf.bundle(state.map().bundle());
        List<String> types = active == null ? List.of() : active.agentTypes();
        if (!Set.copyOf(types).equals(Set.copyOf(bundle.agentTypes()))) {
            throw conflict("a canary needs the same types as the active version, since any agent may run either. "
                    + order.jar().name() + " has " + bundle.agentTypes() + ", and the cluster " + types
                    + "; change the types with a plain deploy");
        }
        int share = plan.shares().getFirst();
        change(new CanaryStatus(state.version() + 1, bundle.version(), plan, State.RUNNING, share, ""), 0);
        decision.audit(
                "canary",
                "version " + bundle.version(),
                "on " + share + "% of the agents: " + bundle.name() + ", SHA-256 " + bundle.sha256());
    }

    /** An operator may not have seen that it has just ended by itself. */
    void end(RosterRequest.EndCanary order) {
        CanaryStatus canary = state.canary();
        State wanted = order.promote() ? State.PROMOTED : State.WITHDRAWN;
        if (canary == null || canary.id() != order.id()) {
            throw conflict("no canary with the id " + order.id() + " is running");
        } else if (canary.running()) {
            finish(canary, wanted, "ordered by " + decision.caller, 0);
        } else if (canary.state() != wanted) {
            throw conflict("the canary of version " + canary.version() + " has been "
                    + canary.state().name().toLowerCase(Locale.ROOT) + " already: " + canary.detail());
        }
    }

    /** Unless its step has ended meanwhile. */
    void follow(CanaryJudge.Verdict verdict) {
        CanaryStatus canary = state.canary();
        if (canary == null || !verdict.step().equals(state.map().canary())) {
            return;
        }
        List<Integer> shares = canary.plan().shares();
        if (!verdict.healthy()) {
            finish(canary, State.WITHDRAWN, verdict.why(), decision.micros + ALERT_MICROS);
        } else if (canary.share() == shares.getLast()) {
            finish(canary, State.PROMOTED, "it passed every step", 0);
        } else {
            int share = shares.get(shares.indexOf(canary.share()) + 1);
            decision.records.add(
                    new RosterRecord.CanaryChanged(canary.then(State.RUNNING, share, ""), 0, verdict.rejections()));
            decision.audit(
                    "canary", "version " + canary.version(), "on " + share + "% of the agents, after " + verdict.why());
        }
    }

    private void finish(CanaryStatus canary, State end, String why, long alertMicros) {
        if (end == State.PROMOTED) {
            // First, so that no map sends its share back to the old code.
            decision.records.add(new RosterRecord.Activated(canary.version()));
        }
        change(canary.then(end, canary.share(), why), alertMicros);
        decision.audit(end == State.PROMOTED ? "promote" : "withdraw canary", "version " + canary.version(), why);
    }

    private void change(CanaryStatus next, long alertMicros) {
        decision.records.add(new RosterRecord.CanaryChanged(next, alertMicros));
    }

    private static HopmailException conflict(String why) {
        return new HopmailException(Problem.CONFLICT, why);
    }
}
