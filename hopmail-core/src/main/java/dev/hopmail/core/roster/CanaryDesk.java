package dev.hopmail.core.roster;

import dev.hopmail.client.CanaryStatus;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The roster leader's part in a canary deploy: it keeps a judge for the present step, and tells operators how that stands. */
final class CanaryDesk {
    private final GroupContext<RosterRecord> context;
    private @Nullable CanaryJudge judge;

    CanaryDesk(GroupContext<RosterRecord> context) {
        this.context = context;
    }

    void follow() {
        judge = null;
    }

    void heard(int depot, RosterFrame.CanaryHealth answer) {
        if (judge != null) {
            judge.heard(depot, answer);
        }
    }

    Optional<CanaryJudge.Verdict> tick(RosterState state) {
        Canary step = state.map().canary();
        if (step == null) {
            judge = null;
            return Optional.empty();
        }
        // It comes from stored data of level 6, which did not count its harm.
        if (state.releases.level < Canary.HARM_LEVEL) {
            return Optional.of(new CanaryJudge.Verdict(
                    step, false, "an upgrade has begun; try it again once that is finalised", 0));
        }
        if (judge == null || !judge.step().equals(step)) {
            judge = new CanaryJudge(
                    context, step, Objects.requireNonNull(state.canary()).plan(), state.judgedRejections());
        }
        return Optional.ofNullable(judge.tick());
    }

    /** The stored bundles, with what a running canary waits for. */
    RosterAnswer.Bundles bundles(RosterState state) {
        RosterAnswer.Bundles stored = state.bundles();
        CanaryStatus canary = stored.canary();
        if (canary == null || judge == null || !judge.step().equals(state.map().canary())) {
            return stored;
        }
        return new RosterAnswer.Bundles(
                stored.bundles(),
                stored.active(),
                stored.previous(),
                stored.staged(),
                canary.then(canary.state(), canary.share(), judge.progress()));
    }

    void addAlerts(RosterState state, List<DepotStatus.Alert> alerts) {
        CanaryStatus canary = state.canary();
        if (canary == null) {
            return;
        }
        String subject = "version " + canary.version();
        if (judge != null && judge.overdue()) {
            alerts.add(new DepotStatus.Alert(
                    "canary-waits",
                    subject,
                    "it stays on " + canary.share() + "% of the agents: " + judge.progress()
                            + ". To end it, run: hopmail deploy --withdraw, or --promote"));
        } else if (context.env().micros() < state.canaryAlertMicros()) {
            alerts.add(new DepotStatus.Alert("canary-withdrawn", subject, canary.detail()));
        }
    }
}
