package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.leader.effect.EffectDispatcher;
import dev.hopmail.core.depot.leader.hop.Departures;
import dev.hopmail.core.depot.leader.hop.HopDelay;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import java.util.List;
import java.util.Objects;

/** What an operator must know about an agent's effects, and about a hop that is held up. */
final class EffectAlerts {
    // The back-off is this long after the third failure, or when the device has asked for it.
    private static final long FAILING_WAIT_MICROS = 600_000;

    private EffectAlerts() {}

    static void add(Resident agent, List<DepotStatus.Alert> alerts) {
        List<Effects.Pending> heads = agent.effects.heads();
        for (Effects.Pending effect : heads) {
            Effects.Attempts attempts = effect.attempts();
            String subject = "effect " + effect.act().id(agent.name, effect.number());
            String host = Binding.hostOf(agent, effect);
            String device = effect.act().device() + (host.isEmpty() ? "" : " at " + host);
            String error = attempts.error().isEmpty() ? "" : ": " + attempts.error();
            if (effect.unknown()) {
                String doubt = attempts.holders().doubt();
                alerts.add(new DepotStatus.Alert(
                        "unknown-effect",
                        agent.name,
                        subject + " may or may not have acted on " + device + error
                                + (doubt == null ? "" : "; " + doubt)));
            } else if (!effect.act().read() && EffectDispatcher.overdue(agent, effect)) {
                alerts.add(new DepotStatus.Alert(
                        "failing-effect",
                        agent.name,
                        subject + " on " + device + " is overdue: the connector on " + agent.host
                                + " has not ended its attempt. If it never does, restart that host"));
            } else if (!effect.act().read() && (attempts.waitMicros() > FAILING_WAIT_MICROS || attempts.many())) {
                alerts.add(new DepotStatus.Alert(
                        "failing-effect",
                        agent.name,
                        subject + " on " + device + " is failing, after attempt " + attempts.made() + error));
            }
        }

        HopDelay delay = agent.session == null ? null : Departures.delayOf(agent);
        String destination = Binding.destination(agent);
        if (delay != null && delay.overdue() && !destination.isEmpty()) {
            String cause =
                    Objects.requireNonNullElse(delay.awaited(), heads.isEmpty() ? "a slow handler" : "its effects");
            alerts.add(
                    new DepotStatus.Alert("hop-held", agent.name, "its hop to " + destination + " waits for " + cause));
        }
    }
}
